// The patient's linked devices. The list is only in this browser: a device gets
// authority from the mandates that name its key.

import { getLatestMandate, listActiveMandates } from './audit.js';
import { computePairingCode, parseDeviceKey } from './codes.js';
import { createCodeBlock, createCodeInput, createCopyButton, createField } from './controls.js';
import { openDialog } from './dialog.js';
import { formatCount, formatDigits, translateKey } from './language.js';
import { MAX_DEVICE_COUNT } from './payload.js';
import { isSuspendedMandateRevoked } from './restore.js';
import { createButton, createElement, createUserText, renderInto } from './shared/dom.js';
import { getState, updateState } from './store.js';
import { formatStudy } from './view-status.js';

const MAX_INLINE_STUDY_COUNT = 3;

const getKeyPrefix = (key) => key.slice(0, 10);

/** A device that was linked in another browser has no name here. */
export function getDeviceName({ devices }, key) {
  return devices.find((device) => device.key === key)?.name || translateKey('defaultDeviceName', { number: getKeyPrefix(key) }).join('');
}

/** Returns the message key of the problem with the parsed key in form, or null. */
async function checkDeviceKey(parsed, form, linkKey) {
  if (!parsed) return 'badDeviceKey';
  if (parsed.isMistyped) return 'mistypedDeviceKey';
  if (parsed.hasChecksum || form.get('device-key') === linkKey) return null;
  // Only a second entry can reveal a typing error in a key without a checksum.
  const repetition = document.getElementById('repeated-device-key');
  repetition.disabled = repetition.parentElement.hidden = false;
  repetition.focus();
  if (!repetition.value) return 'repeatDeviceKeyNotice';
  return (await parseDeviceKey(repetition.value))?.key === parsed.key ? null : 'unequalDeviceKeys';
}

/** linkKey is the key from the page's URL, if it has one. */
export function openDeviceLink(linkKey = '') {
  const defaultName = translateKey('defaultDeviceName', { number: getState().devices.length + 1 }).join('');
  let parsed;
  const handleSubmit = async (form) => {
    parsed = await parseDeviceKey(form.get('device-key'));
    const problem = await checkDeviceKey(parsed, form, linkKey);
    if (problem) return translateKey(problem);
    const { key, hasChecksum } = parsed;
    await updateState((state) => {
      const others = state.devices.filter((device) => device.key !== key);
      const linkPosition = Math.max(state.acknowledgedPosition, state.audit?.position ?? 0);
      const device = { key, hasChecksum, name: form.get('device-name').trim() || defaultName, linkPosition };
      if (others.length < MAX_DEVICE_COUNT) state.devices = [...others, device];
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
        createElement('input', { type: 'text', id: 'device-name', name: 'device-name', maxlength: 60, placeholder: defaultName })),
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

/**
 * Reports whether every mandate that named the device has ended. Only such a device can be
 * removed, and other browsers do not learn of a removal, so none of them selects it by default.
 * A restore is not the patient's decision, so a mandate that it suspended does not count as ended.
 */
export function isDeviceUnused(state, { key, linkPosition }) {
  const awaitsSignature = (mandate) => mandate.state === 'SUSPENDED' && mandate.deviceKeys.includes(key) &&
    mandate === getLatestMandate(state.audit, mandate.studyId) && !isSuspendedMandateRevoked(state, mandate) &&
    !state.restoreLoss?.events.some(({ studyId }) => studyId === mandate.studyId);
  return listServedStudies(state, key).length === 0 && !state.audit.mandates.some(awaitsSignature) &&
    state.audit.mandates.some(({ position, deviceKeys }) => position > linkPosition && deviceKeys.includes(key));
}

function createStudyList(state, studyIds) {
  return createElement('ul', { class: 'bullets' }, studyIds.map((studyId) => createElement('li', {}, formatStudy(state, studyId))));
}

function openServedStudies(key, title, noticeKey) {
  const state = getState();
  openDialog({ title, content: [createElement('p', {}, translateKey(noticeKey)), createStudyList(state, listServedStudies(state, key))] });
}

/** Refuses while a mandate names the device, because removal from the list would not end that mandate. */
function openDeviceRemoval(key) {
  if (listServedStudies(getState(), key).length > 0) return openServedStudies(key, translateKey('deviceInUse'), 'deviceInUseNotice');
  return openDialog({
    title: translateKey('removeDeviceQuestion', { name: createUserText(getDeviceName(getState(), key)) }),
    submitKey: 'removeDevice', submitClass: 'danger',
    handleSubmit: () => updateState((state) => { state.devices = state.devices.filter((device) => device.key !== key); }),
  });
}

function describeServedStudies(state, key) {
  const studyIds = listServedStudies(state, key);
  if (studyIds.length <= MAX_INLINE_STUDY_COUNT) {
    return [createElement('p', {}, translateKey(studyIds.length > 0 ? 'servedStudies' : 'noServedStudies')), createStudyList(state, studyIds)];
  }
  return createButton(`studies-${key}`, 'link', translateKey('servedStudyCount', { count: formatCount(studyIds.length) }),
    () => openServedStudies(key, createUserText(getDeviceName(getState(), key)), 'servedStudies'));
}

function createDeviceItem(state, key) {
  const attributes = { 'aria-describedby': `device-${key}` };
  return createElement('li', {},
    createElement('h3', { id: `device-${key}` }, createUserText(getDeviceName(state, key))),
    createElement('p', { class: 'muted' }, translateKey('deviceKeyStart', { digits: createElement('code', {}, getKeyPrefix(key)) })),
    describeServedStudies(state, key),
    createElement('div', { class: 'row' },
      createButton(`pair-${key}`, 'link', translateKey('pairingCode'), () => openPairingCode(key), attributes),
      createButton(`remove-${key}`, 'link', translateKey('removeDevice'), () => openDeviceRemoval(key), attributes)));
}

export function renderDevices(state) {
  const hasDevices = state.devices.length > 0;
  renderInto('devices', state.audit && [
    createElement('h2', {}, translateKey('devices')),
    createElement('div', { class: 'card stack' },
      hasDevices && createElement('ul', { class: 'items' }, state.devices.map(({ key }) => createDeviceItem(state, key))),
      !hasDevices && createElement('p', { class: 'muted' }, translateKey('noDevices')),
      !state.audit.closureTimeMs && createButton('link-device', hasDevices ? '' : 'primary', translateKey('linkDevice'), () => openDeviceLink())),
  ]);
}
