// What all signed writes share: sending one, and recording it and its outcome in the state.

import { affectsStudy, applyReceipt } from './audit.js';
import { getLedgerTimeMs } from './clock.js';
import { callLedger, retryUntilAnswered } from './ledger.js';
import { parseHeader } from './payload.js';
import { encodeBase64 } from './shared/bytes.js';
import { getOwnerId, getState } from './store.js';

const VALIDITY_CLUSTER_VERSION = 4;
const HOUR_MS = 3_600_000;
// A grant may wait offline.
const LIFETIME_IN_HOURS = 24;

const startedTaskIds = new Set();

/** Calls run once per tab, cluster and key generation, so that a rejected write is not repeated. */
export function startTaskOnce(name, run) {
  const id = [getState().identity?.clusterId, getOwnerId(getState()), name].join();
  if (startedTaskIds.has(id)) return;
  startedTaskIds.add(id);
  run();
}

/** Returns the validity of a write that state's identity signs now, or null below cluster version 4. */
export function getValidity({ audit, identity, clockOffsetMs }) {
  if (!(audit?.clusterVersion >= VALIDITY_CLUSTER_VERSION)) return null;
  const isSigner = ({ publicKey, keyGeneration }) => keyGeneration === identity.keyGeneration && publicKey === encodeBase64(identity.signerKey);
  const keyPosition = identity.signerKey ? audit.authorizedKeys.find(isSigner).position : audit.keyPosition;
  // Offline, the stored ledger time may be months old.
  const timeMs = Math.max(getLedgerTimeMs(), Date.now() + clockOffsetMs);
  return { keyPosition, clusterVersion: audit.clusterVersion, expiryMs: (Math.floor(timeMs / HOUR_MS) + LIFETIME_IN_HOURS) * HOUR_MS };
}

export const isPending = (state, write) => state.pendingWrites.some((other) => other.signed.payload === write.signed.payload);

/** Removes the outcomes that a new write makes obsolete. */
export function clearOutcomes(state, write) {
  state.outcomes = state.outcomes.filter((outcome) =>
    outcome.result !== 'SAVED' && (outcome.deviceKey ? outcome.deviceKey !== write.deviceKey : !affectsStudy(write, outcome.studyId)));
}

/** result is 'SAVED' or the reason of a rejection. */
export function addOutcome(state, { nonce, signed, studyId, studyName, studyTitle, deviceKey, deviceName, grant }, result) {
  const id = nonce ?? parseHeader(signed).nonce;
  const outcome = { id, clusterId: state.identity?.clusterId, studyId, studyName, studyTitle, deviceKey, deviceName, isGrant: Boolean(grant), result };
  state.outcomes = [...state.outcomes.filter((other) => other.id !== id), outcome];
  if (!grant) return;
  const { previousPosition, expiryMs, deviceKeys } = grant;
  state.refusedChoices = state.refusedChoices.filter((choices) => choices.studyId !== studyId);
  if (result !== 'SAVED') state.refusedChoices.push({ studyId, previousPosition, expiryMs, deviceKeys });
}

export function recordReceipt(state, write, receipt) {
  state.acknowledgedPosition = Math.max(state.acknowledgedPosition, Number(receipt.position));
  if (state.audit) applyReceipt(state.audit, write, receipt);
}

/** Sends a signed write while isNeeded returns true. It returns what retryUntilAnswered does, with the receipt as the response. */
export function commitWrite(signed, isNeeded) {
  return retryUntilAnswered(isNeeded, async (fixedTimeoutMs) => {
    const { receipt } = await callLedger('PatientService/Write', { write: signed }, fixedTimeoutMs);
    if (!receipt?.position) throw new Error('response to Write has no receipt position');
    return receipt;
  });
}
