// The enrollment form, and the account: the patient's ID, recovery codes and key.

import { isEnrollmentCode } from './codes.js';
import { createCodeInput, createField } from './controls.js';
import { openDialog, showStatus } from './dialog.js';
import { translateKey, translateValue } from './language.js';
import { enrollWithCode } from './patient.js';
import { ALL_STUDIES } from './payload.js';
import { canInstallApp, installApp, isStoragePersistent, requestPersistence } from './persistence.js';
import { recoverWithCode } from './recovery.js';
import { listPendingWrites, revokeConsent } from './revocations.js';
import { createButton, createElement, renderInto } from './shared/dom.js';
import { canEnroll, getState, hasStorageFailed, setIdentity, updateState } from './store.js';
import { createRecoveryCard } from './view-recovery.js';

// formError has the arguments of translateValue, for text that was not sent to the ledger.
let formError = null;

/** On a phone this is the only field in view, so it also takes a recovery code. It returns the next formError. */
async function submitCode(code) {
  if (isEnrollmentCode(code)) return enrollWithCode(code);
  const reason = await recoverWithCode(code);
  return reason && (reason === 'MISTYPED' ? ['enrollRejected.', 'OTHER'] : ['recovery.', reason]);
}

/** linkCode is the code from the page's URL, and handleSubmit is called when the patient submits any code. */
export function renderEnrollment(state, linkCode, handleSubmit) {
  const typedCode = document.getElementById('code')?.value;
  const submitForm = async (event) => {
    event.preventDefault();
    handleSubmit();
    // A patient may paste the whole link.
    const code = event.target.elements.code.value.split('#code=').at(-1).trim();
    formError = await submitCode(code);
    renderEnrollment(getState(), null, handleSubmit);
  };
  const { code, rejectionReason } = state.enrollment ?? {};
  const error = formError ?? (rejectionReason && ['enrollRejected.', rejectionReason]);
  renderInto('enrollment', canEnroll(state) && createElement('form', { class: 'card stack', onsubmit: submitForm },
    createElement('h2', {}, translateKey('enrollTitle')),
    createElement('p', {}, translateKey('enrollIntroduction')),
    createField('enrollCode', createCodeInput('code', linkCode || code || '')),
    createElement('p', { class: 'muted' }, translateKey('enrollKeyNotice')),
    error && createElement('p', { class: 'form-error', role: 'alert' }, translateValue(...error)),
    code && !hasStorageFailed() && createElement('p', { class: 'banner warning', role: 'status' }, translateKey('enrollPending')),
    createElement('button', { id: 'enroll', class: 'primary', disabled: hasStorageFailed() }, translateKey('enroll'))));
  const input = document.getElementById('code');
  if (input && typedCode && !linkCode) input.value = typedCode;
}

/** By default all consent ends first. The stored audit cannot rule out a mandate: a grant may be pending, or come from another browser. */
function openKeyRemoval() {
  openDialog({
    title: translateKey('removeKey'), submitKey: 'confirmRemoveKey', submitClass: 'danger', handleSuccess: showStatus,
    content: [
      createElement('p', {}, translateKey('removeKeyNotice')),
      createElement('fieldset', {},
        createElement('label', {}, createElement('input', { type: 'checkbox', name: 'revoke', checked: true }), translateKey('revokeBeforeRemoval'))),
    ],
    handleSubmit: async (form) => {
      if (form.has('revoke')) return revokeConsent(ALL_STUDIES, { removesKey: true });
      if (listPendingWrites(getState()).length > 0) return translateKey('removeKeyPending');
      await updateState((state) => {
        if (state.pendingWrites.length === 0) setIdentity(state, null);
      });
      return getState().identity && translateKey('removeKeyPending');
    },
  });
}

function createBrowserCard() {
  return createElement('div', { class: 'card stack' },
    createElement('h3', {}, translateKey('thisBrowser')),
    createElement('p', {}, translateKey(isStoragePersistent() ? 'storagePersistent' : 'storageEvictable')),
    !isStoragePersistent() && navigator.storage?.persist && createButton('persist', '', translateKey('persist'), requestPersistence),
    canInstallApp() ? createButton('install', '', translateKey('install'), installApp) :
      createElement('p', { class: 'muted' }, translateKey('installNotice')),
    createButton('remove-key', 'link', translateKey('removeKey'), openKeyRemoval));
}

export function renderAccount(state) {
  renderInto('account', state.identity && [
    createElement('h2', {}, translateKey('view.account')),
    createElement('div', { class: 'card stack' },
      createElement('p', {}, translateKey('patientId', { id: createElement('code', { id: 'patient-id' }, state.identity.patientId) })),
      createElement('p', { class: 'muted' }, translateKey('lostPhone'))),
    createRecoveryCard(state),
    createBrowserCard(),
  ]);
}
