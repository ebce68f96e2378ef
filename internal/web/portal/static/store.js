// The page's state: one IndexedDB record, which all tabs share. A tab of an earlier
// release may read and write it too, so properties are only ever added.

import { updateRecord } from './database.js';
import { sleep } from './shared/dom.js';

const RECOVERY_INTERVAL_MS = 1_000;

export function createEmptyState() {
  return {
    config: null,
    // enrollment holds a key that the ledger may not know yet, and the code that is being redeemed.
    enrollment: null,
    // identity.signerKey is set if privateKey is that of a recovery code. publicKey is always the patient key.
    identity: null,
    // keyProblem is 'replaced' after a key rotation, 'lost' if a restored ledger lacks the key, or 'unknown' if the ledger refuses it.
    keyProblem: null,
    // recoveryKeys are those of the codes that this browser created. newRecoveryCode is kept until the patient has saved it.
    recoveryKeys: [],
    newRecoveryCode: null,
    devices: [],
    // pendingWrites are signed and unacknowledged. outcomes are their results, until dismissed.
    pendingWrites: [],
    outcomes: [],
    // studies has the patient's own, and the open ones as of catalogPosition, which is 0 until they are fetched.
    studies: [],
    catalogPosition: 0,
    // viewedTerms has the studyId and termsDocument of the latest terms that the patient opened and has not signed.
    viewedTerms: [],
    audit: null,
    // An audit below the position of the latest receipt is outdated.
    acknowledgedPosition: 0,
    // clockOffsetMs corrects the time of audit requests. ledgerTimeMs is that of the latest refresh.
    clockOffsetMs: 0,
    ledgerTimeMs: 0,
    isBenchmarkCluster: false,
    // See restore.js. revokedGrantPositions are those of suspended mandates whose revocation a restore lost.
    beforeRestore: null,
    restoreLoss: null,
    revokedGrantPositions: [],
    dismissedRestorePosition: 0,
  };
}

export const canEnroll = ({ identity, keyProblem }) => !identity || keyProblem === 'lost';

/** Replaces everything that record holds about a patient. */
export const setIdentity = (record, identity) => Object.assign(record, createEmptyState(), { config: record.config, identity });

let state = createEmptyState();
let hasFailed = false;
// unsavedChanges have been applied to state since the storage failed.
const unsavedChanges = [];
let lastChange = Promise.resolve();
let handleChange;
let otherTabs;

export const getState = () => state;
export const hasStorageFailed = () => hasFailed;

/** Loads the state. listener is called after every change, also one by another tab. */
export async function openStore(listener) {
  handleChange = listener;
  otherTabs = new BroadcastChannel('state');
  otherTabs.onmessage = () => applyChanges([]);
  await applyChanges([]);
}

/**
 * Calls mutate with the stored state, and resolves once the result is on disk. While the
 * storage fails, the state lives in memory, so that a revocation is still sent. mutate is
 * then called again when the storage recovers, unless canBeFetchedAgain. It must be idempotent.
 */
export async function updateState(mutate, { canBeFetchedAgain = false } = {}) {
  await applyChanges([mutate], canBeFetchedAgain);
  otherTabs.postMessage(null);
}

async function applyChanges(changes, canBeFetchedAgain) {
  const saveChanges = async () => {
    try {
      if (!hasFailed) state = await updateRecord(createEmptyState(), changes);
    } catch {
      hasFailed = true;
      recoverStorage();
    }
    if (!hasFailed) return;
    for (const mutate of changes) mutate(state);
    if (!canBeFetchedAgain) unsavedChanges.push(...changes);
  };
  lastChange = lastChange.then(saveChanges, saveChanges);
  await lastChange;
  handleChange();
}

async function recoverStorage() {
  while (hasFailed) {
    await sleep(RECOVERY_INTERVAL_MS);
    const changes = [...unsavedChanges];
    const stored = await updateRecord(createEmptyState(), changes).catch(() => null);
    if (!stored) continue;
    unsavedChanges.splice(0, changes.length);
    if (unsavedChanges.length === 0) [state, hasFailed] = [stored, false];
  }
  handleChange();
  otherTabs.postMessage(null);
}
