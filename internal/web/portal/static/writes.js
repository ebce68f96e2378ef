// What all signed writes share: sending one, and recording it and its outcome in the state.

import { affectsStudy, applyReceipt } from './audit.js';
import { callLedger, retryUntilAnswered } from './ledger.js';
import { parseHeader } from './payload.js';

export const isPending = (state, write) => state.pendingWrites.some((other) => other.signed.payload === write.signed.payload);

export const isForCurrentCluster = (state, write) => parseHeader(write.signed).clusterId === state.identity?.clusterId;

/** A restored cluster may give a study another ID, so a revocation also has the name. A study that release 116244a stored has only a title. */
export function addStudyName(state, write) {
  const studies = isForCurrentCluster(state, write) ? state.studies : state.beforeRestore?.studies;
  const study = studies?.find(({ id }) => id === write.studyId);
  return { ...write, studyName: write.studyName ?? study?.name, studyTitle: write.studyTitle ?? study?.title };
}

export function addPendingWrite(state, write) {
  state.outcomes = state.outcomes.filter((outcome) => outcome.result !== 'SAVED' && !affectsStudy(write, outcome.studyId));
  state.pendingWrites.push(write);
}

/** result is 'SAVED' or the reason of a rejection. */
export function addOutcome(state, write, result) {
  const id = parseHeader(write.signed).nonce;
  state.outcomes = [...state.outcomes.filter((other) => other.id !== id), { id, studyId: write.studyId, isGrant: Boolean(write.grant), result }];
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
