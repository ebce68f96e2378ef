// Creates and uses recovery codes.
//
// identity.recoveryKeys lists the public keys of the codes that this browser created. The page authorizes
// each one that the audit lacks: a new one, and also one that a restore from a backup lost.
// identity.unconfirmedCode is the latest code, encrypted, until the patient has saved it.
// Every release replaces identity as a whole, so neither outlasts its patient and key generation.

import { generateRecoveryCode, parseRecoveryCode } from './codes.js';
import { encryptText } from './keys.js';
import { Rejection } from './ledger.js';
import { signKeyAuthorization } from './payload.js';
import { requestPersistence } from './persistence.js';
import { fetchPatientKey, refreshConfig, refreshState } from './refresh.js';
import { decodeBase64, encodeBase64 } from './shared/bytes.js';
import { canEnroll, getOwnerId, getState, hasStorageFailed, setIdentity, updateState } from './store.js';
import { commitWrite, getValidity, startTaskOnce } from './writes.js';

let rejectionReason = null;

/** Returns the reason for which the ledger rejected this tab's latest recovery code, or null. */
export const getRecoveryRejection = () => rejectionReason;

/** Two tabs may each have authorized a key. */
export function listValidKeys({ audit, identity }) {
  return [...new Set(audit?.authorizedKeys?.filter((key) => key.keyGeneration === identity.keyGeneration).map((key) => key.publicKey))];
}

export const isAuthorized = (state, publicKey) => listValidKeys(state).includes(publicKey);

const listCreatedKeys = ({ identity }) => identity?.recoveryKeys ?? [];

function addCreatedKeys(state, keys) {
  state.identity.recoveryKeys = [...new Set([...listCreatedKeys(state), ...keys])];
}

/** Returns the keys that release 1f132b5 listed, and that an audit shows to be of this identity. */
function listMigratableKeys(state) {
  const audits = [state.audit, state.beforeRestore?.audit].filter((audit) => audit?.patientKey === encodeBase64(state.identity.publicKey));
  return state.recoveryKeys.filter((key) => !listCreatedKeys(state).includes(key) && audits.some((audit) => isAuthorized({ ...state, audit }, key)));
}

/** Gives a patient without a recovery code one, and authorizes the keys that the audit lacks. */
export function resumeRecoverySetup() {
  const state = getState();
  const { newRecoveryCode } = state;
  const keys = state.identity ? listMigratableKeys(state) : [];
  if (keys.length > 0) startTaskOnce(`migrate keys ${keys}`, () => updateState((stored) => addCreatedKeys(stored, keys)));
  if (newRecoveryCode && !state.identity?.unconfirmedCode) startTaskOnce(`migrate code ${newRecoveryCode.publicKey}`, () => storeCode(newRecoveryCode.code));
  // A replica of an earlier release reports no patientKey, and accepts no authorization.
  if (!state.audit?.patientKey || state.keyProblem || hasStorageFailed()) return;
  if (!newRecoveryCode && listValidKeys(state).length + listCreatedKeys(state).length === 0) startTaskOnce('first code', createRecoveryCode);
  for (const key of listCreatedKeys(state)) {
    if (!isAuthorized(state, key)) startTaskOnce(key, () => authorizeKey(state, key));
  }
}

export async function createRecoveryCode() {
  rejectionReason = null;
  await storeCode(await generateRecoveryCode(getState().identity));
}

/** Makes code the unconfirmed one, unless there is one, or code names another patient or key generation. */
async function storeCode(code) {
  const identity = await parseRecoveryCode(code);
  const unconfirmedCode = { publicKey: encodeBase64(identity.signerKey), encrypted: await encryptText(code) };
  await updateState((state) => {
    if (state.identity?.unconfirmedCode) return;
    if (state.newRecoveryCode?.code === code) state.newRecoveryCode = null;
    if (getOwnerId(state) !== getOwnerId({ identity })) return;
    state.identity.unconfirmedCode = unconfirmedCode;
    addCreatedKeys(state, [unconfirmedCode.publicKey]);
  });
}

async function authorizeKey(signingState, key) {
  const { identity } = signingState;
  const isNeeded = () => listCreatedKeys(getState()).includes(key) && getState().identity.clusterId === identity.clusterId;
  const answer = await commitWrite(await signKeyAuthorization(identity, getValidity(signingState), decodeBase64(key)), isNeeded);
  if (answer?.rejection && getState().identity?.unconfirmedCode?.publicKey === key) {
    rejectionReason = answer.rejection.reason;
    await updateState((state) => {
      Object.assign(state.identity, { unconfirmedCode: null, recoveryKeys: listCreatedKeys(state).filter((other) => other !== key) });
    });
  }
  await refreshState();
}

/** Makes this browser sign with the code's key. It returns null, or the reason of the failure. The ledger does not change. */
export async function recoverWithCode(code) {
  const recovered = await parseRecoveryCode(code);
  if (!recovered) return 'MISTYPED';
  requestPersistence();
  try {
    const identity = { ...recovered, clusterId: (await refreshConfig()).clusterId };
    // Pairing codes name the patient key in every browser.
    identity.publicKey = decodeBase64(await fetchPatientKey(identity));
    await updateState((state) => {
      if (!canEnroll(state)) return;
      // If a restore lost this browser's earlier code, the page still knows what else it lost.
      const { beforeRestore, removedDeviceKeys } = state;
      const isSamePatient = state.identity?.patientId === identity.patientId;
      setIdentity(state, identity);
      if (isSamePatient) Object.assign(state, { beforeRestore, removedDeviceKeys });
    });
  } catch (error) {
    return error instanceof Rejection ? error.reason : 'UNAVAILABLE';
  }
  refreshState();
  return null;
}
