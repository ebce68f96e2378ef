// The messages at the top of the page: pending writes, their outcomes, and failures.

import { affectsStudy, getLatestMandate, listActiveMandates, listEvents } from './audit.js';
import { getInvitedPatientId } from './codes.js';
import { describeStudy } from './consent-state.js';
import { describeCosigning } from './cosigning.js';
import { formatCount, formatDate, formatTime, translateKey, translateValue } from './language.js';
import { resolveStudy } from './outbox.js';
import { isKeyConfirmedSince, isOutdated, refreshState } from './refresh.js';
import { getLatestRestore, getMandateId } from './restore.js';
import { hasForeignRevocation } from './revocations.js';
import { createButton, createUserText, renderInto } from './shared/dom.js';
import { canEnroll, hasStorageFailed, isKeyRemovalPending, updateState } from './store.js';
import { openGrant } from './view-grant.js';
import { createBanner, createBenchmarkBanner, formatStudy, getDeviceName } from './view-labels.js';
import { createRenewalBanner } from './view-renewal.js';
import { createAmendmentBanner } from './view-studies.js';

// After these rejections of a grant, the patient's decision may still stand.
const REOPEN_KEYS_BY_REASON = { TERMS_CHANGED: 'showChanges', DEVICE_REMOVED: 'review', REQUEST_EXPIRED: 'review', CLUSTER_VERSION: 'review', FORM_CLOSED: 'review' };

/** Returns the parameters of a message about a write or its outcome. */
function describeWrite(state, { studyId, studyTitle, deviceKey, deviceName }) {
  return deviceKey ? { name: createUserText(deviceName || getDeviceName(state, deviceKey)) } : { study: formatStudy(state, studyId, studyTitle) };
}

function createPendingBanner(state, write) {
  const revocationKey = write.deviceKey ? 'pendingRemoval' : 'pendingRevocation';
  return createBanner('warning', 'pendingHeading', [translateKey(write.grant ? 'pendingGrant' : revocationKey, describeWrite(state, write))]);
}

const awaitsDevice = (state, studyId) => state.studies.some((study) => study.id === studyId && ['ACTIVE', 'PAUSED'].includes(describeStudy(state, study).consentState));

function createOutcomeBanner(state, storedOutcome, index) {
  const outcome = storedOutcome.clusterId && state.identity ? resolveStudy(state, storedOutcome) : storedOutcome;
  const { study, name } = describeWrite(state, outcome);
  // data-id makes renderInto replace the button, and so its listener, when the outcome changes.
  const dismissButton = createButton(`dismiss-${index}`, 'link', translateKey('close'),
    () => updateState((stored) => { stored.outcomes = stored.outcomes.filter(({ id }) => id !== outcome.id); }), { 'data-id': outcome.id });
  if (outcome.deviceKey) {
    return outcome.result === 'SAVED' ? createBanner('success', 'savedHeading', [translateKey('savedRemoval', { name })], dismissButton) :
      createBanner('error', 'rejectedHeading', [translateValue('deviceRejected.', outcome.result, { name })], dismissButton);
  }
  if (outcome.result !== 'SAVED') {
    const reopenKey = outcome.isGrant && REOPEN_KEYS_BY_REASON[outcome.result];
    const reopenButton = reopenKey && createButton(`reopen-${index}`, '', translateKey(reopenKey),
      () => refreshState().then(() => openGrant(outcome.studyId)), { 'data-id': outcome.id });
    const paragraphs = [translateValue('rejected.', outcome.result, { study }), !outcome.isGrant && translateKey('mayBeInForce'), reopenButton];
    return createBanner('error', 'rejectedHeading', paragraphs, dismissButton);
  }
  // Another browser or the registrar may have reversed the write since.
  const isActive = Boolean(state.audit) && listActiveMandates(state.audit).some(({ studyId }) => affectsStudy(outcome, studyId));
  const latestEvent = state.audit && listEvents(state.audit).find((event) => affectsStudy(event, outcome.studyId));
  const paragraphs = outcome.isGrant ? [translateKey('savedGrant', { study }), isActive && awaitsDevice(state, outcome.studyId) && translateKey('startSooner')] :
    [translateKey('savedRevocation', { study }), describeCosigning(state, latestEvent), translateKey('notErased')];
  return isActive === outcome.isGrant && createBanner('success', 'savedHeading', paragraphs, dismissButton);
}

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
  ], createButton('dismiss-restore', 'link', translateKey('close'), dismissBanner));
}

/** A revocation that waited in a closed browser also ends a later mandate, which the patient may not expect. */
function createExternalRevocationBanner(state) {
  const mandates = state.audit?.mandates.filter((mandate) => state.externallyRevokedIds.includes(getMandateId(mandate)) &&
    mandate.state === 'REVOKED' && mandate === getLatestMandate(state.audit, mandate.studyId));
  const dismissBanner = () => updateState((stored) => { stored.externallyRevokedIds = []; });
  return mandates?.length > 0 && createBanner('warning', null, [
    ...mandates.map(({ studyId }) => translateKey('revokedElsewhere', { study: formatStudy(state, studyId) })),
    translateKey('lateRevocationNotice'),
  ], createButton('dismiss-revoked', 'link', translateKey('close'), dismissBanner));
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
    createRenewalBanner(),
    createExternalRevocationBanner(state),
    createAmendmentBanner(state),
    state.audit?.closureTimeMs > 0 &&
      createBanner('warning', null, [translateKey('accountClosed', { date: formatDate(state.audit.closureTimeMs) })]),
    isKeyRemovalPending() && createBanner('error', null, [translateKey('keyRemovalPending')]),
    hasStorageFailed() && createBanner('error', null, [translateKey('storageFailed')]),
    state.keyProblem && createBanner('error', null, [translateKey(`keyProblem.${state.keyProblem}`)]),
    !canEnroll(state) && linkCode && createInvitationBanner(state, linkCode, linkTimeMs),
    hasForeignRevocation(state) && createBanner('warning', 'pendingHeading', [translateKey('pendingForeignRevocation')]),
    state.pendingWrites.map((write) => createPendingBanner(state, write)),
    state.outcomes.map((outcome, index) => createOutcomeBanner(state, outcome, index)),
    state.identity && isOutdated() && createBanner('warning', null, [translateKey('outdated')]));
}
