// What a patient does: enroll, grant, revoke and audit.
//
// A key or a signed write is stored before it is sent, and a write stays in
// pendingWrites until the ledger acknowledges or rejects it. Resending is
// idempotent, so every tab and every page load resends all that is pending.

import { affectsStudy, applyReceipt } from './audit.js';
import { isEnrollmentCode } from './codes.js';
import { generateKey } from './keys.js';
import { callLedger, retryUntilAnswered } from './ledger.js';
import { isSignedForEarlierCluster, signGrant, signRevocation } from './payload.js';
import { requestPersistence } from './persistence.js';
import { refreshConfig, refreshState } from './refresh.js';
import { decodeBase64, encodeBase64, encodeHex } from './shared/bytes.js';
import { canEnroll, createEmptyState, getState, hasStorageFailed, setIdentity, updateState } from './store.js';

// Safari's IndexedDB can fail until the page is reloaded. So localStorage also has each pending revocation under this prefix.
const BACKUP_KEY_PREFIX = 'revocation/1/';

// startedTasks has the codes and payloads that this tab is sending.
const startedTasks = new Set();

/** Starts sending whatever is stored as pending, unless this tab already does. */
export function resumePendingWork() {
  const { enrollment, pendingWrites } = getState();
  if (isEnrollmentCode(enrollment?.code ?? '') && !hasStorageFailed()) startTask(enrollment.code, () => redeemCode(enrollment));
  for (const write of pendingWrites) startTask(write.signed.payload, () => sendWrite(write));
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

/** grant has studyId, previousPosition, termsDocument, scope, expiryMs and deviceKeys. */
export async function grantConsent(grant) {
  const write = { studyId: grant.studyId, grant, signed: await signGrant(getState().identity, grant) };
  await updateState((state) => {
    if (isPending(state, write)) return;
    // A revocation that another tab has just stored takes precedence.
    if (state.pendingWrites.some((other) => affectsStudy(other, write.studyId))) addOutcome(state, write, 'GRANT_CONFLICT');
    else addPendingWrite(state, write);
  });
}

/** With removesKey, the page deletes the patient's key and data once the revocation is saved. */
export async function revokeConsent(studyId, { removesKey = false } = {}) {
  const write = { studyId, removesKey, signed: await signRevocation(getState().identity, studyId) };
  // A backup may be read after another patient has enrolled, whose key it must not remove.
  accessLocalStorage(() => localStorage.setItem(BACKUP_KEY_PREFIX + write.signed.payload, JSON.stringify({ ...write, removesKey: false })));
  await storeRevocation(write);
}

/** Makes the revocations pending that an earlier page could not store in IndexedDB. */
export function restoreRevocations() {
  accessLocalStorage(() => {
    for (const [key, value] of Object.entries(localStorage)) {
      if (key.startsWith(BACKUP_KEY_PREFIX)) storeRevocation(JSON.parse(value));
    }
  });
}

function accessLocalStorage(access) {
  try {
    access();
  } catch {
    // IndexedDB holds the write, or else the page reports that the browser cannot store data.
  }
}

function storeRevocation(write) {
  return updateState((state) => {
    if (isPending(state, write)) return;
    // A pending grant either commits first and is revoked, or names an outdated position and is rejected.
    state.pendingWrites = state.pendingWrites.filter((other) => !other.grant || !affectsStudy(write, other.studyId));
    addPendingWrite(state, write);
  });
}

const isPending = (state, write) => state.pendingWrites.some((other) => other.signed.payload === write.signed.payload);

function addPendingWrite(state, write) {
  state.outcomes = state.outcomes.filter((outcome) => outcome.result !== 'SAVED' && !affectsStudy(write, outcome.studyId));
  state.pendingWrites.push(write);
}

/** result is 'SAVED' or the reason of a rejection. */
function addOutcome(state, write, result) {
  state.outcomes.push({ id: write.signed.payload, studyId: write.studyId, isGrant: Boolean(write.grant), result });
}

/** Sends a signed write while isNeeded returns true. It returns what retryUntilAnswered does, with the receipt as the response. */
export function commitWrite(signed, isNeeded) {
  return retryUntilAnswered(isNeeded, async (fixedTimeoutMs) => {
    const { receipt } = await callLedger('PatientService/Write', { write: signed }, fixedTimeoutMs);
    if (!receipt?.position) throw new Error('response to Write has no receipt position');
    return receipt;
  });
}

/** A restored cluster rejects what was signed for its predecessor. The patient still wants a revocation, so it is signed again. */
async function replaceOutdatedRevocation(write) {
  await retryUntilAnswered(() => isPending(getState(), write), refreshConfig);
  if (!isPending(getState(), write) || !isSignedForEarlierCluster(write.signed, getState().identity)) return;
  await revokeConsent(write.studyId, write);
  await updateState((state) => removePendingWrite(state, write));
}

function removePendingWrite(state, write) {
  state.pendingWrites = state.pendingWrites.filter((other) => other.signed.payload !== write.signed.payload);
}

async function sendWrite(write) {
  const answer = await commitWrite(write.signed, () => isPending(getState(), write));
  if (answer?.rejection && !write.grant) await replaceOutdatedRevocation(write);
  accessLocalStorage(() => localStorage.removeItem(BACKUP_KEY_PREFIX + write.signed.payload));
  if (!answer) return;
  await updateState((state) => {
    if (!isPending(state, write)) return;
    removePendingWrite(state, write);
    addOutcome(state, write, answer.rejection?.reason ?? 'SAVED');
    if (answer.rejection) return;
    state.acknowledgedPosition = Math.max(state.acknowledgedPosition, Number(answer.response.position));
    if (write.grant) state.viewedTerms = state.viewedTerms.filter(({ studyId }) => studyId !== write.studyId);
    if (state.audit) applyReceipt(state.audit, write, answer.response);
    if (write.removesKey) Object.assign(state, createEmptyState(), { outcomes: state.outcomes.slice(-1) });
  });
  await refreshState();
}
