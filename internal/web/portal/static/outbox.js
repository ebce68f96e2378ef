// The outbox: this browser's revocations and device removals. An entry is never replaced or deleted. It only gets an answer.
//
//   nonce, patientId                  identify the entry, in hexadecimal.
//   studyId, studyName, studyTitle    are those of a revocation. studyId is valid only in the cluster clusterId.
//   deviceKey, deviceName             are those of a removal.
//   signed                            names the exchange, so every successor accepts it.
//   signedById                        is the same revocation in format 1, for a ledger below cluster version 4.
//   removesKey                        makes the page delete the patient's key and data after the receipt.
//   answer                            has the clusterId that answered, and the receipt's position, or 0 after a rejection.

import { ALL_STUDIES, parseHeader } from './payload.js';

export const findEntry = (state, { nonce }) => state.outbox.find((entry) => entry.nonce === nonce);
export const isOwnEntry = (state, { patientId }) => patientId === state.identity?.patientId;

export function isAnswered(state, entry) {
  const stored = findEntry(state, entry);
  return stored ? Boolean(stored.answer) : state.settledNonces.includes(entry.nonce);
}

/** Reports whether the entry has no answer, or only the receipt of a cluster that a restore has replaced. */
export function needsSending(state, entry) {
  const answer = findEntry(state, entry)?.answer;
  return !isAnswered(state, entry) || (answer?.position > 0 && answer.clusterId !== state.identity?.clusterId);
}

/** Returns the entry with the ID of its study in the current cluster. That is null for a removal, and for a study that the page does not know. */
export function resolveStudy(state, entry) {
  if (entry.studyId === ALL_STUDIES || entry.clusterId === state.identity.clusterId) return entry;
  return { ...entry, studyId: state.studies.find(({ name }) => name && name === entry.studyName)?.id ?? null };
}

/** Returns the entry of a revocation in format 1, given as the earlier releases stored it. A study of release 116244a has only a title. */
export function createEntry(state, { studyId, studyName, studyTitle, signed, removesKey, removesOwnKey }) {
  const header = parseHeader(signed);
  const studies = header.clusterId === state.identity?.clusterId ? state.studies : state.beforeRestore?.studies;
  const study = studies?.find(({ id }) => id === studyId);
  return {
    ...header, studyId, studyName: studyId === ALL_STUDIES ? '' : studyName ?? study?.name, studyTitle: studyTitle ?? study?.title,
    signedById: signed, removesKey: Boolean(removesOwnKey ?? removesKey),
  };
}

/** Moves the revocations that an earlier release stored among the pending grants. */
export function migrateRevocations(record) {
  const entries = record.pendingWrites.filter(({ grant }) => !grant).map((write) => createEntry(record, write));
  record.outbox = [...record.outbox, ...entries.filter((entry) => !findEntry(record, entry))];
  record.pendingWrites = record.pendingWrites.filter(({ grant }) => grant);
}
