// Revocations. Each is sent from memory, whatever happens to the stored record or its key, until
// it is settled: acknowledged, finally rejected, or covered by an acknowledged one that was signed later.
//
// The nonce identifies a revocation. A new signature after a restore keeps it, so all tabs send the
// same payload, which the ledger commits once.

import { affectsStudy } from './audit.js';
import { fetchStudyId } from './catalog.js';
import { accessLocalStorage } from './database.js';
import { retryUntilAnswered } from './ledger.js';
import { ALL_STUDIES, parseHeader, signRevocation } from './payload.js';
import { refreshConfig, refreshState } from './refresh.js';
import { signRefusedRevocation } from './refused-revocations.js';
import { decodeHex } from './shared/bytes.js';
import { sleep } from './shared/dom.js';
import { getState, hasStorageFailed, setIdentity, updateState } from './store.js';
import { addOutcome, addPendingWrite, addStudyName, commitWrite, isForCurrentCluster, isPending, recordReceipt } from './writes.js';

// Safari's IndexedDB can fail until the page is reloaded. So localStorage also has each pending revocation under this prefix.
const BACKUP_KEY_PREFIX = 'revocation/1/';
const MAX_SETTLED_COUNT = 100;
const RETRY_INTERVAL_MS = 1_000;
// A revocation is stored before it is sent, unless IndexedDB takes longer than this.
const STORAGE_TIMEOUT_MS = 500;

// revocationsByNonce has those that this tab is sending.
const revocationsByNonce = new Map();
let answerChannel;

const getNonce = (write) => parseHeader(write.signed).nonce;
const isSettled = (state, write) => state.settledNonces.includes(getNonce(write));
const isOwnWrite = (state, write) => parseHeader(write.signed).patientId === state.identity?.patientId;
const listUnsettled = (state) => [...revocationsByNonce.values()].filter((write) => !isSettled(state, write));

/** Returns the pending writes of the state's patient, with the revocations that the record lacks. */
export function listPendingWrites(state) {
  return [...state.pendingWrites.filter(({ grant }) => grant), ...listUnsettled(state).filter((write) => isOwnWrite(state, write))];
}

/** Reports whether a revocation is pending for a patient whose key the page does not have. */
export const hasForeignRevocation = (state) => listUnsettled(state).some((write) => !isOwnWrite(state, write));

/** Returns a [key, write] pair for each copy in localStorage. */
function listBackups() {
  const keys = accessLocalStorage(() => Object.keys(localStorage).filter((key) => key.startsWith(BACKUP_KEY_PREFIX))) ?? [];
  return keys.map((key) => [key, accessLocalStorage(() => JSON.parse(localStorage.getItem(key)))]).filter(([, write]) => write);
}

function saveBackup(write) {
  // An earlier release may read the copy after another patient has enrolled, whose key it would remove.
  accessLocalStorage(() => localStorage.setItem(BACKUP_KEY_PREFIX + write.signed.payload, JSON.stringify({ ...write, removesKey: false, removesOwnKey: write.removesKey })));
}

/** With removesKey, the page deletes the patient's key and data once the revocation is saved. state is the one in which the patient chose studyId. */
export async function revokeConsent(studyId, { removesKey = false, state = getState() } = {}) {
  const isCovered = (other) => studyId === ALL_STUDIES || (other.studyId === studyId && isForCurrentCluster(state, other));
  const covered = listPendingWrites(state).filter((other) => !other.grant && isCovered(other));
  const write = addStudyName(state, {
    studyId, removesKey: removesKey || covered.some((other) => other.removesKey), coveredNonces: covered.map(getNonce),
    signed: await signRevocation(state.identity, studyId),
  });
  saveBackup(write);
  const storing = storeRevocation(write);
  await Promise.race([storing, sleep(STORAGE_TIMEOUT_MS)]);
  startRevocation(write);
  await storing;
}

/** Starts sending the revocations that any tab has stored, in the record or only in localStorage, unless this tab already does. */
export function resumeRevocations() {
  const state = getState();
  state.pendingWrites.filter(({ grant }) => !grant).forEach(startRevocation);
  for (const [, write] of listBackups()) adoptRevocation({ ...write, removesKey: write.removesOwnKey });
  for (const outcome of state.outcomes) {
    if (outcome.unrevokedStudyIds?.length > 0 && state.identity && state.audit) adoptRefusedRevocation(state.identity, outcome);
  }
}

async function adoptRefusedRevocation(identity, outcome) {
  for (const studyId of outcome.unrevokedStudyIds) adoptRevocation({ studyId, signed: await signRefusedRevocation(identity, outcome, studyId) });
  await updateState((state) => {
    for (const stored of state.outcomes.filter(({ id }) => id === outcome.id)) stored.unrevokedStudyIds = [];
  });
}

/** Exchanges the ledger's answers with the other tabs, because a tab whose storage has failed shares no record with them. */
export function openAnswerChannel() {
  answerChannel = new BroadcastChannel('revocation-answers/1');
  answerChannel.onmessage = ({ data }) => recordAnswer(data);
}

