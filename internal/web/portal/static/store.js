// The page's state: one IndexedDB record, which all tabs share. A tab of an earlier
// release may read and write it too, so properties are only ever added.

import { accessLocalStorage, deleteRecord, updateRecord } from './database.js';
import { migrateRevocations } from './outbox.js';
import { sleep } from './shared/dom.js';

const RECOVERY_INTERVAL_MS = 1_000;
// A tab of an earlier release leaves the properties that it does not know when it removes or replaces the identity.
// So each group has a property with its owner, which only the releases that know the group write.
const PROPERTIES_BY_OWNER_PROPERTY = {
  ownerId: ['catalogPosition', 'viewedTerms', 'beforeRestore', 'restoreLoss', 'revokedGrantPositions', 'dismissedRestorePosition'],
  outboxOwnerId: ['outbox', 'removedDeviceKeys', 'refusedChoices', 'replacedMandateIds', 'declinedMandateIds', 'externallyRevokedIds'],
};

export function createEmptyState() {
  return {
    config: null,
    // enrollment holds a key that the ledger may not know yet, and the code that is being redeemed.
    enrollment: null,
    // identity.signerKey is set if privateKey is that of a recovery code. publicKey is always the patient key.
    // See recovery.js for identity.recoveryKeys and identity.unconfirmedCode.
    identity: null,
    // keyProblem is 'replaced' after a key rotation, 'lost' if a restored ledger lacks the key, or 'unknown' if the ledger refuses it.
    keyProblem: null,
    // Release 1f132b5 writes these two, and recovery.js moves them into identity.
    recoveryKeys: [],
    newRecoveryCode: null,
    // See devices.js and outbox.js.
    devices: [],
    removedDeviceKeys: [],
    outbox: [],
    // pendingWrites are the signed grants without an answer. outcomes are the results of all writes, until dismissed. See also refused-revocations.js.
    pendingWrites: [],
    outcomes: [],
    // refusedChoices has the expiry and the devices of each study's latest grant, if that was refused.
    refusedChoices: [],
    // settledNonces are those of the latest answered revocations that belong to no key in this record.
    settledNonces: [],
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
    // replacedMandateIds are those of suspended mandates whose successor a restore lost. The patient chose not to renew declinedMandateIds.
    replacedMandateIds: [],
    declinedMandateIds: [],
    dismissedRestorePosition: 0,
    // externallyRevokedIds are those of the mandates that the page showed as active until another browser or a device revoked them.
    externallyRevokedIds: [],
  };
}

export const canEnroll = ({ identity, keyProblem }) => !identity || keyProblem === 'lost';

/** Replaces everything that record holds about a patient. */
export function setIdentity(record, identity) {
  Object.assign(record, createEmptyState(), { config: record.config, settledNonces: record.settledNonces, identity });
}

/** Identifies the key generation, or the unregistered key, that record belongs to. It is empty without a key. */
export function getOwnerId({ identity, enrollment }) {
  return identity ? `${identity.patientId}/${identity.keyGeneration}` : enrollment?.key.publicKey.join() ?? '';
}

function storeOwnerId(record) {
  for (const name of Object.keys(PROPERTIES_BY_OWNER_PROPERTY)) record[name] = getOwnerId(record);
}

let state = createEmptyState();
let hasFailed = false;
// unsavedChanges have been applied to state since the storage failed.
let unsavedChanges = [];
let lastChange = Promise.resolve();
let handleChange;
let otherTabs;
// storageId is in localStorage until the patient clears the site's data.
let storageId;
// storedOwnerId is that of the record on disk. isRemovalPending is set while only memory lacks its key.
let storedOwnerId = '';
let isRemovalPending = false;

export const getState = () => state;
export const hasStorageFailed = () => hasFailed;
export const isKeyRemovalPending = () => isRemovalPending;

const readStorageId = () => accessLocalStorage(() => localStorage.getItem('storageId'));

/** Loads the state. listener is called after every change, also one by another tab. */
export async function openStore(listener) {
  handleChange = listener;
  otherTabs = new BroadcastChannel('state');
  otherTabs.onmessage = ({ data }) => {
    if (data?.removedOwnerId) lastChange = lastChange.finally(() => dropRemovedKey(data.removedOwnerId));
    applyChanges([]);
  };
  await applyChanges([]);
}

