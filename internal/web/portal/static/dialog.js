// Modal dialogs. A dialog is built once, so a refresh never changes what the patient is reading.

import { translateKey } from './language.js';
import { createButton, createElement } from './shared/dom.js';

/**
 * Opens a dialog. With handleSubmit it has a submit button, and closes unless
 * handleSubmit(formData) returns an error message.
 */
export function openDialog({ title, content, submitKey, submitClass = 'primary', cancelKey = submitKey ? 'cancel' : 'close', handleSubmit }) {
  document.querySelector('dialog')?.remove();
  const openerId = document.activeElement.id;
  const errorMessage = createElement('p', { class: 'form-error', role: 'alert' });
  const submitButton = submitKey && createElement('button', { id: 'dialog-submit', class: submitClass }, translateKey(submitKey));
  const submitForm = async (event) => {
    event.preventDefault();
    const formData = new FormData(event.target);
    submitButton.disabled = true;
    const message = await handleSubmit(formData).finally(() => { submitButton.disabled = false; });
    if (message) errorMessage.replaceChildren(...message);
    else dialog.close();
  };
  const restoreFocus = () => {
    // A refresh may have replaced the opener, which the browser would focus.
    if (dialog.isConnected && document.activeElement.id !== 'status') document.getElementById(openerId)?.focus();
    dialog.remove();
  };
  const dialog = createElement('dialog', { 'aria-labelledby': 'dialog-title', onclose: restoreFocus },
    createElement('form', { class: 'stack', onsubmit: submitForm },
      createElement('h2', { id: 'dialog-title', tabindex: -1, autofocus: true }, title), content, errorMessage,
      createElement('div', { class: 'row' }, submitButton, createButton('dialog-cancel', '', translateKey(cancelKey), () => dialog.close()))));
  document.body.append(dialog);
  dialog.showModal();
}

/** Closes the dialog, and moves the view and the keyboard focus to the status messages. */
export function showStatus() {
  document.querySelector('dialog')?.close();
  document.getElementById('status').focus();
  window.scrollTo(0, 0);
}

export function createField(labelKey, control) {
  return createElement('label', { class: 'stack' }, createElement('span', {}, translateKey(labelKey)), control);
}

/** Returns an input for a long code, which a phone's keyboard must not alter. Enter submits its form. */
export function createCodeInput(name, value) {
  const submitOnEnter = (event) => {
    if (event.key !== 'Enter') return;
    event.preventDefault();
    event.target.form.querySelector('button:not([type="button"])').click();
  };
  return createElement('textarea', {
    id: name, name, rows: 3, maxlength: 300, required: true, autocomplete: 'off', autocapitalize: 'off', spellcheck: 'false', onkeydown: submitOnEnter,
  }, value);
}
