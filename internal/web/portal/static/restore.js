// What a restore from a backup lost, from the difference between the stored audit and the restored one.

import { affectsStudy, findMandate, getLatestMandate, hasEvent, listEvents } from './audit.js';
import { addStudyName } from './writes.js';

export const getLatestRestore = (audit) => audit?.revocations.findLast(({ kind }) => kind === 'RESTORE');

/** Reports whether config's cluster replaces the identity's: it was restored from a backup of that cluster, or of one of its predecessors. */
export function isRestoredCluster(state, { clusterId, previousClusterIds }) {
  const knownIds = state.identity ? [state.identity.clusterId, ...state.config?.previousClusterIds ?? []] : [];
  return !knownIds.includes(clusterId) && knownIds.some((id) => previousClusterIds?.includes(id));
}

/** Reports whether the patient revoked a mandate that a restore suspended, before that restore or after it. */
export function isSuspendedMandateRevoked({ audit, revokedGrantPositions }, { position, studyId }) {
  return revokedGrantPositions.includes(position) ||
    audit.revocations.some((event) => event.kind !== 'RESTORE' && event.position > position && affectsStudy(event, studyId));
}

/** Moves state to the restored cluster, in which earlier positions are void. Revocations and their rejections stay. */
export function beginRestore(state, clusterId) {
  const { audit, studies, pendingWrites, outcomes } = state;
  if (audit) state.beforeRestore = { audit, studies, pendingWrites: pendingWrites.filter(({ grant }) => grant) };
  Object.assign(state, {
    identity: { ...state.identity, clusterId },
    pendingWrites: pendingWrites.filter(({ grant }) => !grant).map((write) => addStudyName(state, write)),
    outcomes: outcomes.filter(({ isGrant, result }) => !isGrant && result !== 'SAVED'),
    viewedTerms: [], audit: null, acknowledgedPosition: 0, studies: [], catalogPosition: 0,
  });
}

function countLostContributions(earlierAudit, restoredAudit) {
  const countLost = (mandate) => Math.max(0, mandate.contributionCount - (findMandate(restoredAudit, mandate)?.contributionCount ?? 0));
  return earlierAudit.mandates.reduce((sum, mandate) => sum + countLost(mandate), 0);
}

/** Adds beforeRestore to restoreLoss. state must have the audit of the restored cluster, which any number of restores may precede. */
export function completeRestore(state) {
  if (!state.beforeRestore || !getLatestRestore(state.audit)) return;
  const { audit, studies, pendingWrites } = state.beforeRestore;
  const lostGrants = pendingWrites.filter(({ studyId, grant }) => !state.audit.mandates.some((mandate) =>
    mandate.studyId === studyId && mandate.expiryMs === grant?.expiryMs && !hasEvent(audit, mandate)));
  const lostEvents = [...listEvents(audit).filter((event) => event.kind !== 'RESTORE' && !hasEvent(state.audit, event)).reverse(), ...lostGrants]
    // The restored cluster may give the ID of a lost study to another.
    .map(({ studyId, scope, grant, kind }) => ({ studyId, kind, isGrant: Boolean(scope ?? grant), studies: studies.filter(({ id }) => id === studyId) }));
  const isRevoked = ({ position, studyId }) => {
    const lostEvent = lostEvents.findLast((event) => affectsStudy(event, studyId));
    return lostEvent ? !lostEvent.isGrant : state.revokedGrantPositions.includes(position);
  };
  state.revokedGrantPositions = state.studies.map(({ id }) => getLatestMandate(state.audit, id))
    .filter((mandate) => mandate?.state === 'SUSPENDED' && hasEvent(audit, mandate) && isRevoked(mandate)).map(({ position }) => position);
  state.beforeRestore = null;
  const earlierLoss = state.restoreLoss ?? { events: [], studies: [], contributionCount: 0 };
  state.restoreLoss = {
    ...earlierLoss, events: [...earlierLoss.events, ...lostEvents],
    contributionCount: earlierLoss.contributionCount + countLostContributions(audit, state.audit),
  };
}
