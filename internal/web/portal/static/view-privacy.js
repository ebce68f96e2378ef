// The privacy budget that the patient has spent, in each study and in total.

import { formatCount, getLanguage, translateKey } from './language.js';
import { getLatestRestore } from './restore.js';
import { createElement, renderInto } from './shared/dom.js';
import { formatEpsilon } from './shared/privacy.js';
import { decodeTerms, getStudyTerms } from './terms.js';

const getSignedBudget = ({ termsDocument }) => (termsDocument && decodeTerms(termsDocument)?.budget) || 0n;
const hasUnboundedContribution = (audit, mandate) => (audit.omitsContributions || mandate.contributionCount > 0) && getSignedBudget(mandate) === 0n;
const getSpent = (audit, studyId) => Number(audit.spentByStudy?.[studyId] ?? 0);

/** An amendment can lower the budget, but only a signature can raise it. Without privacy it is Infinity. */
const getBudget = (study, mandate) => Math.min(...[getStudyTerms(study)?.budget, getSignedBudget(mandate)].filter(Boolean).map(Number));

/** Returns how many more contributions the patient's latest mandate allows, or Infinity. */
export function countRemainingContributions(audit, study, mandate) {
  const charge = Number(getStudyTerms(study)?.charge ?? 0);
  return charge > 0 ? Math.max(0, Math.floor((getBudget(study, mandate) - getSpent(audit, study.id)) / charge)) : Infinity;
}

/** Reports whether even a new signature of the study's terms allows no contribution. */
export function isBudgetSpent(audit, study) {
  const { budget, charge } = getStudyTerms(study);
  return charge > 0n && getSpent(audit, study.id) > budget - charge;
}

/** A restore charges every round that it may have lost. Below cluster version 4 it charged none. */
export function createRestoredBudgetNotice(audit, className) {
  return getLatestRestore(audit) && createElement('p', { class: className }, translateKey(audit.areLostRoundsCharged ? 'lostChargeNotice' : 'restoredBudgetNotice'));
}

/** mandate is the patient's latest in the study, if they have one. */
export function createStudyPrivacy(audit, study, mandate) {
  const [spent, budget] = [getSpent(audit, study.id), mandate && getBudget(study, mandate)];
  return [
    getStudyTerms(study)?.charge === 0n && createElement('p', { class: 'badge warning' }, translateKey('noNoise')),
    Number.isFinite(budget) && createElement('p', { class: 'muted' }, translateKey(spent > budget ? 'studySpentBeforeLowering' : 'studySpent', {
      spent: formatEpsilon(spent, getLanguage()), budget: formatEpsilon(budget, getLanguage()),
    })),
    Number.isFinite(budget) && createRestoredBudgetNotice(audit, 'muted'),
  ];
}

/** Describes the most that the study's researcher can learn from it together with the patient's other studies of theirs, if there are any. */
export function describeOwnerTotal({ audit, studies }, study) {
  const getMaxSpent = (other) => {
    const mandates = audit.mandates.filter(({ studyId }) => studyId === other.id);
    return Math.max(getSpent(audit, other.id), mandates.some((mandate) => hasUnboundedContribution(audit, mandate)) ? Infinity : 0,
      ...mandates.filter(({ state }) => state === 'ACTIVE' && other.state !== 'CLOSED').map((mandate) => getBudget(other, mandate)));
  };
  const amounts = studies.filter(({ id, owner }) => owner === study.owner && id !== study.id).map(getMaxSpent).filter(Boolean);
  if (amounts.length === 0) return null;
  const total = amounts.reduce((sum, amount) => sum + amount, Number(getStudyTerms(study).budget) || Infinity);
  const count = formatCount(amounts.length + 1);
  return Number.isFinite(total) ? translateKey('ownerTotalNotice', { count, epsilon: formatEpsilon(total, getLanguage()) }) :
    translateKey('ownerUnboundedNotice', { count });
}

export function renderPrivacy({ audit }) {
  // Costs add as rho, and not as epsilon.
  const spent = Object.values(audit?.spentByStudy ?? {}).reduce((sum, units) => sum + Number(units), 0);
  renderInto('privacy', spent > 0 && [
    createElement('h2', {}, translateKey('privacySpent')),
    createElement('div', { class: 'card stack' },
      createElement('div', {},
        createElement('p', { id: 'total-spent', class: 'total' }, `ε = ${formatEpsilon(spent, getLanguage())}`),
        createElement('p', { class: 'muted' }, translateKey('totalSpentNotice'))),
      createRestoredBudgetNotice(audit, 'banner warning'),
      audit.mandates.some((mandate) => hasUnboundedContribution(audit, mandate)) &&
        createElement('p', { class: 'banner warning' }, translateKey('unboundedSpentNotice'))),
  ]);
}
