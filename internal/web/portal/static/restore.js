// What a restore from a backup lost, from the difference between the stored audit and the restored one.

import { affectsStudy, findMandate, getLatestMandate, hasEvent, listEvents } from './audit.js';
import { addOutcome } from './writes.js';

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

/** The time distinguishes the mandates of a restored cluster, which reuses positions. */
export const getMandateId = ({ position, timeMs }) => `${position}/${timeMs}`;

/** Reports whether the latest mandate of a study has ended without a decision about that study: by a restore, or with the removal of a device. */
export function isRenewable(state, mandate) {
  const events = state.audit.revocations.filter((event) => event.position > mandate.position && affectsStudy(event, mandate.studyId));
  return events.length > 0 && events.every(({ kind }) => kind === 'RESTORE' || kind === 'DEVICE_REMOVAL') && mandate.state !== 'EXPIRED' &&
    !state.revokedGrantPositions.includes(mandate.position) && !state.replacedMandateIds.includes(getMandateId(mandate));
}

/** Moves state to the restored cluster, in which earlier positions may be void. The outbox and its outcomes stay: the successor may have given them. */
export function beginRestore(state, clusterId) {
  const { audit, studies, pendingWrites, outcomes } = state;
  if (audit) state.beforeRestore = { audit, studies, pendingWrites };
  Object.assign(state, {
    identity: { ...state.identity, clusterId },
    outcomes: outcomes.filter(({ isGrant, result, clusterId: outcomeClusterId }) => !isGrant && (result !== 'SAVED' || outcomeClusterId)),
    pendingWrites: [], refusedChoices: [], viewedTerms: [], audit: null, acknowledgedPosition: 0, studies: [], catalogPosition: 0,
  });
}

function countLostContributions(earlierAudit, restoredAudit) {
  const countLost = (mandate) => Math.max(0, mandate.contributionCount - (findMandate(restoredAudit, mandate)?.contributionCount ?? 0));
  return earlierAudit.mandates.reduce((sum, mandate) => sum + countLost(mandate), 0);
}

/** Records which of the mandates in state.audit the patient had revoked or replaced in lostEvents. */
function markEndedMandates(state, earlierAudit, lostEvents) {
  const mandates = state.studies.map(({ id }) => getLatestMandate(state.audit, id)).filter((mandate) => mandate && hasEvent(earlierAudit, mandate));
  const findLostEvent = ({ studyId }) => lostEvents.findLast((event) => event.kind !== 'DEVICE_REMOVAL' && affectsStudy(event, studyId));
  const isRevoked = (mandate) => (findLostEvent(mandate) ? !findLostEvent(mandate).isGrant : state.revokedGrantPositions.includes(mandate.position));
  state.revokedGrantPositions = mandates.filter(isRevoked).map(({ position }) => position);
  state.replacedMandateIds.push(...mandates.filter((mandate) => findLostEvent(mandate)?.isGrant).map(getMandateId));
}

/** Adds beforeRestore to restoreLoss. state must have the audit of the restored cluster, which any number of restores may precede. */
export function completeRestore(state) {
  if (!state.beforeRestore) return;
  const { audit, studies, pendingWrites } = state.beforeRestore;
  state.beforeRestore = null;
  const lostGrants = pendingWrites.filter(({ studyId, grant }) => !state.audit.mandates.some((mandate) =>
    mandate.studyId === studyId && mandate.expiryMs === grant?.expiryMs && !hasEvent(audit, mandate)));
  const missingEvents = listEvents(audit).filter((event) => event.kind !== 'RESTORE' && !hasEvent(state.audit, event)).reverse();
  // A restore with a complete log adds no event.
  const restore = getLatestRestore(state.audit);
  if (!restore || (missingEvents.length === 0 && restore.position === getLatestRestore(audit)?.position)) {
    for (const write of lostGrants) addOutcome(state, write, 'REQUEST_EXPIRED');
    return;
  }
  // The restored cluster may give the ID of a lost study to another.
  const lostEvents = [...missingEvents, ...lostGrants].map(({ studyId, scope, grant, kind, nonce }) =>
    ({ studyId, kind, nonce, isGrant: Boolean(scope ?? grant), studies: studies.filter(({ id }) => id === studyId) }));
  markEndedMandates(state, audit, lostEvents);
  const isSentAgain = ({ kind, nonce }) => kind === 'DEVICE_REMOVAL' || state.outbox.some((entry) => entry.nonce === nonce && entry.answer?.position !== 0);
  const earlierLoss = state.restoreLoss ?? { events: [], studies: [], contributionCount: 0 };
  state.restoreLoss = {
    ...earlierLoss, events: [...earlierLoss.events, ...lostEvents.filter((event) => !isSentAgain(event))],
    contributionCount: earlierLoss.contributionCount + countLostContributions(audit, state.audit),
  };
}