/**
 * Calls mutate with the stored state, and resolves once the result is on disk. While the storage
 * fails, the state lives in memory, and mutate is called again when the storage recovers, unless
 * a later change has the same cacheKey. It must be idempotent.
 *
 * Unless isForAnyOwner, mutate is never called with a record of another owner than the current one.
 */
export async function updateState(mutate, { cacheKey, isForAnyOwner = false } = {}) {
  const ownerId = getOwnerId(state);
  let removedOwnerId = '';
  const applyTo = (record) => {
    const previousOwnerId = getOwnerId(record);
    if (isForAnyOwner || previousOwnerId === ownerId) mutate(record);
    storeOwnerId(record);
    if (record.ownerId !== previousOwnerId) removedOwnerId = previousOwnerId;
  };
  await applyChanges([{ applyTo, cacheKey }]);
  otherTabs.postMessage({ removedOwnerId });
}

/**
 * Drops from memory a key that another tab has removed or replaced, and the unsaved changes, which could add it again.
 * It is not itself an unsaved change, which would also remove the key of the owner's next login.
 */
function dropRemovedKey(ownerId) {
  if (getOwnerId(state) !== ownerId) return;
  setIdentity(state, null);
  storeOwnerId(state);
  [unsavedChanges, storedOwnerId] = [[], ''];
}

/** A tab of an earlier release, or the browser, removes a key without naming it in a broadcast. */
async function checkStoredOwner() {
  const ownerId = storedOwnerId;
  const record = await updateRecord(loadRecord, []).catch(() => null);
  if (!record || !ownerId || getOwnerId(record) === ownerId) return;
  dropRemovedKey(ownerId);
  handleChange();
}

function loadRecord(stored) {
  const record = { ...createEmptyState(), ...stored ?? { recordId: crypto.randomUUID() } };
  const ownerId = getOwnerId(record);
  // A browser replaces a corrupt database with an empty one. Memory then has the only copy of the key.
  const isLost = !ownerId && getOwnerId(state) && record.recordId !== state.recordId && readStorageId() === storageId;
  if (isLost) return { ...state };
  for (const [ownerProperty, names] of Object.entries(PROPERTIES_BY_OWNER_PROPERTY)) {
    if ((record[ownerProperty] ?? ownerId) !== ownerId) names.forEach((name) => { record[name] = createEmptyState()[name]; });
  }
  migrateRevocations(record);
  return record;
}

async function storeChanges(changes) {
  const record = await updateRecord(loadRecord, changes.map(({ applyTo }) => applyTo));
  if (!readStorageId()) accessLocalStorage(() => localStorage.setItem('storageId', crypto.randomUUID()));
  [storageId, storedOwnerId, isRemovalPending] = [readStorageId(), getOwnerId(record), false];
  return record;
}

async function deleteRemovedKey() {
  // Without storageId, no other tab takes the record for lost and stores it again.
  accessLocalStorage(() => localStorage.removeItem('storageId'));
  try {
    await deleteRecord((stored) => getOwnerId(stored) === storedOwnerId);
    [storedOwnerId, isRemovalPending] = ['', false];
  } catch {
    // The page says so, and recoverStorage tries again.
  }
}

async function applyChanges(changes) {
  const saveChanges = async () => {
    try {
      if (!hasFailed) state = await storeChanges(changes);
    } catch {
      hasFailed = true;
      recoverStorage();
    }
    if (!hasFailed) return;
    for (const change of changes) {
      change.applyTo(state);
      unsavedChanges = [...unsavedChanges.filter(({ cacheKey }) => !cacheKey || cacheKey !== change.cacheKey), change];
    }
    if (isRemovalPending || !storedOwnerId || getOwnerId(state)) return;
    isRemovalPending = true;
    await deleteRemovedKey();
  };
  lastChange = lastChange.then(saveChanges, saveChanges);
  await lastChange;
  handleChange();
}

/** The storage has recovered only once it has every change, because reads succeed while the quota is exceeded. */
async function recoverStorage() {
  while (hasFailed) {
    await sleep(RECOVERY_INTERVAL_MS);
    const changes = unsavedChanges;
    const stored = await storeChanges(changes).catch(() => null);
    if (isRemovalPending) await deleteRemovedKey().then(handleChange);
    if (!stored) {
      await checkStoredOwner();
      continue;
    }
    unsavedChanges = unsavedChanges.filter((change) => !changes.includes(change));
    if (unsavedChanges.length === 0) [state, hasFailed] = [stored, false];
  }
  handleChange();
  otherTabs.postMessage(null);
}
