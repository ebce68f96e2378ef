// The state of the patient's consent to each study, with the pending writes.

import { affectsStudy, getLatestMandate, permitsTerms } from './audit.js';
import { getLedgerTimeMs } from './clock.js';
import { isOutdated } from './refresh.js';
import { isSuspendedMandateRevoked } from './restore.js';

export const isJoinable = (study) => study.state !== 'CLOSED' && !study.isSuspended && !study.lacksOwner;

/** Returns the label of the patient's consent to a study, or undefined if they never joined it. */
function getConsentState({ clockOffsetMs }, study, mandate, pendingWrite) {
  if (pendingWrite?.grant) return 'PENDING_GRANT';
  if (pendingWrite && (mandate?.state === 'ACTIVE' || pendingWrite.studyId === study.id)) return 'PENDING_REVOCATION';
  if (mandate?.state !== 'ACTIVE') return mandate?.state;
  if (mandate.expiryMs <= getLedgerTimeMs()) return 'EXPIRED';
  // A page that has not reached the ledger since it was opened has only the device's clock, which may be wrong.
  if (isOutdated() && mandate.expiryMs <= Date.now() + clockOffsetMs) return 'UNCONFIRMED_EXPIRY';
  if (study.state === 'CLOSED') return 'CLOSED';
  const coverage = mandate.coverage ?? (permitsTerms(mandate.scope, study.scope) ? 'COVERING' : 'SIGNATURE_REQUIRED');
  if (coverage === 'BUDGET_EXHAUSTED' || coverage === 'EXCLUDED') return coverage;
  if (study.isSuspended) return 'STUDY_SUSPENDED';
  if (study.lacksOwner) return 'OWNER_INVALID';
  return coverage === 'COVERING' ? study.inactivity ?? 'ACTIVE' : coverage;
}

/** Returns the label of the reason for which the patient cannot join the study, if it has one. */
function findJoiningObstacle(audit, study) {
  if (study.state === 'CLOSED') return 'CLOSED';
  if (audit.exclusions?.some(({ studyId }) => studyId === study.id)) return 'EXCLUDED';
  return study.isSuspended ? 'STUDY_SUSPENDED' : study.lacksOwner && 'OWNER_INVALID';
}

export function describeStudy(state, study) {
  const { audit, pendingWrites } = state;
  const mandate = getLatestMandate(audit, study.id);
  const pendingWrite = pendingWrites.findLast((write) => affectsStudy(write, study.id));
  const pendingRemoval = pendingWrites.find(({ deviceKey }) => mandate?.state === 'ACTIVE' && mandate.deviceKeys.includes(deviceKey));
  const consentState = getConsentState(state, study, mandate, pendingWrite ?? pendingRemoval);
  const obstacle = findJoiningObstacle(audit, study);
  return {
    study, mandate, obstacle,
    consentState: consentState === 'SUSPENDED' && isSuspendedMandateRevoked(state, mandate) ? 'REVOKED' : consentState,
    isInForce: mandate?.state === 'ACTIVE' || Boolean(pendingWrite?.grant),
    canRevoke: pendingWrite ? Boolean(pendingWrite.grant) : mandate?.state === 'ACTIVE',
    canSign: !pendingWrite && !pendingRemoval && !obstacle && !audit.closureTimeMs,
  };
}

/** Returns the mandate under which the study trains now, or undefined. Otherwise a device's status would explain nothing. */
export function findTrainingMandate(state, studyId) {
  const study = state.studies.find(({ id }) => id === studyId);
  const { mandate, consentState } = study ? describeStudy(state, study) : {};
  return consentState === 'ACTIVE' ? mandate : undefined;
}
