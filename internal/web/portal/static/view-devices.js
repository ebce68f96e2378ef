// The patient's linked devices. The list is only in this browser: a device gets
// authority from the mandates that name its key.

import { createCodeInput, createField, openDialog } from './dialog.js';
import { formatDigits, translateKey } from './language.js';
import { computePairingCode, MAX_DEVICE_COUNT, parseDeviceKey } from './payload.js';
import { createButton, createElement, createUserText, renderInto } from './shared/dom.js';
import { getState, updateState } from './store.js';
import { formatStudy } from './view-status.js';

export function openDeviceLink(initialKey = '') {
  const defaultName = translateKey('defaultDeviceName', { number: getState().devices.length + 1 }).join('');
  const handleSubmit = async (form) => {
    const key = parseDeviceKey(form.get('device-key'));
    if (!key) return translateKey('badDeviceKey');
    await updateState((state) => {
      const others = state.devices.filter((device) => device.key !== key);
      if (others.length < MAX_DEVICE_COUNT) state.devices = [...others, { key, name: form.get('device-name').trim() || defaultName }];
    });
    return getState().devices.some((device) => device.key === key) ? openPairingCode() : translateKey('tooManyDevices', { count: MAX_DEVICE_COUNT });
  };
  openDialog({
    title: translateKey('linkDevice'), submitKey: 'link', handleSubmit,
    content: [
      createElement('p', {}, translateKey('linkNotice')),
      createField('deviceKey', createCodeInput('device-key', initialKey)),
      createField('deviceName', createElement('input', { type: 'text', id: 'device-name', name: 'device-name', maxlength: 60, placeholder: defaultName })),
    ],
  });
}

async function openPairingCode() {
  const code = await computePairingCode(getState().identity);
  const copyCode = async ({ target }) => {
    await navigator.clipboard.writeText(code);
    target.replaceChildren(...translateKey('copied'));
  };
  openDialog({
    title: translateKey('pairingCode'),
    content: [
      createElement('p', {}, translateKey('pairingNotice')),
      createElement('code', { id: 'pairing-code', class: 'code' }, formatDigits(code, 6)),
      createButton('copy-code', 'primary', translateKey('copy'), copyCode),
    ],
  });
}

/** Refuses while a mandate names the device, because removal from the list would not end that mandate. */
function removeDevice(key) {
  const state = getState();
  const grants = [...state.audit.mandates.filter((mandate) => mandate.state === 'ACTIVE'), ...state.pendingWrites.map(({ grant }) => grant)];
  const studyIds = new Set(grants.filter((grant) => grant?.deviceKeys.includes(key)).map(({ studyId }) => studyId));
  if (studyIds.size === 0) return updateState((stored) => { stored.devices = stored.devices.filter((device) => device.key !== key); });
  return openDialog({
    title: translateKey('deviceInUse'),
    content: [
      createElement('p', {}, translateKey('deviceInUseNotice')),
      createElement('ul', {}, [...studyIds].map((studyId) => createElement('li', {}, formatStudy(state, studyId)))),
    ],
  });
}

function createDeviceItem({ key, name }) {
  return createElement('li', { class: 'row' },
    createElement('div', { class: 'grow' },
      createElement('p', { id: `device-${key}` }, createUserText(name)),
      createElement('p', { class: 'muted' }, translateKey('deviceKeyEnd', { digits: createElement('code', {}, key.slice(-6)) }))),
    createButton(`remove-${key}`, 'link', translateKey('removeDevice'), () => removeDevice(key), { 'aria-describedby': `device-${key}` }));
}

export function renderDevices({ audit, devices }) {
  const hasDevices = devices.length > 0;
  renderInto('devices', audit && [
    createElement('h2', {}, translateKey('devices')),
    createElement('div', { class: 'card stack' },
      hasDevices ? createElement('ul', { class: 'items' }, devices.map(createDeviceItem)) : createElement('p', { class: 'muted' }, translateKey('noDevices')),
      createElement('div', { class: 'row' },
        createButton('link-device', hasDevices ? '' : 'primary', translateKey('linkDevice'), () => openDeviceLink()),
        hasDevices && createButton('show-pairing-code', '', translateKey('pairingCode'), openPairingCode))),
  ]);
}
