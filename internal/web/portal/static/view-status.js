// The messages at the top of the page: pending writes, their outcomes, and failures.

import { affectsStudy, listActiveMandates } from './audit.js';
import { getInvitedPatientId } from './codes.js';
import { formatCount, formatDate, formatTime, translateKey, translateValue } from './language.js';
import { ALL_STUDIES } from './payload.js';
import { isKeyConfirmedSince, isOutdated, refreshState } from './refresh.js';
import { getLatestRestore } from './restore.js';
import { hasForeignRevocation } from './revocations.js';
import { createButton, createElement, createUserText, renderInto } from './shared/dom.js';
import { canEnroll, hasStorageFailed, isKeyRemovalPending, updateState } from './store.js';
import { openGrant } from './view-grant.js';
import { getStudyTitle } from './view-terms.js';

export function formatStudy(state, studyId) {
  if (studyId === ALL_STUDIES) return createElement('span', {}, translateKey('allStudies'));
  const study = state.studies.find(({ id }) => id === studyId);
  return createElement('q', {}, createUserText(study ? getStudyTitle(study, state.studies) : String(studyId)));
}

function createBanner(className, headingKey, paragraphs, button) {
  return createElement('div', { class: `banner ${className}` },
    button,
    headingKey && createElement('strong', {}, translateKey(headingKey)),
    paragraphs.map((paragraph) => createElement('p', {}, paragraph)));
}

function createOutcomeBanner(state, outcome, index) {
  const study = formatStudy(state, outcome.studyId);
  // data-id makes renderInto replace the button, and so its listener, when the outcome changes.
  const dismissButton = createButton(`dismiss-${index}`, 'link', translateKey('close'),
    () => updateState((stored) => { stored.outcomes = stored.outcomes.filter(({ id }) => id !== outcome.id); }), { 'data-id': outcome.id });
  if (outcome.result !== 'SAVED') {
    const reopenButton = outcome.result === 'TERMS_CHANGED' && createButton(`reopen-${index}`, '', translateKey('showChanges'),
      () => refreshState().then(() => openGrant(outcome.studyId)), { 'data-id': outcome.id });
    const paragraphs = [translateValue('rejected.', outcome.result, { study }), !outcome.isGrant && translateKey('mayBeInForce'), reopenButton];
    return createBanner('error', 'rejectedHeading', paragraphs.filter(Boolean), dismissButton);
  }
  // Another browser or the registrar may have reversed the write since.
  const isActive = Boolean(state.audit) && listActiveMandates(state.audit).some(({ studyId }) => affectsStudy(outcome, studyId));
  const paragraphs = outcome.isGrant ? [translateKey('savedGrant', { study }), translateKey('startSooner')] : [translateKey('savedRevocation', { study }), translateKey('notErased')];
  return isActive === outcome.isGrant && createBanner('success', 'savedHeading', paragraphs, dismissButton);
}

export const createBenchmarkBanner = (state) => state.isBenchmarkCluster && createBanner('error', 'benchmarkHeading', [translateKey('benchmarkNotice')]);

/** Without restoreLoss, as in a browser that was added later, the banner ends with the patient's next grant. */
function createRestoreBanner({ audit, restoreLoss, dismissedRestorePosition, keyProblem, pendingWrites }) {
  const restore = getLatestRestore(audit);
  const isOver = () => restore.position === dismissedRestorePosition || audit.mandates.some(({ position }) => position > restore.position);
  if (!restore || (!restoreLoss && isOver())) return null;
  const describeEvent = ({ studyId, kind, isGrant, studies = restoreLoss.studies }) =>
    translateValue('lost.', isGrant ? 'GRANT' : kind, { study: formatStudy({ studies }, studyId) });
  const mayHaveMandate = listActiveMandates(audit).length > 0 || isOutdated() || keyProblem || pendingWrites.length > 0;
  const dismissBanner = () => updateState((state) => Object.assign(state, { restoreLoss: null, dismissedRestorePosition: restore.position }));
  return createBanner('warning', 'restoreHeading', [
    translateKey(mayHaveMandate ? 'onlyResignedTrain' : 'nothingTrains'),
    translateKey('restoreNotice', { time: formatTime(restore.timeMs) }),
    ...restoreLoss?.events.map(describeEvent) ?? [],
    restoreLoss?.contributionCount > 0 && translateKey('lostContributions', { count: formatCount(restoreLoss.contributionCount) }),
  ].filter(Boolean), createButton('dismiss-restore', 'link', translateKey('close'), dismissBanner));
}

function createInvitationBanner({ identity, audit, keyProblem }, linkCode, linkTimeMs) {
  if (getInvitedPatientId(linkCode) !== identity.patientId) {
    return createBanner('warning', null, [translateKey(audit?.closureTimeMs ? 'invitationAfterClosure' : 'otherInvitation')]);
  }
  // The link of a key replacement has the same patient ID, and only the ledger knows that it has disabled this key.
  return !keyProblem && isKeyConfirmedSince(linkTimeMs) && createBanner('success', null, [translateKey('ownInvitation')]);
}

/** linkCode is the enrollment code from the page's URL, if it has one. The page read it at linkTimeMs. */
export function renderStatus(state, linkCode, linkTimeMs) {
  renderInto('status',
    createBenchmarkBanner(state),
    createRestoreBanner(state),
    state.audit?.closureTimeMs > 0 &&
      createBanner('warning', null, [translateKey('accountClosed', { date: formatDate(state.audit.closureTimeMs) })]),
    isKeyRemovalPending() && createBanner('error', null, [translateKey('keyRemovalPending')]),
    hasStorageFailed() && createBanner('error', null, [translateKey('storageFailed')]),
    state.keyProblem && createBanner('error', null, [translateKey(`keyProblem.${state.keyProblem}`)]),
    !canEnroll(state) && linkCode && createInvitationBanner(state, linkCode, linkTimeMs),
    hasForeignRevocation(state) && createBanner('warning', 'pendingHeading', [translateKey('pendingForeignRevocation')]),
    state.pendingWrites.map((write) => createBanner('warning', 'pendingHeading',
      [translateKey(write.grant ? 'pendingGrant' : 'pendingRevocation', { study: formatStudy(state, write.studyId) })])),
    state.outcomes.map((outcome, index) => createOutcomeBanner(state, outcome, index)),
    state.identity && isOutdated() && createBanner('warning', null, [translateKey('outdated')]));
}
