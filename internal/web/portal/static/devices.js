// The patient's devices. The ledger has their links and removals, and state.devices adds what only this browser knows:
//
//   name, hasChecksum    are those that the patient entered.
//   linkPosition         precedes every mandate that the patient could have signed for the device.
//   needsLink            is set from the patient's decision to link until an audit shows the link.
//
// state.removedDeviceKeys has every removal that the browser has seen, so a restore cannot undo one.

import { getLatestMandate, listActiveMandates } from './audit.js';
import { isRenewable } from './restore.js';

export const findListedDevice = (audit, key) => audit?.devices?.find((device) => device.key === key);
export const hasActiveMandate = (audit, key) => listActiveMandates(audit).some(({ deviceKeys }) => deviceKeys.includes(key));

/** Reports whether the device's removal is saved or pending. */
export const isDeviceRemoved = (state, key) => state.removedDeviceKeys.includes(key) || state.outbox.some(({ deviceKey, answer }) => deviceKey === key && !answer);

export const listDevices = (state) => state.devices.filter(({ key }) => !isDeviceRemoved(state, key));

/** Adopts the devices of state.audit, and the removals of removedKeys. */
export function mergeDevices(state, removedKeys = []) {
  const { devices: listed = [], mandates = [], position = 0 } = state.audit ?? {};
  const namedKeys = mandates.filter((mandate) => ['ACTIVE', 'SUSPENDED'].includes(mandate.state)).flatMap(({ deviceKeys }) => deviceKeys);
  for (const { key, linkPosition } of [...namedKeys.map((named) => ({ key: named, linkPosition: 0 })), ...listed.filter((device) => device.linkPosition)]) {
    if (!state.devices.some((device) => device.key === key)) state.devices.push({ key, name: '', linkPosition });
  }
  for (const device of state.devices) {
    device.linkPosition ??= position;
    device.needsLink &&= !findListedDevice(state.audit, device.key)?.linkPosition;
  }
  state.removedDeviceKeys = [...new Set([...state.removedDeviceKeys, ...removedKeys, ...listed.filter((device) => device.isRemoved).map(({ key }) => key)])];
  state.devices = state.devices.filter(({ key }) => !state.removedDeviceKeys.includes(key));
}

/**
 * Reports whether the ledger has no link of the device, and no mandate that still needs it. The patient may have
 * removed it with the page of an earlier release, or in the part of the log that a restore lost.
 */
export function isDeviceUnconfirmed(state, { key, needsLink }) {
  const { audit } = state;
  const awaitsRenewal = (mandate) => mandate.deviceKeys.includes(key) && mandate === getLatestMandate(audit, mandate.studyId) && isRenewable(state, mandate);
  return !needsLink && !findListedDevice(audit, key)?.linkPosition && !hasActiveMandate(audit, key) && !audit.mandates.some(awaitsRenewal);
}

/** Returns the keys that a grant names by default. It omits a device that the patient left out of mandate, unless they have ended that mandate. */
export function listDefaultKeys(state, mandate) {
  const isContinued = mandate && (mandate.state === 'ACTIVE' || isRenewable(state, mandate));
  const isOmitted = ({ key, linkPosition }) => isContinued && linkPosition < mandate.position && !mandate.deviceKeys.includes(key);
  return listDevices(state).filter((device) => !isOmitted(device) && !isDeviceUnconfirmed(state, device)).map(({ key }) => key);
}
