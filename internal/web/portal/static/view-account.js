// The enrollment form, and the patient's ID and key.

import { createCodeInput, createField, openDialog, showStatus } from './dialog.js';
import { translateKey, translateValue } from './language.js';
import { enrollWithCode, revokeConsent } from './patient.js';
import { ALL_STUDIES } from './payload.js';
import { createButton, createElement, renderInto } from './shared/dom.js';
import { createEmptyState, getState, hasStorageFailed, updateState } from './store.js';

/** linkCode is the code from the page's URL, and handleSubmit is called when the patient submits any code. */
export function renderEnrollment(state, linkCode, handleSubmit) {
  const typedCode = document.getElementById('code')?.value;
  const submitForm = (event) => {
    event.preventDefault();
    handleSubmit();
    // A patient may paste the whole link.
    const code = event.target.elements.code.value.split('#code=').at(-1).trim();
    if (code) enrollWithCode(code);
  };
  const { code, rejectionReason } = state.enrollment ?? {};
  renderInto('enrollment', !state.identity && createElement('form', { class: 'card stack', onsubmit: submitForm },
    createElement('h2', {}, translateKey('enrollTitle')),
    createElement('p', {}, translateKey('enrollIntroduction')),
    createField('enrollCode', createCodeInput('code', linkCode ?? code ?? '')),
    createElement('p', { class: 'muted' }, translateKey('enrollKeyNotice')),
    rejectionReason && createElement('p', { class: 'form-error', role: 'alert' }, translateValue('enrollRejected.', rejectionReason)),
    code && !hasStorageFailed() && createElement('p', { class: 'banner warning', role: 'status' }, translateKey('enrollPending')),
    createElement('button', { id: 'enroll', class: 'primary', disabled: hasStorageFailed() }, translateKey('enroll'))));
  const input = document.getElementById('code');
  if (input && typedCode && !linkCode) input.value = typedCode;
}

/** Without the key the patient cannot revoke, so by default all consent ends first. */
function openKeyRemoval() {
  const { audit, keyProblem } = getState();
  const canRevoke = !keyProblem && (!audit || audit.mandates.some((mandate) => mandate.state === 'ACTIVE'));
  openDialog({
    title: translateKey('removeKey'), submitKey: 'confirmRemoveKey', submitClass: 'danger',
    content: [
      createElement('p', {}, translateKey('removeKeyNotice')),
      canRevoke && createElement('fieldset', {},
        createElement('label', {}, createElement('input', { type: 'checkbox', name: 'revoke', checked: true }), translateKey('revokeBeforeRemoval'))),
    ],
    handleSubmit: async (form) => {
      if (form.has('revoke')) return revokeConsent(ALL_STUDIES, { removesKey: true }).then(showStatus);
      await updateState((state) => {
        if (state.pendingWrites.length === 0) Object.assign(state, createEmptyState());
      });
      return getState().identity && translateKey('removeKeyPending');
    },
  });
}

export function renderAccount({ identity }) {
  renderInto('account', identity && [
    createElement('p', {}, translateKey('patientId', { id: createElement('code', { id: 'patient-id' }, identity.patientId) })),
    createElement('p', { class: 'muted' }, translateKey('lostPhone')),
    createButton('remove-key', 'link', translateKey('removeKey'), openKeyRemoval),
  ]);
}
