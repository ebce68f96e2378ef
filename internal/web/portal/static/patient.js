// What a patient does: enroll, grant, revoke and audit.
//
// A key or a signed write is stored before it is sent, and a write stays in
// pendingWrites until the ledger acknowledges or rejects it. Resending is
// idempotent, so every tab and every page load resends all that is pending.

import { affectsStudy, applyReceipt, parseAudit, parseStudy } from './audit.js';
import { callLedger, fetchJson, Rejection, retryUntilAnswered } from './ledger.js';
import { generateKey, signAuditRequest, signGrant, signRevocation } from './payload.js';
import { decodeBase64, encodeBase64, encodeHex } from './shared/bytes.js';
import { createEmptyState, getState, hasStorageFailed, updateState } from './store.js';

// An audit has all grants and revocations on its first page unless they reach this count.
const MAX_EVENT_COUNT_PER_PAGE = 1_000;
const MAX_PAGE_SIZE = 10_000;

let contributionLimit = 10;
// startedTasks has the codes and payloads that this tab is sending.
const startedTasks = new Set();

export const getLedgerTimeMs = () => Date.now() + getState().clockOffsetMs;

/** Starts sending whatever is stored as pending, unless this tab already does. */
export function resumePendingWork() {
  const { enrollment, pendingWrites } = getState();
  if (enrollment?.code && !hasStorageFailed()) startTask(enrollment.code, () => redeemCode(enrollment));
  for (const write of pendingWrites) startTask(write.signed.payload, () => sendWrite(write));
}

function startTask(id, run) {
  if (startedTasks.has(id)) return;
  startedTasks.add(id);
  run().finally(() => startedTasks.delete(id));
}

export async function enrollWithCode(code) {
  const key = await generateKey();
  navigator.storage?.persist?.();
  await updateState((state) => {
    // An earlier code may have registered the earlier key, so that key is never discarded.
    if (!state.identity) state.enrollment = { key: state.enrollment?.key ?? key, code, rejectionReason: null };
  });
}

async function redeemCode({ key, code }) {
  const answer = await retryUntilAnswered(() => getState().enrollment?.code === code, async () => {
    await refreshConfig();
    const response = await callLedger('EnrollmentService/RedeemEnrollmentCode', { code, publicKey: encodeBase64(key.publicKey) });
    return { patientId: encodeHex(decodeBase64(response.patientId)), keyGeneration: response.keyGeneration };
  });
  if (!answer) return;
  await updateState((state) => {
    if (answer.response && !state.identity) {
      Object.assign(state, { identity: { ...key, ...answer.response, clusterId: state.config.clusterId }, enrollment: null, keyProblem: null });
    } else if (state.enrollment?.code === code) {
      Object.assign(state.enrollment, { code: null, rejectionReason: answer.rejection.reason });
    }
  });
  await refreshState();
}

/** grant has studyId, previousPosition, scope, expiryMs and deviceKeys. */
export async function grantConsent(grant) {
  const write = { studyId: grant.studyId, grant, signed: await signGrant(getState().identity, grant) };
  await updateState((state) => {
    // A revocation that another tab has just stored takes precedence.
    if (state.pendingWrites.some((other) => affectsStudy(other, write.studyId))) addOutcome(state, write, 'GRANT_CONFLICT');
    else addPendingWrite(state, write);
  });
}

export async function revokeConsent(studyId) {
  const write = { studyId, signed: await signRevocation(getState().identity, studyId) };
  await updateState((state) => {
    // A pending grant either commits first and is revoked, or names an outdated position and is rejected.
    state.pendingWrites = state.pendingWrites.filter((other) => !other.grant || !affectsStudy(write, other.studyId));
    addPendingWrite(state, write);
  });
}

function addPendingWrite(state, write) {
  state.outcomes = state.outcomes.filter((outcome) => outcome.result !== 'SAVED' && !affectsStudy(write, outcome.studyId));
  state.pendingWrites.push(write);
}

/** result is 'SAVED' or the reason of a rejection. */
function addOutcome(state, write, result) {
  state.outcomes.push({ id: write.signed.payload, studyId: write.studyId, isGrant: Boolean(write.grant), result });
}

