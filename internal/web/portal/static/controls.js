// Form controls, and the guard against double taps.

import { translateKey } from './language.js';
import { createButton, createElement } from './shared/dom.js';

const DOUBLE_TAP_INTERVAL_MS = 700;
const DOUBLE_TAP_DISTANCE_PIXELS = 40;

/** Discards the second tap of a double tap, which would hit whatever control the first one put in its place. */
export function ignoreDoubleTaps() {
  let previous = null;
  document.addEventListener('click', (event) => {
    // detail is 0 for a click from the keyboard.
    if (event.detail === 0) return;
    const isRepeated = previous && event.timeStamp - previous.timeStamp < DOUBLE_TAP_INTERVAL_MS &&
      Math.hypot(event.clientX - previous.clientX, event.clientY - previous.clientY) < DOUBLE_TAP_DISTANCE_PIXELS;
    previous = isRepeated || event.target.closest('button') ? event : null;
    if (!isRepeated) return;
    event.preventDefault();
    event.stopPropagation();
  }, true);
}

/** A refresh may render a button anew while the mouse button is down. The browser then sends no click, so this sends one to the same button. */
export function preserveClicks() {
  let pressed = null;
  document.addEventListener('mousedown', ({ target }) => { pressed = target.closest('button[id]'); }, true);
  document.addEventListener('mouseup', (event) => {
    const released = event.target.closest('button[id]');
    const isReplacement = pressed && !pressed.isConnected && released?.id === pressed.id && released.textContent === pressed.textContent;
    pressed = null;
    if (isReplacement && event.button === 0) released.dispatchEvent(new MouseEvent('click', event));
  }, true);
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
    id: name, name, rows: 3, maxlength: 1_000, required: true, autocomplete: 'off', autocapitalize: 'off', spellcheck: 'false',
    onkeydown: submitOnEnter,
  }, value);
}

export const createCodeBlock = (id, text) => createElement('code', { id, class: 'code' }, text);

export function createCopyButton(id, text) {
  const copyText = async ({ target }) => {
    await navigator.clipboard.writeText(text);
    target.replaceChildren(...translateKey('copied'));
  };
  return createButton(id, '', translateKey('copy'), copyText);
}
