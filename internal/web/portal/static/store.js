// The page's state: one IndexedDB record, which all tabs share.

const FORMAT_VERSION = 1;
const STORE_NAME = 'state';

export function createEmptyState() {
  return {
    config: null,
    // enrollment holds a key that the ledger may not know yet, and the code that is being redeemed.
    enrollment: null,
    identity: null,
    // keyProblem is 'replaced' after a key rotation, or 'unknown' if the ledger refuses the key.
    keyProblem: null,
    devices: [],
    // pendingWrites are signed and unacknowledged. outcomes are their results, until dismissed.
    pendingWrites: [],
    outcomes: [],
    studies: [],
    audit: null,
    // An audit below the position of the latest receipt is outdated.
    acknowledgedPosition: 0,
    clockOffsetMs: 0,
  };
}

let database;
let state = createEmptyState();
let storageError = null;
let handleChange;
const otherTabs = new BroadcastChannel('state');

export const getState = () => state;
export const hasStorageFailed = () => storageError !== null;

/** Loads the state. listener is called after every change, also one by another tab. */
export async function openStore(listener) {
  handleChange = listener;
  try {
    database = await new Promise((resolve, reject) => {
      const request = indexedDB.open('fedfence', FORMAT_VERSION);
      request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
      request.onsuccess = () => resolve(request.result);
      request.onerror = () => reject(request.error);
    });
  } catch (error) {
    storageError = error;
  }
  otherTabs.onmessage = () => applyChange(() => {});
  await applyChange(() => {});
}

/**
 * Calls mutate with the stored state, and resolves once the result is on disk.
 * After a storage failure the state lives in memory, so that a revocation is still sent.
 */
export async function updateState(mutate) {
  await applyChange(mutate);
  otherTabs.postMessage(null);
}

async function applyChange(mutate) {
  try {
    if (!storageError) state = await runTransaction(mutate);
  } catch (error) {
    storageError = error;
  }
  if (storageError) mutate(state);
  handleChange();
}

function runTransaction(mutate) {
  return new Promise((resolve, reject) => {
    const transaction = database.transaction(STORE_NAME, 'readwrite', { durability: 'strict' });
    const request = transaction.objectStore(STORE_NAME).get(0);
    let stored;
    request.onsuccess = () => {
      stored = request.result ?? createEmptyState();
      mutate(stored);
      transaction.objectStore(STORE_NAME).put(stored, 0);
    };
    transaction.oncomplete = () => resolve(stored);
    transaction.onabort = () => reject(transaction.error ?? new Error('IndexedDB transaction was aborted'));
  });
}
