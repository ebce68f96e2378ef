// What a patient does, other than revoking: enroll and grant.
//
// A key or a signed grant is stored before it is sent, and a grant stays in
// pendingWrites until the ledger answers or the patient revokes. Resending is
// idempotent, so every tab and every page load resends all that is pending.

import { affectsStudy } from './audit.js';
import { isEnrollmentCode } from './codes.js';
import { generateKey } from './keys.js';
import { callLedger, retryUntilAnswered } from './ledger.js';
import { resolveStudy } from './outbox.js';
import { signGrant } from './payload.js';
import { requestPersistence } from './persistence.js';
import { refreshConfig, refreshState } from './refresh.js';
import { isOutboxEmpty, listPendingWrites } from './revocations.js';
import { decodeBase64, encodeBase64, encodeHex } from './shared/bytes.js';
import { sleep } from './shared/dom.js';
import { canEnroll, getState, hasStorageFailed, setIdentity, updateState } from './store.js';
import { addOutcome, clearOutcomes, commitWrite, getValidity, isPending, recordReceipt } from './writes.js';

const OUTBOX_POLL_INTERVAL_MS = 200;

// startedTasks has the codes and payloads that this tab is sending.
const startedTasks = new Set();

/** Starts sending whatever is stored as pending, unless this tab already does. */
export function resumePendingWork() {
  const { enrollment, pendingWrites } = getState();
  if (isEnrollmentCode(enrollment?.code ?? '') && !hasStorageFailed()) startTask(enrollment.code, () => redeemCode(enrollment));
  for (const write of pendingWrites) startTask(write.signed.payload, () => sendGrant(write));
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

/** Each grant has studyId, previousPosition, termsDocument, scope, expiryMs and deviceKeys. The position is one of the audit in shownState. */
export async function grantConsent(shownState, grants) {
  const { identity } = shownState;
  const writes = await Promise.all(grants.map(async (grant) => ({ studyId: grant.studyId, grant, signed: await signGrant(identity, getValidity(shownState), grant) })));
  const knownWrites = listPendingWrites(getState());
  await updateState((state) => {
    if (state.identity?.patientId !== identity.patientId) return;
    // A revocation that another tab has just stored takes precedence.
    const others = [...knownWrites, ...state.pendingWrites, ...state.outbox.filter(({ answer }) => !answer).map((entry) => resolveStudy(state, entry))];
    for (const write of writes.filter((candidate) => !isPending(state, candidate))) {
      clearOutcomes(state, write);
      if (others.some((other) => affectsStudy(other, write.studyId))) addOutcome(state, write, 'GRANT_CONFLICT');
      else state.pendingWrites.push(write);
    }
  });
}

/** Sends the grant only while the outbox is empty, so that it overtakes no revocation and no removal. */
async function sendGrant(write) {
  const canSend = () => isPending(getState(), write) && isOutboxEmpty(getState());
  let answer;
  while (!(answer = canSend() && await commitWrite(write.signed, canSend))) {
    if (!isPending(getState(), write)) return;
    await sleep(OUTBOX_POLL_INTERVAL_MS);
  }
  // A successor refuses the cluster ID, also of a grant that its log has. completeRestore then finds the outcome.
  if (answer.rejection?.reason === 'INVALID_ARGUMENT') await refreshState();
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
