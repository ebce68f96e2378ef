// The lists of studies, and the dialog that revokes.

import { affectsStudy, getLatestMandate, permitsTerms, sumEarnings } from './audit.js';
import { openDialog, showStatus } from './dialog.js';
import { formatCount, formatDate, translateKey, translateValue } from './language.js';
import { revokeConsent } from './patient.js';
import { ALL_STUDIES } from './payload.js';
import { createButton, createElement, createUserText, renderInto } from './shared/dom.js';
import { getState } from './store.js';
import { openGrant } from './view-grant.js';
import { formatEarnings } from './view-history.js';
import { createStudyPrivacy } from './view-privacy.js';
import { formatStudy } from './view-status.js';
import { formatPayment, getStudyTitle } from './view-terms.js';

const BADGE_CLASSES = {
  ACTIVE: 'success', PENDING_GRANT: 'warning', PENDING_REVOCATION: 'warning', SIGNATURE_REQUIRED: 'warning', SUSPENDED: 'warning',
  STUDY_SUSPENDED: 'warning', OWNER_INVALID: 'warning',
};

const isJoinable = (study) => study.state !== 'CLOSED' && !study.isSuspended && !study.lacksOwner;

function openRevocation(studyId) {
  openDialog({
    title: translateKey('revokeQuestion', { study: formatStudy(getState(), studyId) }), content: createElement('p', {}, translateKey('notErased')),
    submitKey: 'revoke', submitClass: 'danger', cancelKey: 'keepConsent', handleSubmit: () => revokeConsent(studyId).then(showStatus),
  });
}

/** Returns the label of the patient's consent to a study, or undefined if they never joined it. */
function getConsentState(study, mandate, pendingWrite) {
  if (pendingWrite?.grant) return 'PENDING_GRANT';
  if (pendingWrite && (mandate?.state === 'ACTIVE' || pendingWrite.studyId === study.id)) return 'PENDING_REVOCATION';
  if (mandate?.state !== 'ACTIVE') return mandate?.state;
  if (study.state === 'CLOSED') return 'CLOSED';
  const coverage = mandate.coverage ?? (permitsTerms(mandate.scope, study.scope) ? 'COVERING' : 'SIGNATURE_REQUIRED');
  if (coverage === 'BUDGET_EXHAUSTED') return coverage;
  if (study.isSuspended) return 'STUDY_SUSPENDED';
  if (study.lacksOwner) return 'OWNER_INVALID';
  return coverage === 'COVERING' ? 'ACTIVE' : coverage;
}

function describeStudy(state, study) {
  const mandate = getLatestMandate(state.audit, study.id);
  const pendingWrite = state.pendingWrites.findLast((write) => affectsStudy(write, study.id));
  return { study, mandate, pendingWrite, consentState: getConsentState(study, mandate, pendingWrite) };
}

function createStudyCard(audit, { study, mandate, pendingWrite, consentState }) {
  const mandates = audit.mandates.filter(({ studyId }) => studyId === study.id);
  const count = formatCount(mandates.reduce((sum, { contributionCount }) => sum + contributionCount, 0));
  const isActive = mandate?.state === 'ACTIVE';
  const attributes = { 'aria-describedby': `study-title-${study.id}` };
  const buttons = [
    (pendingWrite ? pendingWrite.grant : isActive) && createButton(`revoke-${study.id}`, 'danger', translateKey('revoke'), () => openRevocation(study.id), attributes),
    !pendingWrite && isJoinable(study) &&
      createButton(`review-${study.id}`, consentState ? '' : 'primary', translateKey(isActive ? 'reviewAgain' : 'review'), () => openGrant(study.id), attributes),
  ].filter(Boolean);
  return createElement('article', { id: `study-${study.id}`, class: 'card stack' },
    createElement('h3', { id: `study-title-${study.id}` }, createUserText(getStudyTitle(study))),
    consentState && createElement('p', { class: `badge ${BADGE_CLASSES[consentState] ?? ''}` },
      translateValue('state.', consentState, { date: mandate && formatDate(mandate.expiryMs) })),
    createElement('p', { class: 'muted' }, mandate ? translateKey('studyTotals', { count, amount: formatEarnings(sumEarnings(mandates)) }) : formatPayment(study.scope)),
    createStudyPrivacy(audit, study, mandate),
    buttons.length > 0 && createElement('div', { class: 'row' }, buttons));
}

export function renderStudies(state) {
  const entries = state.audit ? state.studies.map((study) => describeStudy(state, study)) : [];
  const ownEntries = entries.filter(({ consentState }) => consentState);
  const openEntries = entries.filter(({ consentState, study }) => !consentState && isJoinable(study));
  // Revoking all needs only the key, so it is offered also when the audit cannot be read.
  const canRevokeAll = !state.pendingWrites.some(({ studyId }) => studyId === ALL_STUDIES) &&
    (!state.audit || ownEntries.some(({ mandate, pendingWrite }) => mandate?.state === 'ACTIVE' || pendingWrite?.grant));
  renderInto('own-studies', state.identity && [
    createElement('div', { class: 'row spread' },
      createElement('h2', {}, translateKey('ownStudies')),
      canRevokeAll && createButton('revoke-all', 'danger', translateKey('revokeAll'), () => openRevocation(ALL_STUDIES))),
    ownEntries.length === 0 && createElement('p', { class: 'card muted' }, translateKey(state.audit ? 'noOwnStudies' : 'loading')),
    ownEntries.map((entry) => createStudyCard(state.audit, entry)),
  ]);
  renderInto('open-studies', openEntries.length > 0 && [
    createElement('h2', {}, translateKey('openStudies')),
    openEntries.map((entry) => createStudyCard(state.audit, entry)),
  ]);
}
