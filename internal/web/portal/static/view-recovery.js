// The recovery code: the card that shows a new one, the form that takes one, and the account's section.

import { createCodeBlock, createCodeInput, createCopyButton, createField } from './controls.js';
import { decryptText } from './keys.js';
import { formatCount, translateKey, translateValue } from './language.js';
import { getRoute } from './navigation.js';
import { createRecoveryCode, getRecoveryRejection, isAuthorized, listValidKeys, recoverWithCode } from './recovery.js';
import { createButton, createElement, renderInto, saveFile } from './shared/dom.js';
import { canEnroll, getState, updateState } from './store.js';

// formStatus is 'PENDING', the reason of the latest failure, or null.
let formStatus = null;
// decrypted has the publicKey of the unconfirmed code, and its code once that is decrypted.
let decrypted = {};

async function decryptCode({ publicKey, encrypted }) {
  const result = { publicKey };
  decrypted = result;
  if (!encrypted) return;
  result.code = await decryptText(encrypted);
  renderNewRecoveryCode(getState());
}

/** The code is shown only once it works, and is deleted from the browser when the patient has saved it. */
export function renderNewRecoveryCode(state) {
  const unconfirmedCode = state.identity?.unconfirmedCode ?? {};
  if (unconfirmedCode.publicKey !== decrypted.publicKey) decryptCode(unconfirmedCode);
  const { code, publicKey } = decrypted;
  const deleteCode = () => updateState((stored) => { stored.identity.unconfirmedCode = null; });
  const downloadCode = () => saveFile('recovery-code.txt',
    new Blob([`${code}\n\n`, ...translateKey('recoveryFile', { url: location.origin, id: state.identity.patientId }), '\n']));
  const isVisible = code && isAuthorized(state, publicKey) && ['own', 'account'].includes(getRoute().view);
  renderInto('new-recovery-code', isVisible && createElement('div', { class: 'banner warning stack' },
    createElement('h2', {}, translateKey('saveRecoveryCode')),
    createElement('p', {}, translateKey('recoveryCodeNotice')),
    createCodeBlock('recovery-code', code),
    createElement('div', { class: 'row' },
      createCopyButton('copy-recovery-code', code),
      createButton('download-recovery-code', '', translateKey('download'), downloadCode),
      createButton('confirm-recovery-code', 'primary', translateKey('confirmRecoveryCode'), deleteCode))));
}

function setFormStatus(status) {
  formStatus = status;
  renderRecoveryForm(getState());
}

/** The form works without storage too, so that a patient can revoke in any browser. */
export function renderRecoveryForm(state) {
  const submitForm = async (event) => {
    event.preventDefault();
    if (formStatus === 'PENDING') return;
    setFormStatus('PENDING');
    setFormStatus(await recoverWithCode(event.target.elements['entered-recovery-code'].value));
  };
  const typedCode = document.getElementById('entered-recovery-code')?.value ?? '';
  renderInto('recovery', canEnroll(state) && createElement('form', { class: 'card stack', onsubmit: submitForm },
    createElement('h2', {}, translateKey('recoverTitle')),
    createElement('p', {}, translateKey('recoverIntroduction')),
    createField('recoveryCode', createCodeInput('entered-recovery-code')),
    formStatus && createElement('p', { class: formStatus === 'PENDING' ? 'muted' : 'form-error', role: 'alert' },
      translateValue('recovery.', formStatus)),
    createElement('button', { id: 'recover' }, translateKey('recover'))));
  const input = document.getElementById('entered-recovery-code');
  if (input && input.value !== typedCode) input.value = typedCode;
}

export function createRecoveryCard(state) {
  const newRecoveryCode = state.identity.unconfirmedCode;
  const createCode = () => createRecoveryCode().then(() => window.scrollTo(0, 0));
  return createElement('div', { class: 'card stack' },
    createElement('h3', {}, translateKey('otherBrowsers')),
    createElement('p', {}, translateKey('otherBrowsersNotice')),
    state.audit && createElement('p', { class: 'muted' }, translateKey('recoveryCodeCount', { count: formatCount(listValidKeys(state).length) })),
    getRecoveryRejection() && createElement('p', { class: 'form-error' }, translateValue('recoveryRejected.', getRecoveryRejection())),
    newRecoveryCode && !isAuthorized(state, newRecoveryCode.publicKey) &&
      createElement('p', { class: 'banner warning' }, translateKey('pendingHeading')),
    !newRecoveryCode && createButton('create-recovery-code', '', translateKey('createRecoveryCode'), createCode));
}
