// The dialog in which a patient reads a study's terms and signs them.

import { getLatestMandate, getPreviousPosition } from './audit.js';
import { getLedgerTimeMs } from './clock.js';
import { createField } from './controls.js';
import { getOpenDialog, openDialog, showStatus } from './dialog.js';
import { formatDate, translateKey } from './language.js';
import { grantConsent } from './patient.js';
import { MAX_DEVICE_COUNT } from './payload.js';
import { refreshState } from './refresh.js';
import { createElement, createUserText, sleep } from './shared/dom.js';
import { getState, updateState } from './store.js';
import { decodeTerms, getScope, getStudyTerms } from './terms.js';
import { getDeviceName, isDeviceUnused, openDeviceLink } from './view-devices.js';
import { createRestoredBudgetNotice, describeOwnerTotal, isBudgetSpent } from './view-privacy.js';
import { createBenchmarkBanner } from './view-status.js';
import { createDifferenceList, createTermsList, getStudyTitle } from './view-terms.js';

const DURATIONS_IN_DAYS = [30, 180, 365];
const DEFAULT_DURATION_IN_DAYS = 365;
const DAY_MS = 86_400_000;
const MAX_VIEWED_TERMS_COUNT = 20;
// Without an answer by then, the grant is signed with the stored audit and stays pending.
const REFRESH_TIMEOUT_MS = 3_000;

/** The default is the expiry of the earlier mandate, so that signing new terms does not extend consent. */
function createExpiryField(mandate) {
  const nowMs = getLedgerTimeMs();
  const hasEarlierExpiry = mandate?.expiryMs > nowMs;
  const createOption = (key, expiryMs, selected) => createElement('option', { value: expiryMs, selected }, translateKey(key, { date: formatDate(expiryMs) }));
  return createField('expiry', createElement('select', { name: 'expiryMs' },
    hasEarlierExpiry && createOption('duration.unchanged', mandate.expiryMs, true),
    DURATIONS_IN_DAYS.map((dayCount) => createOption(`duration.${dayCount}`, nowMs + dayCount * DAY_MS, !hasEarlierExpiry && dayCount === DEFAULT_DURATION_IN_DAYS))));
}

/** A device is unchecked if it is unused, or if the patient left it out of the active mandate although it was linked by then. */
function createDeviceField(state, mandate) {
  const createCheckbox = (device) => {
    const { key, linkPosition } = device;
    const isOmitted = mandate?.state === 'ACTIVE' && linkPosition < mandate.position && !mandate.deviceKeys.includes(key);
    return createElement('label', {},
      createElement('input', { type: 'checkbox', name: 'device', value: key, checked: !isOmitted && !isDeviceUnused(state, device) }),
      createUserText(getDeviceName(state, key)));
  };
  return createElement('fieldset', { class: 'stack' },
    createElement('legend', {}, translateKey('allowedDevices')), state.devices.map(createCheckbox),
    listUnusedKeys(state).length > 0 && createElement('p', { class: 'muted' }, translateKey('unusedDeviceNotice')));
}

const listUnusedKeys = (state) => state.devices.filter((device) => state.audit && isDeviceUnused(state, device)).map(({ key }) => key);

/** Shows the differences from the terms that the patient last signed, and from other ones that they have opened since. */
function createChanges({ viewedTerms }, study, mandate) {
  const viewed = viewedTerms.findLast(({ studyId, termsDocument }) =>
    studyId === study.id && termsDocument !== study.termsDocument && termsDocument !== mandate?.termsDocument);
  return Object.entries({ changedSinceSigning: mandate?.termsDocument, changedSinceViewing: viewed?.termsDocument }).map(([key, earlier]) =>
    earlier && earlier !== study.termsDocument && decodeTerms(earlier) && createElement('div', { class: 'banner warning' },
      createElement('strong', {}, translateKey(key)), createDifferenceList(decodeTerms(earlier), getStudyTerms(study))));
}

function recordViewedTerms({ id: studyId, termsDocument }) {
  return updateState((state) => {
    const others = state.viewedTerms.filter((viewed) => viewed.studyId !== studyId || viewed.termsDocument !== termsDocument);
    state.viewedTerms = [...others, { studyId, termsDocument }].slice(-MAX_VIEWED_TERMS_COUNT);
  }, { cacheKey: `terms/${termsDocument}` });
}

function createTermsContent(state, study, mandate) {
  const isSpent = isBudgetSpent(state.audit, study);
  return [
    createBenchmarkBanner(state),
    isSpent && createElement('p', { class: 'banner warning' }, translateKey('budgetSpentNotice')),
    !isSpent && getStudyTerms(study).charge > 0n && createRestoredBudgetNotice(state.audit, 'banner warning'),
    createChanges(state, study, mandate),
    createTermsList(getStudyTerms(study), {
      ...isSpent && { compensation: translateKey('noFurtherPayment') },
      privacy: translateKey('privacyNotice'), owner: study.owner, ownerTotal: describeOwnerTotal(state, study),
    }),
  ];
}

/** The grant has the terms, the cluster and the previous position as of this call, whatever a later refresh brings. */
export function openGrant(studyId) {
  const state = getState();
  const { studies, audit, devices, identity } = state;
  const study = studies.find(({ id }) => id === studyId);
  const title = createUserText(getStudyTitle(study, studies));
  const terms = getStudyTerms(study);
  if (!terms || getLedgerTimeMs() === 0) {
    openDialog({ title, content: createElement('p', {}, translateKey(terms ? 'outdated' : 'unreadableTerms')) });
    return;
  }
  const mandate = getLatestMandate(audit, studyId);
  const content = createTermsContent(state, study, mandate);
  recordViewedTerms(study);
  if (devices.length === 0) {
    content.push(createElement('p', { class: 'banner warning' }, translateKey('needsDevice')));
    openDialog({ title, content, submitKey: 'linkDevice', handleSubmit: async () => null, handleSuccess: openDeviceLink });
    return;
  }
  const unusedKeys = listUnusedKeys(state);
  content.push(createExpiryField(mandate), createDeviceField(state, mandate),
    createElement('p', { class: 'banner' }, createElement('strong', {}, translateKey('revokeAnyTime')), ' ', translateKey('notErased')));
  const grant = { studyId, previousPosition: getPreviousPosition(audit, studyId), termsDocument: study.termsDocument, scope: getScope(terms) };
  const handleSubmit = async (form) => {
    const dialog = getOpenDialog();
    const deviceKeys = form.getAll('device');
    if (deviceKeys.length === 0 || deviceKeys.length > MAX_DEVICE_COUNT) return translateKey('selectDevice', { count: MAX_DEVICE_COUNT });
    await Promise.race([refreshState(), sleep(REFRESH_TIMEOUT_MS)]);
    if (getOpenDialog() !== dialog) return null;
    const endedKey = listUnusedKeys(getState()).find((key) => deviceKeys.includes(key) && !unusedKeys.includes(key));
    // After a change to this study, the ledger rejects the grant anyway.
    if (endedKey && getPreviousPosition(getState().audit, studyId) === grant.previousPosition) {
      unusedKeys.push(endedKey);
      dialog.querySelector(`[value="${endedKey}"]`).checked = false;
      return translateKey('deviceBecameUnused', { name: createUserText(getDeviceName(state, endedKey)) });
    }
    return grantConsent(identity, { ...grant, expiryMs: Number(form.get('expiryMs')), deviceKeys });
  };
  openDialog({ title, content, submitKey: 'sign', handleSubmit, handleSuccess: showStatus });
}
