// One IndexedDB record. It holds the only copy of the patient's key, so a record
// that cannot be read is never replaced.

const FORMAT_VERSION = 1;
const STORE_NAME = 'state';
const RECORD_KEY = 0;
// Safari can leave a request without any event, which would block a revocation.
const TIMEOUT_MS = 5_000;

/**
 * Passes the record to each function of changes, and resolves to it once it is on
 * disk. loadRecord receives the stored value, or undefined, and returns the record.
 */
export function updateRecord(loadRecord, changes) {
  return accessRecord(changes.length > 0 ? 'readwrite' : 'readonly', (store, stored) => {
    const record = loadRecord(stored);
    for (const mutate of changes) mutate(record);
    if (changes.length > 0) store[stored ? 'put' : 'add'](record, RECORD_KEY);
    return record;
  });
}

/** Deletes the record if it satisfies isMatch. Unlike an update, that works while the quota is exceeded. */
export const deleteRecord = (isMatch) => accessRecord('readwrite', (store, stored) => stored && isMatch(stored) && store.delete(RECORD_KEY));

/** Resolves to the result of access(store, stored), once its transaction is complete. */
function accessRecord(mode, access) {
  // A browser may close a connection at any time, so each transaction has its own, and is tried twice.
  const makeAttempt = () => new Promise((resolve, reject) => {
    let isExpired = false;
    setTimeout(() => {
      isExpired = true;
      reject(new Error(`IndexedDB did not answer within ${TIMEOUT_MS} ms`));
    }, TIMEOUT_MS);
    openDatabase().then(async (database) => {
      try {
        if (!isExpired) resolve(await runTransaction(database, mode, access));
      } finally {
        database.close();
      }
    }).catch(reject);
  });
  return makeAttempt().catch(makeAttempt);
}

function openDatabase() {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open('fedfence', FORMAT_VERSION);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

function runTransaction(database, mode, access) {
  return new Promise((resolve, reject) => {
    let result;
    const transaction = database.transaction(STORE_NAME, mode, { durability: 'strict' });
    const store = transaction.objectStore(STORE_NAME);
    const countRequest = store.count(RECORD_KEY);
    const getRequest = store.get(RECORD_KEY);
    getRequest.onsuccess = () => {
      const stored = getRequest.result;
      // WebKit returns null for a record whose key it cannot unwrap, as on a locked phone.
      if (!stored && countRequest.result > 0) {
        transaction.abort();
        return;
      }
      result = access(store, stored);
    };
    transaction.oncomplete = () => resolve(result);
    transaction.onabort = () => reject(transaction.error ?? new Error('IndexedDB transaction was aborted'));
  });
}

/** Returns the result of access, or null if localStorage fails. It only supplements the record. */
export function accessLocalStorage(access) {
  try {
    return access();
  } catch {
    return null;
  }
}
