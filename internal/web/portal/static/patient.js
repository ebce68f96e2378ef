// What a patient does, other than revoking: enroll and grant.
//
// A key or a signed grant is stored before it is sent, and a grant stays in
// pendingWrites until the ledger answers or the patient revokes. Resending is
// idempotent, so every tab and every page load resends all that is pending.

import { affectsStudy } from './audit.js';
import { isEnrollmentCode } from './codes.js';
import { generateKey } from './keys.js';
import { callLedger, retryUntilAnswered } from './ledger.js';
import { signGrant } from './payload.js';
import { requestPersistence } from './persistence.js';
import { refreshConfig, refreshState } from './refresh.js';
import { listPendingWrites } from './revocations.js';
import { decodeBase64, encodeBase64, encodeHex } from './shared/bytes.js';
import { canEnroll, getState, hasStorageFailed, setIdentity, updateState } from './store.js';
import { addOutcome, addPendingWrite, commitWrite, isPending, recordReceipt } from './writes.js';

// startedTasks has the codes and payloads that this tab is sending.
const startedTasks = new Set();

/** Starts sending whatever is stored as pending, unless this tab already does. */
export function resumePendingWork() {
  const { enrollment, pendingWrites } = getState();
  if (isEnrollmentCode(enrollment?.code ?? '') && !hasStorageFailed()) startTask(enrollment.code, () => redeemCode(enrollment));
  for (const write of pendingWrites.filter(({ grant }) => grant)) startTask(write.signed.payload, () => sendGrant(write));
}

function startTask(id, run) {
  if (startedTasks.has(id)) return;
  startedTasks.add(id);
  run().finally(() => startedTasks.delete(id));
}

export async function enrollWithCode(code) {
  const key = await generateKey();
  requestPersistence();
  await updateState((state) => {
    // An earlier code may have registered the earlier key, so that key is never discarded.
    if (canEnroll(state)) state.enrollment = { key: state.enrollment?.key ?? key, code, rejectionReason: null };
  });
}

async function redeemCode({ key, code }) {
  const answer = await retryUntilAnswered(() => getState().enrollment?.code === code, async (fixedTimeoutMs) => {
    const { clusterId } = await refreshConfig();
    const response = await callLedger('EnrollmentService/RedeemEnrollmentCode', { code, publicKey: encodeBase64(key.publicKey) }, fixedTimeoutMs);
    return { clusterId, patientId: encodeHex(decodeBase64(response.patientId)), keyGeneration: response.keyGeneration };
  });
  if (!answer) return;
  await updateState((state) => {
    if (answer.response && canEnroll(state)) {
      setIdentity(state, { ...key, ...answer.response });
    } else if (answer.rejection && state.enrollment?.code === code) {
      Object.assign(state.enrollment, { code: null, rejectionReason: answer.rejection.reason });
    }
  });
  await refreshState();
}

/** grant has studyId, previousPosition, termsDocument, scope, expiryMs and deviceKeys. The position is one of identity's cluster. */
export async function grantConsent(identity, grant) {
  const write = { studyId: grant.studyId, grant, signed: await signGrant(identity, grant) };
  const knownWrites = listPendingWrites(getState());
  await updateState((state) => {
    if (isPending(state, write) || state.identity?.patientId !== identity.patientId) return;
    // A revocation that another tab has just stored takes precedence.
    if ([...knownWrites, ...state.pendingWrites].some((other) => affectsStudy(other, write.studyId))) addOutcome(state, write, 'GRANT_CONFLICT');
    else addPendingWrite(state, write);
  });
}

async function sendGrant(write) {
  const answer = await commitWrite(write.signed, () => isPending(getState(), write));
  if (!answer) return;
  await updateState((state) => {
    if (!isPending(state, write)) return;
    state.pendingWrites = state.pendingWrites.filter((other) => other.signed.payload !== write.signed.payload);
    addOutcome(state, write, answer.rejection?.reason ?? 'SAVED');
    if (answer.rejection) return;
    recordReceipt(state, write, answer.response);
    state.viewedTerms = state.viewedTerms.filter(({ studyId }) => studyId !== write.studyId);
  });
  await refreshState();
}
