// The list of the patient's devices, and the dialogs that link and remove one.

import { listActiveMandates } from './audit.js';
import { computePairingCode, parseDeviceKey } from './codes.js';
import { findTrainingMandate } from './consent-state.js';
import { createCodeBlock, createCodeInput, createCopyButton, createField } from './controls.js';
import { isDeviceRemoved, listDevices } from './devices.js';
import { openDialog, showStatus } from './dialog.js';
import { formatCount, formatDigits, translateKey } from './language.js';
import { MAX_DEVICE_COUNT } from './payload.js';
import { listPendingWrites, removeDevice } from './revocations.js';
import { createButton, createElement, createUserText, renderInto } from './shared/dom.js';
import { getState, updateState } from './store.js';
import { createDeviceStatus } from './view-device-status.js';
import { formatStudy, getDeviceName, getKeyPrefix } from './view-labels.js';

const MAX_INLINE_STUDY_COUNT = 3;

/** Returns the message key of the problem with the parsed key in form, or null. */
async function checkDeviceKey(parsed, form, linkKey) {
  if (!parsed) return 'badDeviceKey';
  if (parsed.isMistyped) return 'mistypedDeviceKey';
  if (isDeviceRemoved(getState(), parsed.key)) return 'removedDeviceKey';
  if (parsed.hasChecksum || form.get('device-key') === linkKey) return null;
  // Only a second entry can reveal a typing error in a key without a checksum.
  const repetition = document.getElementById('repeated-device-key');
  repetition.disabled = repetition.parentElement.hidden = false;
  repetition.focus();
  if (!repetition.value) return 'repeatDeviceKeyNotice';
  return (await parseDeviceKey(repetition.value))?.key === parsed.key ? null : 'unequalDeviceKeys';
}

/** Returns a name whose number ends no name in devices. Those may be in the other language. */
function chooseDefaultName(devices) {
  let number = devices.length + 1;
  while (devices.some(({ name }) => name.endsWith(` ${number}`))) number++;
  return translateKey('defaultDeviceName', { number }).join('');
}

/** linkKey is the key from the page's URL, if it has one. */
export function openDeviceLink(linkKey = '') {
  let parsed;
  const handleSubmit = async (form) => {
    parsed = await parseDeviceKey(form.get('device-key'));
    const problem = await checkDeviceKey(parsed, form, linkKey);
    if (problem) return translateKey(problem);
    const { key, hasChecksum } = parsed;
    await updateState((state) => {
      const others = state.devices.filter((device) => device.key !== key);
      const linkPosition = Math.max(state.acknowledgedPosition, state.audit?.position ?? 0);
      const device = { key, hasChecksum, name: form.get('device-name').trim() || chooseDefaultName(others), linkPosition, needsLink: true };
      if (listDevices({ ...state, devices: others }).length < MAX_DEVICE_COUNT) state.devices = [...others, device];
    });
    return !getState().devices.some((device) => device.key === key) && translateKey('tooManyDevices', { count: MAX_DEVICE_COUNT });
  };
  const repetitionField = createField('repeatDeviceKey', Object.assign(createCodeInput('repeated-device-key'), { disabled: true }));
  openDialog({
    title: translateKey('linkDevice'), submitKey: 'link', handleSubmit, handleSuccess: () => openPairingCode(parsed.key),
    content: [
      createElement('p', {}, translateKey('linkNotice')),
      createField('deviceKey', createCodeInput('device-key', linkKey)),
      Object.assign(repetitionField, { hidden: true }),
      createField('deviceName',
        createElement('input', { type: 'text', id: 'device-name', name: 'device-name', maxlength: 60, placeholder: chooseDefaultName(getState().devices) })),
    ],
  });
}

