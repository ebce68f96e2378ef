// Why a device does or does not contribute to a study, and the patient's next step.

import { formatTime, translateKey, translateValue } from './language.js';
import { createElement, createUserText } from './shared/dom.js';

const HEALTHY_STATUSES = ['WAITING', 'CONTRIBUTED'];

/** Returns undefined if the ledger has listed no statuses: below cluster version 4, or for a grant that only a receipt shows. */
function getDeviceStatus({ deviceKeys, deviceStatuses, lastContributionTimeMs }, key) {
  const { state, column } = deviceStatuses?.[deviceKeys.indexOf(key)] ?? {};
  // A device of an earlier release contributes without any report.
  const isReady = state === 'READY' || (state && lastContributionTimeMs && deviceStatuses.every((status) => status.state === 'UNSPECIFIED'));
  if (isReady) return lastContributionTimeMs ? 'CONTRIBUTED' : 'WAITING';
  return column ? 'COLUMN_MISSING' : state;
}

export const lacksReadyDevice = (mandate) => mandate.deviceKeys.every((key) => ![undefined, ...HEALTHY_STATUSES].includes(getDeviceStatus(mandate, key)));

/** name, if given, precedes the status. */
export function createDeviceStatus(mandate, key, name) {
  const status = getDeviceStatus(mandate, key);
  if (!status) return null;
  const { column, timeMs } = mandate.deviceStatuses[mandate.deviceKeys.indexOf(key)];
  const parameters = { column: createElement('code', {}, createUserText(column)), time: formatTime(mandate.lastContributionTimeMs) };
  const isHealthy = HEALTHY_STATUSES.includes(status);
  return createElement('p', { class: `device-status ${isHealthy ? 'muted' : 'banner warning'}` },
    createElement('strong', {}, name && [createUserText(name), ': '], translateValue('deviceStatus.', status, parameters)), ' ',
    translateValue('deviceStep.', status),
    !isHealthy && timeMs > 0 && [' ', translateKey('deviceStatusTime', { time: formatTime(timeMs) })]);
}
