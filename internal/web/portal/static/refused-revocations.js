// The page of release 116244a omits signerKey, so the ledger refuses the revocations that it signs with a
// recovery code. This page sends them again, except for a study whose consent has been revoked since:
// a mandate that follows that revocation is the later decision. The refusal then stays reported.

import { affectsStudy, listActiveMandates } from './audit.js';
import { encodeInteger, parseHeader, signRevocation } from './payload.js';
import { decodeHex } from './shared/bytes.js';

/** The id of an outcome of release 116244a is the payload. */
function lacksSignerKey({ identity }, { id, isGrant, result }) {
  const isNonce = /^[0-9a-f]{32}$/.test(id);
  return !isGrant && result === 'BAD_SIGNATURE' && !isNonce && identity.signerKey && parseHeader({ payload: id }).patientId === identity.patientId;
}

/** Sets unrevokedStudyIds, once, in the outcome of each refused revocation. fetchedAudit is about to replace state.audit. */
export function selectUnrevokedStudies(state, fetchedAudit) {
  // That page sets keyProblem after the refusal. Without it, the stored audit may be later than the refusal.
  const knownPosition = state.keyProblem ? state.audit?.position ?? 0 : 0;
  const isUnrevoked = (studyId) => !fetchedAudit.revocations.some((event) => event.position > knownPosition && affectsStudy(event, studyId));
  for (const outcome of state.outcomes.filter((candidate) => lacksSignerKey(state, candidate))) {
    const studyIds = listActiveMandates(fetchedAudit).map(({ studyId }) => studyId).filter((studyId) => affectsStudy(outcome, studyId));
    outcome.unrevokedStudyIds ??= studyIds.length > 0 && studyIds.every(isUnrevoked) ? [outcome.studyId] : studyIds.filter(isUnrevoked);
  }
}

/** The nonce derives from the refused payload and studyId, so all tabs sign the same write. */
export function signRefusedRevocation(identity, outcome, studyId) {
  const suffix = encodeInteger(4, studyId);
  return signRevocation(identity, studyId, [...decodeHex(parseHeader({ payload: outcome.id }).nonce).slice(suffix.length), ...suffix]);
}
