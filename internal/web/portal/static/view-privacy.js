// The privacy budget that the patient has spent, in each study and in total.

import { getLanguage, translateKey } from './language.js';
import { createElement, renderInto } from './shared/dom.js';
import { formatEpsilon } from './shared/privacy.js';
import { decodeTerms, getStudyTerms } from './terms.js';

const getSignedBudget = ({ termsDocument }) => (termsDocument && decodeTerms(termsDocument)?.budget) || 0n;

/** mandate is the patient's latest in the study, if they have one. */
export function createStudyPrivacy(audit, study, mandate) {
  const terms = getStudyTerms(study);
  // An amendment can lower the budget, but only a signature can raise it.
  const budget = mandate && Math.min(...[terms?.budget, getSignedBudget(mandate)].filter(Boolean).map(Number));
  return [
    terms?.charge === 0n && createElement('p', { class: 'badge warning' }, translateKey('noNoise')),
    Number.isFinite(budget) && createElement('p', { class: 'muted' }, translateKey('studySpent', {
      spent: formatEpsilon(audit.spentByStudy?.[study.id] ?? 0, getLanguage()), budget: formatEpsilon(budget, getLanguage()),
    })),
  ];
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
      audit.mandates.some((mandate) => mandate.contributionCount > 0 && getSignedBudget(mandate) === 0n) &&
        createElement('p', { class: 'banner warning' }, translateKey('unboundedSpentNotice'))),
  ]);
}
