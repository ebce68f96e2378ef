// Stores and sends the entries of outbox.js. Each is sent from memory and independently of the
// others, whatever happens to the stored record or its key, until it has a receipt or a final rejection.

import { affectsStudy } from './audit.js';
import { fetchStudyName } from './catalog.js';
import { accessLocalStorage } from './database.js';
import { mergeDevices } from './devices.js';
import { retryUntilAnswered } from './ledger.js';
import { createEntry, findEntry, isAnswered, isOwnEntry, needsSending, resolveStudy } from './outbox.js';
import { ALL_STUDIES, parseHeader, signDeviceRemoval, signNamedRevocation, signRevocation } from './payload.js';
import { refreshState } from './refresh.js';
import { signRefusedRevocation } from './refused-revocations.js';
import { decodeHex } from './shared/bytes.js';
import { sleep } from './shared/dom.js';
import { getState, hasStorageFailed, setIdentity, updateState } from './store.js';
import { addOutcome, clearOutcomes, commitWrite, recordReceipt } from './writes.js';

// Safari's IndexedDB can fail until the page is reloaded. So localStorage also has each pending entry under this prefix.
const BACKUP_KEY_PREFIX = 'revocation/2/';
const EARLIER_BACKUP_KEY_PREFIX = 'revocation/1/';
const MAX_SETTLED_COUNT = 100;
const RETRY_INTERVAL_MS = 1_000;
// An entry is stored before it is sent, unless IndexedDB takes longer than this.
const STORAGE_TIMEOUT_MS = 500;

// entriesByNonce has those that this tab is sending. The record may lack them.
const entriesByNonce = new Map();
let answerChannel;

const listUnanswered = (state) => [...entriesByNonce.values()].filter((entry) => !isAnswered(state, entry));

/** Returns the grants, revocations and removals of the state's patient that have no answer. */
export function listPendingWrites(state) {
  return [...state.pendingWrites, ...listUnanswered(state).filter((entry) => isOwnEntry(state, entry)).map((entry) => resolveStudy(state, entry))];
}

/** Reports whether the current cluster has answered every entry of the state's patient. */
export const isOutboxEmpty = (state) => ![...state.outbox, ...entriesByNonce.values()].some((entry) => isOwnEntry(state, entry) && needsSending(state, entry));

/** Reports whether a revocation is pending for a patient whose key the page does not have. */
export const hasForeignRevocation = (state) => listUnanswered(state).some((entry) => !isOwnEntry(state, entry));

/** Returns a [key, entry] pair for each copy in localStorage. */
function listBackups() {
  const readBackup = (key) => {
    if (key.startsWith(BACKUP_KEY_PREFIX)) return JSON.parse(localStorage.getItem(key));
    return key.startsWith(EARLIER_BACKUP_KEY_PREFIX) && createEntry(getState(), JSON.parse(localStorage.getItem(key)));
  };
  const keys = accessLocalStorage(() => Object.keys(localStorage)) ?? [];
  return keys.map((key) => [key, accessLocalStorage(() => readBackup(key))]).filter(([, entry]) => entry);
}

const saveBackup = (entry) => accessLocalStorage(() => localStorage.setItem(BACKUP_KEY_PREFIX + entry.nonce, JSON.stringify(entry)));

/** Returns the identity for a payload that names the exchange: the first cluster of a line of restores. */
const getExchangeIdentity = ({ identity, config }) => ({ ...identity, clusterId: config?.previousClusterIds?.[0] ?? identity.clusterId });

const signStudyName = (state, { nonce }, studyName) => signNamedRevocation(getExchangeIdentity(state), studyName, decodeHex(nonce));

/** With removesKey, the page deletes the patient's key and data once the revocation is saved. state is the one in which the patient chose studyId. */
export async function revokeConsent(studyId, { removesKey = false, state = getState() } = {}) {
  const entry = createEntry(state, { studyId, removesKey, signed: await signRevocation(state.identity, studyId) });
  if (entry.studyName !== undefined) entry.signed = await signStudyName(state, entry, entry.studyName);
  await appendEntry(entry);
}

/** Ends every mandate that names the device, and prevents any later one. */
export async function removeDevice(deviceKey, deviceName) {
  const signed = await signDeviceRemoval(getExchangeIdentity(getState()), deviceKey);
  await appendEntry({ ...parseHeader(signed), studyId: null, deviceKey, deviceName, signed });
}

async function appendEntry(entry) {
  saveBackup(entry);
  const storing = storeEntry(entry);
  await Promise.race([storing, sleep(STORAGE_TIMEOUT_MS)]);
  startSending(entry);
  await storing;
}

/** Starts sending the entries that any tab has stored, in the record or only in localStorage, unless this tab already does. */
export function resumeRevocations() {
  const state = getState();
  state.outbox.filter((entry) => needsSending(state, entry)).forEach(startSending);
  for (const [, entry] of listBackups()) adoptEntry(entry);
  for (const outcome of state.outcomes) {
    if (outcome.unrevokedStudyIds?.length > 0 && state.identity && state.audit) adoptRefusedRevocation(state, outcome);
  }
}

async function adoptRefusedRevocation(state, outcome) {
  for (const studyId of outcome.unrevokedStudyIds) adoptEntry(createEntry(state, { studyId, signed: await signRefusedRevocation(state.identity, outcome, studyId) }));
  await updateState(({ outcomes }) => {
    for (const stored of outcomes.filter(({ id }) => id === outcome.id)) stored.unrevokedStudyIds = [];
  });
}

/** Exchanges the ledger's answers with the other tabs, because a tab whose storage has failed shares no record with them. */
export function openAnswerChannel() {
  answerChannel = new BroadcastChannel('revocation-answers/2');
  answerChannel.onmessage = ({ data }) => storeAnswer(data);
}