const recordAnswer = ({ write, answer, nonces }) => updateState((state) => settleRevocation(state, write, answer, nonces), { isForAnyOwner: true });

function adoptRevocation(write) {
  if (revocationsByNonce.has(getNonce(write))) return;
  startRevocation(write);
  if (!isSettled(getState(), write)) storeRevocation(write);
}

function storeRevocation(write) {
  return updateState((state) => {
    if (!isOwnWrite(state, write) || isPending(state, write) || isSettled(state, write)) return;
    // A pending grant either commits first and is revoked, or names an outdated position and is rejected.
    state.pendingWrites = state.pendingWrites.filter((other) => !other.grant || !affectsStudy(write, other.studyId));
    addPendingWrite(state, write);
  }, { isForAnyOwner: true });
}

function startRevocation(stored) {
  if (revocationsByNonce.has(getNonce(stored))) return;
  const write = addStudyName(getState(), stored);
  revocationsByNonce.set(getNonce(write), write);
  sendRevocation(write);
  // See service-worker.js. Only Chromium has Background Sync, and the patient may have disabled it.
  navigator.serviceWorker?.ready.then(({ sync }) => sync?.register('revocations')).catch(() => {});
}

async function sendRevocation(write) {
  // It runs before each attempt, so a copy that could not be stored is retried too.
  const prepareAttempt = () => {
    const isNeeded = revocationsByNonce.has(getNonce(write)) && !isSettled(getState(), write);
    if (isNeeded) saveBackup(write);
    return isNeeded;
  };
  const answer = await commitRevocation(write, prepareAttempt);
  const nonces = [getNonce(write), ...(answer?.response && write.coveredNonces) || []];
  if (answer) {
    // A cloned Error loses its reason.
    const message = { write, nonces, answer: { ...answer, rejection: answer.rejection && { reason: answer.rejection.reason } } };
    // Another tab may have the key with which to sign a rejected revocation again.
    if (answer.response || isOwnWrite(getState(), write)) answerChannel.postMessage(message);
    await recordAnswer(message);
  }
  for (const nonce of nonces) revocationsByNonce.delete(nonce);
  for (const [key, backup] of listBackups()) {
    if (nonces.includes(getNonce(backup))) accessLocalStorage(() => localStorage.removeItem(key));
  }
  if (answer) await refreshState();
}

/** Returns what commitWrite does, and updates write. A rejection is final only if the page would sign the same again. */
async function commitRevocation(write, isNeeded) {
  for (;;) {
    const { signed } = write;
    const answer = await commitWrite(signed, isNeeded);
    if (!answer?.rejection) return answer;
    const renewal = await retryUntilAnswered(isNeeded, async () => ({ config: await refreshConfig(), renewed: await renewRevocation(write) }));
    if (!renewal?.response) return renewal;
    const { config, renewed } = renewal.response;
    if (!renewed) return { rejection: { reason: 'STUDY_LOST' } };
    Object.assign(write, renewed);
    if (write.signed.payload !== signed.payload || write.signed.signerKey !== signed.signerKey) continue;
    // The ledger has another cluster ID. Either this portal server has yet to learn it, or the key may become readable.
    const canBeSignedLater = answer.rejection.reason === 'INVALID_ARGUMENT' && (config.clusterId === parseHeader(signed).clusterId || hasStorageFailed());
    if (!canBeSignedLater) return answer;
    await sleep(RETRY_INTERVAL_MS);
  }
}

/** Returns the studyId and the signature for the page's current key and cluster, or null if a restore lost the study. */
async function renewRevocation(write) {
  const state = getState();
  const { identity } = state;
  if (!isOwnWrite(state, write)) return write;
  const isSameStudy = ({ id, name, title }) => (write.studyName ? name === write.studyName : id === write.studyId && title === write.studyTitle);
  const studyId = (write.studyName ?? write.studyTitle) && !isForCurrentCluster(state, write) ? await fetchStudyId(isSameStudy) : write.studyId;
  return studyId === undefined ? null : { studyId, signed: await signRevocation(identity, studyId, decodeHex(getNonce(write))) };
}

/** nonces are those of write and of the revocations that its receipt covers. */
function settleRevocation(state, write, { response, rejection }, nonces) {
  if (isSettled(state, write)) return;
  state.settledNonces = [...state.settledNonces, ...nonces].slice(-MAX_SETTLED_COUNT);
  state.pendingWrites = state.pendingWrites.filter((other) => !nonces.includes(getNonce(other)));
  if (!isOwnWrite(state, write) || rejection?.reason === 'STALE_KEY_GENERATION') {
    // This outcome names no study, because someone else may have the browser.
    if (rejection) addOutcome(state, { ...write, studyId: ALL_STUDIES }, 'OTHER_KEY');
  } else if (rejection) {
    addOutcome(state, write, rejection.reason);
  } else {
    recordReceipt(state, write, response);
    if (write.removesKey) setIdentity(state, null);
    addOutcome(state, write, 'SAVED');
  }
}
