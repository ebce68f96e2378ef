// The dialog in which a patient reads a study's terms and signs them.

import { getLatestMandate, getPreviousPosition } from './audit.js';
import { getLedgerTimeMs } from './clock.js';
import { createField } from './controls.js';
import { openDialog, showStatus } from './dialog.js';
import { formatDate, translateKey } from './language.js';
import { grantConsent } from './patient.js';
import { MAX_DEVICE_COUNT } from './payload.js';
import { createElement, createUserText } from './shared/dom.js';
import { getState } from './store.js';
import { getScope, getStudyTerms } from './terms.js';
import { getDeviceName, openDeviceLink } from './view-devices.js';
import { createBenchmarkBanner } from './view-status.js';
import { createTermsList, getStudyTitle } from './view-terms.js';

const DURATIONS_IN_DAYS = [30, 180, 365];
const DEFAULT_DURATION_IN_DAYS = 365;
const DAY_MS = 86_400_000;

/** The default is the expiry of the earlier mandate, so that signing new terms does not extend consent. */
function createExpiryField(mandate) {
  const nowMs = getLedgerTimeMs();
  const hasEarlierExpiry = mandate?.expiryMs > nowMs;
  const createOption = (key, expiryMs, selected) => createElement('option', { value: expiryMs, selected }, translateKey(key, { date: formatDate(expiryMs) }));
  return createField('expiry', createElement('select', { name: 'expiryMs' },
    hasEarlierExpiry && createOption('duration.unchanged', mandate.expiryMs, true),
    DURATIONS_IN_DAYS.map((dayCount) => createOption(`duration.${dayCount}`, nowMs + dayCount * DAY_MS, !hasEarlierExpiry && dayCount === DEFAULT_DURATION_IN_DAYS))));
}

/** A device is unchecked only if the patient left it out of the active mandate, although it was linked by then. */
function createDeviceField(state, mandate) {
  const createCheckbox = ({ key, linkPosition }) => {
    const isOmitted = mandate?.state === 'ACTIVE' && linkPosition < mandate.position && !mandate.deviceKeys.includes(key);
    return createElement('label', {},
      createElement('input', { type: 'checkbox', name: 'device', value: key, checked: !isOmitted }), createUserText(getDeviceName(state, key)));
  };
  return createElement('fieldset', { class: 'stack' },
    createElement('legend', {}, translateKey('allowedDevices')), state.devices.map(createCheckbox));
}

/** The grant has the terms and the previous position as of this call, whatever a later refresh brings. */
export function openGrant(studyId) {
  const state = getState();
  const { studies, audit, devices } = state;
  const study = studies.find(({ id }) => id === studyId);
  const title = createUserText(getStudyTitle(study, studies));
  const terms = getStudyTerms(study);
  if (!terms || getLedgerTimeMs() === 0) {
    openDialog({ title, content: createElement('p', {}, translateKey(terms ? 'outdated' : 'unreadableTerms')) });
    return;
  }
  const content = [createBenchmarkBanner(state), createTermsList(terms, { privacy: translateKey('privacyNotice'), owner: study.owner })];
  if (devices.length === 0) {
    content.push(createElement('p', { class: 'banner warning' }, translateKey('needsDevice')));
    openDialog({ title, content, submitKey: 'linkDevice', handleSubmit: async () => null, handleSuccess: openDeviceLink });
    return;
  }
  const mandate = getLatestMandate(audit, studyId);
  content.push(createExpiryField(mandate), createDeviceField(state, mandate),
    createElement('p', { class: 'banner' }, createElement('strong', {}, translateKey('revokeAnyTime')), ' ', translateKey('notErased')));
  const grant = { studyId, previousPosition: getPreviousPosition(audit, studyId), termsDocument: study.termsDocument, scope: getScope(terms) };
  const handleSubmit = async (form) => {
    const deviceKeys = form.getAll('device');
    if (deviceKeys.length === 0 || deviceKeys.length > MAX_DEVICE_COUNT) return translateKey('selectDevice', { count: MAX_DEVICE_COUNT });
    return grantConsent({ ...grant, expiryMs: Number(form.get('expiryMs')), deviceKeys });
  };
  openDialog({ title, content, submitKey: 'sign', handleSubmit, handleSuccess: showStatus });
}