async function openPairingCode(key) {
  const { identity, devices } = getState();
  // A device with a name and without hasChecksum was stored by release 116244a.
  const { name, hasChecksum = !name } = devices.find((device) => device.key === key);
  const code = await computePairingCode(identity, hasChecksum);
  openDialog({
    title: translateKey('pairingCode'),
    content: [
      createElement('p', {}, translateKey('pairingNotice')),
      createCodeBlock('pairing-code', formatDigits(code, 6)),
      createCopyButton('copy-code', code),
    ],
  });
}

/** Returns the IDs of the studies whose active or pending mandate names the device. */
function listServedStudies({ audit, pendingWrites }, key) {
  const grants = [...listActiveMandates(audit), ...pendingWrites.map(({ grant }) => grant)];
  return [...new Set(grants.filter((grant) => grant?.deviceKeys.includes(key)).map(({ studyId }) => studyId))];
}

/** With key, each study has the status of that device. */
function createStudyList(state, studyIds, key) {
  return createElement('ul', { class: 'bullets' }, studyIds.map((studyId) => {
    const mandate = key && findTrainingMandate(state, studyId);
    return createElement('li', {}, formatStudy(state, studyId), mandate && createDeviceStatus(mandate, key));
  }));
}

function openServedStudies(key) {
  const state = { ...getState(), pendingWrites: listPendingWrites(getState()) };
  openDialog({
    title: createUserText(getDeviceName(state, key)),
    content: [createElement('p', {}, translateKey('servedStudies')), createStudyList(state, listServedStudies(state, key), key)],
  });
}

/** The ledger also ends the mandates that the stored audit lacks. */
function openDeviceRemoval(key) {
  const state = getState();
  const [name, studyIds] = [getDeviceName(state, key), state.audit ? listServedStudies(state, key) : []];
  openDialog({
    title: translateKey('removeDeviceQuestion', { name: createUserText(name) }),
    content: [
      createElement('p', {}, translateKey('removeDeviceNotice')),
      studyIds.length > 0 && createElement('div', {}, createElement('p', {}, translateKey('servedStudies')), createStudyList(state, studyIds)),
    ],
    submitKey: 'removeDevice', submitClass: 'danger', handleSubmit: () => removeDevice(key, name), handleSuccess: showStatus,
  });
}

function describeServedStudies(state, key) {
  const studyIds = listServedStudies(state, key);
  if (studyIds.length <= MAX_INLINE_STUDY_COUNT) {
    return [createElement('p', {}, translateKey(studyIds.length > 0 ? 'servedStudies' : 'noServedStudies')), createStudyList(state, studyIds, key)];
  }
  return createButton(`studies-${key}`, 'link', translateKey('servedStudyCount', { count: formatCount(studyIds.length) }), () => openServedStudies(key));
}

function createDeviceItem(state, key) {
  const attributes = { 'aria-describedby': `device-${key}` };
  return createElement('li', {},
    createElement('h3', { id: `device-${key}` }, createUserText(getDeviceName(state, key))),
    createElement('p', { class: 'muted' }, translateKey('deviceKeyStart', { digits: createElement('code', {}, getKeyPrefix(key)) })),
    state.audit && describeServedStudies(state, key),
    createElement('div', { class: 'row' },
      createButton(`pair-${key}`, 'link', translateKey('pairingCode'), () => openPairingCode(key), attributes),
      createButton(`remove-${key}`, 'link', translateKey('removeDevice'), () => openDeviceRemoval(key), attributes)));
}

/** A removal needs no audit, so the list stays while the page waits for that of a restored cluster. */
export function renderDevices(state) {
  const hasDevices = listDevices(state).length > 0;
  renderInto('devices', (state.audit || state.beforeRestore) && [
    createElement('h2', {}, translateKey('devices')),
    createElement('div', { class: 'card stack' },
      hasDevices && createElement('ul', { class: 'items' }, listDevices(state).map(({ key }) => createDeviceItem(state, key))),
      !hasDevices && createElement('p', { class: 'muted' }, translateKey('noDevices')),
      state.audit && !state.audit.closureTimeMs && createButton('link-device', hasDevices ? '' : 'primary', translateKey('linkDevice'), () => openDeviceLink())),
  ]);
}