const storeAnswer = (message) => updateState((state) => recordAnswer(state, message), { isForAnyOwner: true });

function adoptEntry(entry) {
  if (entriesByNonce.has(entry.nonce)) return;
  startSending(entry);
  if (!isAnswered(getState(), entry)) storeEntry(entry);
}

const storeEntry = (entry) => updateState((state) => addEntry(state, entry), { isForAnyOwner: true });

function addEntry(state, entry) {
  if (!isOwnEntry(state, entry) || findEntry(state, entry) || isAnswered(state, entry)) return;
  const write = resolveStudy(state, entry);
  // A pending grant either commits first and is revoked, or names an outdated position and is rejected.
  state.pendingWrites = state.pendingWrites.filter(({ studyId }) => !affectsStudy(write, studyId));
  clearOutcomes(state, write);
  state.outbox.push({ ...entry, answer: null });
}

function startSending(entry) {
  if (entriesByNonce.has(entry.nonce)) return;
  entriesByNonce.set(entry.nonce, entry);
  sendEntry(entry);
  // See service-worker.js. Only Chromium has Background Sync, and the patient may have disabled it.
  navigator.serviceWorker?.ready.then(({ sync }) => sync?.register('revocations')).catch(() => {});
}

async function sendEntry(entry) {
  const isNeeded = () => needsSending(getState(), entry);
  // A restore during an attempt leaves it unknown which cluster has answered.
  while (isNeeded()) {
    const clusterId = getState().identity?.clusterId;
    // It runs before each attempt, so a copy that could not be stored is retried too.
    const prepareAttempt = () => {
      if (!isAnswered(getState(), entry)) saveBackup(entry);
      return isNeeded() && getState().identity?.clusterId === clusterId;
    };
    const answer = await commitEntry(entry, prepareAttempt);
    if (!answer) continue;
    const message = { entry, clusterId, receipt: answer.response, reason: answer.rejection?.reason };
    // Another tab may have the key with which to convert a revocation of an earlier release.
    if (message.receipt || entry.signed || isOwnEntry(getState(), entry)) answerChannel.postMessage(message);
    await storeAnswer(message);
    refreshState();
  }
  entriesByNonce.delete(entry.nonce);
  // A successor may need an acknowledged entry, so its copy stays until the record has it.
  if (hasStorageFailed() && findEntry(getState(), entry)?.answer.position) return;
  for (const [key, { nonce }] of listBackups()) {
    if (nonce === entry.nonce) accessLocalStorage(() => localStorage.removeItem(key));
  }
}

/** Reports whether the ledger does not know the payload's format or its cluster ID. */
const isEncodingRefused = (answer) => ['CLUSTER_VERSION', 'INVALID_ARGUMENT'].includes(answer?.rejection?.reason);

/** Returns what commitWrite does. The ledger takes both encodings for one write. */
async function commitEntry(entry, isNeeded) {
  let answer;
  for (const signed of [entry.signed, entry.signedById].filter(Boolean)) {
    answer = await commitWrite(signed, isNeeded);
    if (!isEncodingRefused(answer)) return answer;
  }
  if (entry.signed) return answer;
  // An earlier release signed this revocation for a cluster that a restore has replaced.
  if (isOwnEntry(getState(), entry)) return commitByName(getState(), entry, isNeeded);
  // The key may become readable.
  return hasStorageFailed() ? sleep(RETRY_INTERVAL_MS) : answer;
}

async function commitByName({ identity, config }, entry, isNeeded) {
  const isSameStudy = ({ id, title }) => id === entry.studyId && title === (entry.studyTitle ?? title);
  const lookup = await retryUntilAnswered(isNeeded, async () => entry.studyName ?? fetchStudyName(isSameStudy));
  if (lookup?.response === undefined) return lookup && { rejection: { reason: 'NOT_FOUND' } };
  return commitWrite(await signStudyName({ identity, config }, entry, lookup.response), isNeeded);
}

function recordAnswer(state, { entry, clusterId, receipt, reason }) {
  if (!needsSending(state, entry)) return;
  const earlierAnswer = findEntry(state, entry)?.answer;
  const isOwn = isOwnEntry(state, entry);
  const write = isOwn && resolveStudy(state, entry);
  addEntry(state, entry);
  const stored = findEntry(state, entry);
  if (stored) stored.answer = { clusterId, position: Number(receipt?.position ?? 0) };
  if (isOwn && receipt) {
    if (clusterId === state.identity.clusterId) recordReceipt(state, write, receipt);
    if (entry.deviceKey) mergeDevices(state, [entry.deviceKey]);
    if (entry.removesKey) setIdentity(state, null);
  }
  // Below cluster version 4, device-writes.js revokes the device's studies, and signs its removal after the upgrade.
  if (isOwn && entry.deviceKey && isEncodingRefused({ rejection: { reason } })) {
    mergeDevices(state, [entry.deviceKey]);
    return;
  }
  if (!findEntry(state, entry)) state.settledNonces = [...state.settledNonces, entry.nonce].slice(-MAX_SETTLED_COUNT);
  if (earlierAnswer) {
    // The patient has seen the first answer. The second matters only if it has ended a mandate of the successor.
    if (receipt?.ended && Number(receipt.position) !== earlierAnswer.position) addOutcome(state, write, 'SAVED');
  } else if (!isOwn || reason === 'STALE_KEY_GENERATION') {
    // This outcome names no study, because someone else may have the browser.
    if (reason) addOutcome(state, { nonce: entry.nonce, studyId: ALL_STUDIES }, 'OTHER_KEY');
  } else {
    addOutcome(state, write, reason === 'NOT_FOUND' && entry.studyTitle ? 'STUDY_LOST' : reason ?? 'SAVED');
  }
}
