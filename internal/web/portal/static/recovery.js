// Creates and uses recovery codes.
//
// recoveryKeys lists the public keys of the codes that this browser created. The page authorizes
// each one that the audit lacks: a new one, and also one that a restore from a backup lost.

import { generateRecoveryCode, parseRecoveryCode } from './codes.js';
import { Rejection } from './ledger.js';
import { commitWrite } from './patient.js';
import { signKeyAuthorization } from './payload.js';
import { requestPersistence } from './persistence.js';
import { fetchAudit, refreshConfig, refreshState } from './refresh.js';
import { decodeBase64, encodeBase64 } from './shared/bytes.js';
import { canEnroll, getState, hasStorageFailed, setIdentity, updateState } from './store.js';

// startedTasks keeps this tab from repeating a task whose write the ledger has rejected.
const startedTasks = new Set();
let rejectionReason = null;

/** Returns the reason for which the ledger rejected this tab's latest recovery code, or null. */
export const getRecoveryRejection = () => rejectionReason;

export const listValidKeys = ({ audit, identity }) => audit?.authorizedKeys?.filter((key) => key.keyGeneration === identity.keyGeneration) ?? [];
export const isAuthorized = (state, publicKey) => listValidKeys(state).some((key) => key.publicKey === publicKey);

/** Gives a patient without a recovery code one, and authorizes the keys that the audit lacks. */
export function resumeRecoverySetup() {
  const state = getState();
  // A replica of an earlier release reports no patientKey, and accepts no authorization.
  if (!state.audit?.patientKey || state.keyProblem || hasStorageFailed()) return;
  const startTask = (name, run) => {
    const id = [state.identity.clusterId, state.audit.patientKey, name].join();
    if (startedTasks.has(id)) return;
    startedTasks.add(id);
    run();
  };
  if (listValidKeys(state).length + state.recoveryKeys.length === 0) startTask('first code', createRecoveryCode);
  for (const key of state.recoveryKeys) {
    if (!isAuthorized(state, key)) startTask(key, () => authorizeKey(state.identity, key));
  }
}

export async function createRecoveryCode() {
  const code = await generateRecoveryCode(getState().identity);
  const { patientId, signerKey } = await parseRecoveryCode(code);
  const publicKey = encodeBase64(signerKey);
  rejectionReason = null;
  await updateState((state) => {
    if (state.newRecoveryCode || state.identity?.patientId !== patientId) return;
    state.newRecoveryCode = { code, publicKey };
    state.recoveryKeys.push(publicKey);
  });
}

async function authorizeKey(identity, key) {
  const isNeeded = () => getState().recoveryKeys.includes(key) && getState().identity?.clusterId === identity.clusterId;
  const answer = await commitWrite(await signKeyAuthorization(identity, decodeBase64(key)), isNeeded);
  if (answer?.rejection && getState().newRecoveryCode?.publicKey === key) {
    rejectionReason = answer.rejection.reason;
    await updateState((state) => {
      Object.assign(state, { newRecoveryCode: null, recoveryKeys: state.recoveryKeys.filter((other) => other !== key) });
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
    identity.publicKey = decodeBase64((await fetchAudit(identity)).patientKey);
    await updateState((state) => canEnroll(state) && setIdentity(state, identity));
  } catch (error) {
    return error instanceof Rejection ? error.reason : 'UNAVAILABLE';
  }
  refreshState();
  return null;
}
