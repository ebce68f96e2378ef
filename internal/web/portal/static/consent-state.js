// The state of the patient's consent to each study, with the pending writes.

import { affectsStudy, getLatestMandate, permitsTerms } from './audit.js';
import { isSuspendedMandateRevoked } from './restore.js';

export const isJoinable = (study) => study.state !== 'CLOSED' && !study.isSuspended && !study.lacksOwner;

/** Returns the label of the patient's consent to a study, or undefined if they never joined it. */
function getConsentState(study, mandate, pendingWrite) {
  if (pendingWrite?.grant) return 'PENDING_GRANT';
  if (pendingWrite && (mandate?.state === 'ACTIVE' || pendingWrite.studyId === study.id)) return 'PENDING_REVOCATION';
  if (mandate?.state !== 'ACTIVE') return mandate?.state;
  if (study.state === 'CLOSED') return 'CLOSED';
  const coverage = mandate.coverage ?? (permitsTerms(mandate.scope, study.scope) ? 'COVERING' : 'SIGNATURE_REQUIRED');
  if (coverage === 'BUDGET_EXHAUSTED' || coverage === 'EXCLUDED') return coverage;
  if (study.isSuspended) return 'STUDY_SUSPENDED';
  if (study.lacksOwner) return 'OWNER_INVALID';
  return coverage === 'COVERING' ? study.inactivity ?? 'ACTIVE' : coverage;
}

export function describeStudy(state, study) {
  const { audit, pendingWrites } = state;
  const mandate = getLatestMandate(audit, study.id);
  const pendingWrite = pendingWrites.findLast((write) => affectsStudy(write, study.id));
  const pendingRemoval = pendingWrites.find(({ deviceKey }) => mandate?.state === 'ACTIVE' && mandate.deviceKeys.includes(deviceKey));
  const consentState = getConsentState(study, mandate, pendingWrite ?? pendingRemoval);
  return {
    study, mandate,
    consentState: consentState === 'SUSPENDED' && isSuspendedMandateRevoked(state, mandate) ? 'REVOKED' : consentState,
    isInForce: mandate?.state === 'ACTIVE' || Boolean(pendingWrite?.grant),
    canRevoke: pendingWrite ? Boolean(pendingWrite.grant) : mandate?.state === 'ACTIVE',
    canSign: !pendingWrite && !pendingRemoval && isJoinable(study) && !audit.closureTimeMs && !audit.exclusions?.some(({ studyId }) => studyId === study.id),
  };
}

/** Returns the mandate under which the study trains now, or undefined. Otherwise a device's status would explain nothing. */
export function findTrainingMandate(state, studyId) {
  const study = state.studies.find(({ id }) => id === studyId);
  const { mandate, consentState } = study ? describeStudy(state, study) : {};
  return consentState === 'ACTIVE' ? mandate : undefined;
}