async function sendWrite(write) {
  const isSameWrite = (other) => other.signed.payload === write.signed.payload;
  const answer = await retryUntilAnswered(() => getState().pendingWrites.some(isSameWrite), async () => {
    const { receipt } = await callLedger('PatientService/Write', { write: write.signed });
    if (!receipt?.position) throw new Error('response to Write has no receipt position');
    return receipt;
  });
  if (!answer) return;
  await updateState((state) => {
    if (!state.pendingWrites.some(isSameWrite)) return;
    state.pendingWrites = state.pendingWrites.filter((other) => !isSameWrite(other));
    addOutcome(state, write, answer.rejection?.reason ?? 'SAVED');
    if (answer.rejection) return;
    state.acknowledgedPosition = Math.max(state.acknowledgedPosition, Number(answer.response.position));
    if (state.audit) applyReceipt(state.audit, write, answer.response);
  });
  await refreshState();
}

async function refreshConfig() {
  const config = await fetchJson('/config.json');
  await updateState((state) => {
    state.config = config;
    if (config.previousClusterIds?.includes(state.identity?.clusterId)) {
      // The cluster was restored from a backup. That ended every mandate, and positions from before it are void.
      state.identity.clusterId = config.clusterId;
      Object.assign(state, { pendingWrites: [], outcomes: [], audit: null, acknowledgedPosition: 0 });
    }
  });
}

/** Sends a request that a signed audit request authorizes, and corrects for a wrong local clock. */
async function callAsPatient(identity, procedure, request) {
  const sendRequest = async () => callLedger(procedure, { ...request, signedRequest: await signAuditRequest(identity, getLedgerTimeMs()) });
  try {
    return await sendRequest();
  } catch (error) {
    if (error.reason !== 'REQUEST_EXPIRED') throw error;
    await updateState((state) => { state.clockOffsetMs = error.timeMs - Date.now(); });
    return sendRequest();
  }
}

async function fetchAudit(identity) {
  const pages = [await callAsPatient(identity, 'PatientService/GetAudit', { pageSize: contributionLimit })];
  const eventCount = (pages[0].mandates?.length ?? 0) + (pages[0].revocations?.length ?? 0);
  const needsAllPages = eventCount >= MAX_EVENT_COUNT_PER_PAGE || contributionLimit > MAX_PAGE_SIZE;
  while (needsAllPages && pages.at(-1).nextPageToken) {
    pages.push(await callAsPatient(identity, 'PatientService/GetAudit', { pageSize: MAX_PAGE_SIZE, pageToken: pages.at(-1).nextPageToken }));
  }
  return parseAudit(pages);
}

let isLedgerReachable = true;
export const isOutdated = () => !isLedgerReachable;

/** Fetches the studies and the audit. After a failure the page keeps the stored ones. */
export async function refreshState() {
  let identity;
  let mutate;
  try {
    await refreshConfig();
    if (!(identity = getState().identity)) return;
    const audit = await fetchAudit(identity);
    // Listed after the audit, the studies include every study that it names.
    const studies = ((await callLedger('StudyService/ListStudies', {})).studies ?? []).map(parseStudy);
    isLedgerReachable = true;
    mutate = (state) => {
      if (audit.position >= Math.max(state.acknowledgedPosition, state.audit?.position ?? 0)) Object.assign(state, { audit, studies, keyProblem: null });
    };
  } catch (error) {
    isLedgerReachable = error instanceof Rejection;
    mutate = (state) => {
      // A browser whose key was replaced may be on a lost phone, so it keeps nothing about the patient.
      if (error.reason === 'STALE_KEY_GENERATION') Object.assign(state, createEmptyState(), { keyProblem: 'replaced' });
      else if (isLedgerReachable) state.keyProblem = 'unknown';
    };
  }
  await updateState((state) => {
    const isSameIdentity = ['clusterId', 'patientId', 'keyGeneration'].every((key) => state.identity?.[key] === identity?.[key]);
    if (isSameIdentity) mutate(state);
  });
}

export function showMoreContributions() {
  contributionLimit *= 10;
  return refreshState();
}

/** Returns the text of a receipt file, which "fedfence verify" checks. */
export async function fetchReceipt(position) {
  return (await callAsPatient(getState().identity, 'ReceiptService/GetReceipt', { position: String(position) })).receipt;
}
