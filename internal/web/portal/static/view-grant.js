// The dialog in which a patient reads a study's terms and signs them.

import { getLatestMandate, getPreviousPosition } from './audit.js';
import { getLedgerTimeMs } from './clock.js';
import { createField } from './controls.js';
import { isDeviceRemoved, isDeviceUnconfirmed, listDefaultKeys, listDevices } from './devices.js';
import { getOpenDialog, openDialog, showStatus } from './dialog.js';
import { formatDate, translateKey } from './language.js';
import { grantConsent } from './patient.js';
import { MAX_DEVICE_COUNT } from './payload.js';
import { refreshBeforeDecision } from './refresh.js';
import { createElement, createUserText } from './shared/dom.js';
import { getState, updateState } from './store.js';
import { decodeTerms, getScope, getStudyTerms } from './terms.js';
import { openDeviceLink } from './view-devices.js';
import { createBenchmarkBanner, getDeviceName } from './view-labels.js';
import { createRestoredBudgetNotice, describeOwnerTotal, isBudgetSpent } from './view-privacy.js';
import { createDifferenceList, createTermsList, getStudyTitle } from './view-terms.js';
import { addOutcome, clearOutcomes } from './writes.js';

const DURATIONS_IN_DAYS = [30, 180, 365];
const DEFAULT_DURATION_IN_DAYS = 365;
const DAY_MS = 86_400_000;
const MAX_VIEWED_TERMS_COUNT = 20;

/** The default is the expiry of the earlier grant, so that signing new terms does not extend consent. */
function createExpiryField(earlierGrant) {
  const nowMs = getLedgerTimeMs();
  const hasEarlierExpiry = earlierGrant?.expiryMs > nowMs;
  const createOption = (key, expiryMs, selected) => createElement('option', { value: expiryMs, selected }, translateKey(key, { date: formatDate(expiryMs) }));
  return createField('expiry', createElement('select', { name: 'expiryMs' },
    hasEarlierExpiry && createOption('duration.unchanged', earlierGrant.expiryMs, true),
    DURATIONS_IN_DAYS.map((dayCount) => createOption(`duration.${dayCount}`, nowMs + dayCount * DAY_MS, !hasEarlierExpiry && dayCount === DEFAULT_DURATION_IN_DAYS))));
}

function createDeviceField(state, checkedKeys) {
  const createCheckbox = ({ key }) => createElement('label', {},
    createElement('input', { type: 'checkbox', name: 'device', value: key, checked: checkedKeys.includes(key) }),
    createUserText(getDeviceName(state, key)));
  const hasUnconfirmedDevice = listDevices(state).some((device) => !checkedKeys.includes(device.key) && isDeviceUnconfirmed(state, device));
  return createElement('fieldset', { class: 'stack' },
    createElement('legend', {}, translateKey('allowedDevices')), listDevices(state).map(createCheckbox),
    hasUnconfirmedDevice && createElement('p', { class: 'muted' }, translateKey('unconfirmedDeviceNotice')));
}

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

/** Closing the form cancels a signature that waits for the ledger. The patient may think that they have joined. */
function reportClosedForm({ identity }, grant) {
  const write = { nonce: crypto.randomUUID(), studyId: grant.studyId, grant };
  return updateState((state) => {
    if (state.identity?.patientId !== identity.patientId) return;
    clearOutcomes(state, write);
    addOutcome(state, write, 'FORM_CLOSED');
  });
}

/** The grant has the terms, the cluster and the previous position as of this call, whatever a later refresh brings. */
export function openGrant(studyId) {
  const state = { ...getState() };
  const { studies, audit } = state;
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
  if (listDevices(state).length === 0) {
    content.push(createElement('p', { class: 'banner warning' }, translateKey('needsDevice')));
    openDialog({ title, content, submitKey: 'linkDevice', handleSubmit: async () => null, handleSuccess: openDeviceLink });
    return;
  }
  const refused = state.refusedChoices.find((choices) => choices.studyId === studyId && choices.previousPosition >= (mandate?.position ?? 0));
  content.push(createExpiryField(refused ?? mandate), createDeviceField(state, refused?.deviceKeys ?? listDefaultKeys(state, mandate)),
    createElement('p', { class: 'banner' }, createElement('strong', {}, translateKey('revokeAnyTime')), ' ', translateKey('notErased')));
  const grant = { studyId, previousPosition: getPreviousPosition(audit, studyId), termsDocument: study.termsDocument, scope: getScope(terms) };
  const handleSubmit = async (form) => {
    const dialog = getOpenDialog();
    const deviceKeys = form.getAll('device');
    if (deviceKeys.length === 0 || deviceKeys.length > MAX_DEVICE_COUNT) return translateKey('selectDevice', { count: MAX_DEVICE_COUNT });
    await refreshBeforeDecision();
    const choices = { ...grant, expiryMs: Number(form.get('expiryMs')), deviceKeys };
    if (getOpenDialog() !== dialog) return reportClosedForm(state, choices);
    const removedKey = deviceKeys.find((key) => isDeviceRemoved(getState(), key));
    if (removedKey) {
      dialog.querySelector(`[value="${removedKey}"]`).parentElement.remove();
      return translateKey('deviceWasRemoved', { name: createUserText(getDeviceName(state, removedKey)) });
    }
    return grantConsent(state, [choices]);
  };
  openDialog({ title, content, submitKey: 'sign', handleSubmit, handleSuccess: showStatus });
}
