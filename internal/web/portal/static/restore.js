// What a restore from a backup lost, from the difference between the stored audit and the restored one.

import { affectsStudy, countContributions, getLatestMandate, listEvents } from './audit.js';

export const getLatestRestore = (audit) => audit?.revocations.findLast(({ kind }) => kind === 'RESTORE');

/** Moves state to the restored cluster. The restore ended every mandate, and positions from before it are void. */
export function beginRestore(state, clusterId) {
  const { audit, studies, pendingWrites } = state;
  state.identity.clusterId = clusterId;
  if (audit) state.beforeRestore = { audit, studies, pendingWrites: pendingWrites.filter(({ grant }) => grant) };
  Object.assign(state, {
    pendingWrites: pendingWrites.filter(({ grant }) => !grant), viewedTerms: [], outcomes: [], audit: null, acknowledgedPosition: 0,
    studies: [], catalogPosition: 0,
  });
}

/** Replaces beforeRestore with restoreLoss. state must have the audit of the restored cluster. */
export function completeRestore(state) {
  const restore = getLatestRestore(state.audit);
  if (!state.beforeRestore || !restore) return;
  const { audit, studies, pendingWrites } = state.beforeRestore;
  // The restore record has the first position that the backup lacks.
  const lostEvents = [...listEvents(audit).filter(({ position }) => position >= restore.position).reverse(), ...pendingWrites]
    .map(({ studyId, scope, grant, kind }) => ({ studyId, kind, isGrant: Boolean(scope ?? grant) }));
  for (const { id } of state.studies) {
    const mandate = getLatestMandate(state.audit, id);
    const isRevoked = lostEvents.findLast((event) => affectsStudy(event, id))?.isGrant === false;
    if (mandate?.state === 'SUSPENDED' && isRevoked) state.revokedGrantPositions.push(mandate.position);
  }
  state.beforeRestore = null;
  state.restoreLoss = {
    // The restored cluster may give the ID of a lost study to another.
    events: lostEvents, studies: studies.filter(({ id }) => lostEvents.some(({ studyId }) => studyId === id)),
    contributionCount: Math.max(0, countContributions(audit.mandates) - countContributions(state.audit.mandates)),
  };
}
