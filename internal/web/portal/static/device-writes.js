// Signs the device links and removals that the ledger lacks.

import { findListedDevice, hasActiveMandate, listDevices } from './devices.js';
import { signDeviceLink } from './payload.js';
import { isKeyConfirmedSince, refreshState } from './refresh.js';
import { isOutboxEmpty, removeDevice, revokeConsent } from './revocations.js';
import { getState, updateState } from './store.js';
import { addOutcome, commitWrite, getValidity, startTaskOnce } from './writes.js';

/** A mandate of an earlier release, or of another client, names a device without a link. */
function listUnlinkedDevices(state) {
  const lacksLink = ({ key, needsLink }) => !findListedDevice(state.audit, key)?.linkPosition && (needsLink || hasActiveMandate(state.audit, key));
  return state.audit && !state.audit.closureTimeMs ? listDevices(state).filter(lacksLink) : [];
}

export function resumeDeviceWrites() {
  const state = getState();
  if (!state.audit || !isKeyConfirmedSince(0) || state.keyProblem || !isOutboxEmpty(state)) return;
  if (!getValidity(state)) {
    revokeRemovedDevices(state);
    return;
  }
  for (const device of listUnlinkedDevices(state)) startTaskOnce(`link ${device.key}`, () => sendLink(state, device));
  // A restore has lost these, and the browser that signed them may never return.
  for (const key of state.removedDeviceKeys.filter((removed) => !findListedDevice(state.audit, removed)?.isRemoved)) {
    startTaskOnce(`remove ${key}`, () => removeDevice(key));
  }
}

/** A ledger below cluster version 4 has no removal. */
function revokeRemovedDevices({ audit, removedDeviceKeys }) {
  for (const { studyId, state, deviceKeys, position } of audit.mandates) {
    if (state === 'ACTIVE' && deviceKeys.some((key) => removedDeviceKeys.includes(key))) startTaskOnce(`revoke ${position}`, () => revokeConsent(studyId));
  }
}

async function sendLink(state, { key, name }) {
  const { clusterId } = state.identity;
  const signed = await signDeviceLink(state.identity, getValidity(state), key);
  const isNeeded = () => getState().identity?.clusterId === clusterId && listUnlinkedDevices(getState()).some((device) => device.key === key);
  const answer = await commitWrite(signed, isNeeded);
  // After any other rejection a grant can still name the device, and the next page load signs the link again.
  if (answer?.rejection?.reason === 'DEVICE_REMOVED') {
    await updateState((stored) => addOutcome(stored, { signed, studyId: null, deviceKey: key, deviceName: name }, 'DEVICE_REMOVED'));
  }
  await refreshState();
}
