// Modal dialogs. A dialog is built once and never replaced, so nothing changes what the patient is reading.

import { translateKey } from './language.js';
import { addDialogEntry, showView } from './navigation.js';
import { createButton, createElement } from './shared/dom.js';

let openerId = '';

export const getOpenDialog = () => document.querySelector('dialog');

/** Only a button submits a dialog, and a key that is held down does not. */
function preventImplicitSubmission(event) {
  if (event.key === 'Enter' && (event.repeat || event.target.matches('[type="checkbox"], select'))) event.preventDefault();
}

/**
 * Opens a dialog, unless one is open. With handleSubmit it has a submit button. Unless
 * handleSubmit(formData) returns an error message, the dialog then closes and calls handleSuccess.
 */
export function openDialog({ title, content, submitKey, submitClass = 'primary', cancelKey, handleSubmit, handleSuccess }) {
  if (getOpenDialog()) return;
  openerId = document.activeElement.id;
  const errorMessage = createElement('p', { class: 'form-error', role: 'alert' });
  const submitForm = async (event) => {
    event.preventDefault();
    if (dialog.hasAttribute('aria-busy')) return;
    dialog.setAttribute('aria-busy', 'true');
    const message = await handleSubmit(new FormData(event.target)).finally(() => dialog.removeAttribute('aria-busy'));
    if (message) errorMessage.replaceChildren(...message);
    else if (dialog.isConnected && closeDialog()) handleSuccess?.();
  };
  const dialog = createElement('dialog', { 'aria-labelledby': 'dialog-title', onclose: () => dialog.isConnected && closeDialog() },
    createElement('form', { class: 'stack', onsubmit: submitForm, onkeydown: preventImplicitSubmission },
      createElement('h2', { id: 'dialog-title', tabindex: -1, autofocus: true }, title), content, errorMessage,
      createElement('div', { class: 'row' },
        submitKey && createElement('button', { id: 'dialog-submit', class: submitClass }, translateKey(submitKey)),
        createButton('dialog-cancel', '', translateKey(cancelKey ?? (submitKey ? 'cancel' : 'close')), closeDialog))));
  document.body.append(dialog);
  dialog.showModal();
  addDialogEntry();
}

/** Closes the open dialog, and returns whether there was one. */
export function closeDialog() {
  const dialog = getOpenDialog();
  if (!dialog) return false;
  dialog.close();
  dialog.remove();
  // A refresh may have replaced or removed the opener, which the browser would focus.
  (document.getElementById(openerId) ?? document.querySelector('main')).focus({ preventScroll: true });
  return true;
}

/** Shows the patient's studies, and moves the keyboard focus to the status messages above them. */
export function showStatus() {
  showView('own');
  document.getElementById('status').focus({ preventScroll: true });
}
