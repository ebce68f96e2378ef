// The offer to sign again, with one confirmation, the mandates that a restore suspended or a device removal ended.

import { getLatestMandate, getPreviousPosition } from './audit.js';
import { getLedgerTimeMs } from './clock.js';
import { isDeviceRemoved, listDefaultKeys } from './devices.js';
import { openDialog, showStatus } from './dialog.js';
import { formatCount, formatDate, formatTime, translateKey } from './language.js';
import { grantConsent } from './patient.js';
import { MAX_DEVICE_COUNT } from './payload.js';
import { getLatestRestore, getMandateId, isRenewable } from './restore.js';
import { isOutboxEmpty, listPendingWrites } from './revocations.js';
import { createButton, createElement } from './shared/dom.js';
import { getState, updateState } from './store.js';
import { createBanner, createBenchmarkBanner, formatDeviceNames, formatStudy } from './view-labels.js';

/** Returns the message key of the reason for which the patient cannot select a mandate now, or null. */
function findObstacle({ audit }, study, mandate, deviceKeys) {
  if (audit.awaitsReconciliation || study.isSuspended || study.lacksOwner) return 'renewalWaits';
  if (study.termsDocument !== mandate.termsDocument) return 'renewalHasNewTerms';
  return deviceKeys.length === 0 || deviceKeys.length > MAX_DEVICE_COUNT ? 'renewalNeedsDevice' : null;
}

/** A renewal keeps the terms, the expiry and the remaining devices. Without any, it names the devices that were linked since. */
function describeRenewal(state, study, mandate) {
  const remainingKeys = mandate.deviceKeys.filter((key) => !isDeviceRemoved(state, key));
  const deviceKeys = remainingKeys.length > 0 ? remainingKeys : listDefaultKeys(state, mandate);
  const { studyId, termsDocument, scope, expiryMs } = mandate;
  return {
    mandate, obstacleKey: findObstacle(state, study, mandate, deviceKeys),
    grant: { studyId, previousPosition: getPreviousPosition(state.audit, studyId), termsDocument, scope, expiryMs, deviceKeys },
  };
}

function listRenewals(state) {
  const { audit } = state;
  if (!audit || audit.closureTimeMs || state.keyProblem || !isOutboxEmpty(state)) return [];
  const blockedIds = [...listPendingWrites(state), ...audit.exclusions ?? []].map(({ studyId }) => studyId);
  return state.studies.filter((study) => study.state !== 'CLOSED' && !blockedIds.includes(study.id)).flatMap((study) => {
    const mandate = getLatestMandate(audit, study.id);
    const isOffered = mandate?.expiryMs > getLedgerTimeMs() && isRenewable(state, mandate) && !state.declinedMandateIds.includes(getMandateId(mandate));
    return isOffered ? [describeRenewal(state, study, mandate)] : [];
  });
}

function declineRenewals(renewals) {
  return updateState((state) => {
    state.declinedMandateIds = [...new Set([...state.declinedMandateIds, ...renewals.map(({ mandate }) => getMandateId(mandate))])];
  });
}

/** A suspended mandate is not preselected: the restore may have lost its revocation by a device that has not connected since. */
function createRenewalItem(state, { mandate, grant, obstacleKey }) {
  const checked = !obstacleKey && mandate.state !== 'SUSPENDED';
  const detail = translateKey(obstacleKey ?? 'renewalDetail', { date: formatDate(grant.expiryMs), names: formatDeviceNames(state, grant.deviceKeys) });
  return createElement('div', {},
    createElement('label', {},
      createElement('input', { type: 'checkbox', name: 'study', value: grant.studyId, checked, disabled: Boolean(obstacleKey) }),
      formatStudy(state, grant.studyId)),
    createElement('p', { class: 'muted' }, detail));
}

/** The grants have the cluster and the previous positions as of this call, whatever a later refresh brings. */
function openRenewal() {
  const state = { ...getState() };
  const renewals = listRenewals(state);
  const selectable = renewals.filter(({ obstacleKey }) => !obstacleKey);
  const handleSubmit = async (form) => {
    const selected = selectable.filter(({ grant }) => form.getAll('study').includes(String(grant.studyId)));
    if (selected.length === 0) return translateKey('selectStudy');
    await grantConsent(state, selected.map(({ grant }) => grant));
    return declineRenewals(selectable.filter((renewal) => !selected.includes(renewal)));
  };
  openDialog({
    title: translateKey('renewalTitle'), submitKey: selectable.length > 0 && 'signSelected', handleSubmit, handleSuccess: showStatus,
    content: [
      createBenchmarkBanner(state),
      createElement('p', {}, translateKey('renewalNotice')),
      renewals.some(({ mandate }) => mandate.state === 'SUSPENDED') &&
        createElement('p', { class: 'banner warning' }, translateKey('renewalAfterRestore', { time: formatTime(getLatestRestore(state.audit).timeMs) })),
      createElement('fieldset', { class: 'stack' }, renewals.map((renewal) => createRenewalItem(state, renewal))),
      createElement('p', { class: 'banner' }, translateKey('revokeAnyTime')),
    ],
  });
}

export function createRenewalBanner() {
  const renewals = listRenewals(getState());
  const isWaiting = renewals.every(({ obstacleKey }) => obstacleKey === 'renewalWaits');
  return renewals.length > 0 && createBanner('warning', 'renewalTitle', [
    translateKey('renewalCount', { count: formatCount(renewals.length) }),
    isWaiting ? translateKey('renewalWaits') : createButton('renew', 'primary', translateKey('chooseStudies'), openRenewal),
  ], createButton('dismiss-renewal', 'link', translateKey('declineRenewal'), () => declineRenewals(listRenewals(getState()))));
}
