// The controls that select one page of a numbered list.

import { createButton, createElement } from './shared/dom.js';

const PAGE_LENGTH = 10;

/** Selects a page of the versions or rounds, which are numbered from lowestNumber. It calls onChange after each selection. */
export class Pager {
  /** The highest number on the selected page, or undefined while the page follows the newest row. */
  selectedNumber;
  #shownNumber = 0;
  #newestNumber = 0;
  #lowestNumber;
  #controls;

  constructor(noun, lowestNumber, onChange) {
    const selectPage = (number) => {
      this.selectedNumber = number < this.#newestNumber ? number : undefined;
      onChange();
    };
    const input = createElement('input', {
      id: `${noun}-number`, type: 'number', min: lowestNumber, required: true, placeholder: noun, 'aria-label': `Go to ${noun}`,
    });
    const submitNumber = (event) => {
      event.preventDefault();
      selectPage(input.valueAsNumber);
    };
    const createControl = (label, getNumber) =>
      createButton(`${noun}-${label.toLowerCase()}`, '', label, () => selectPage(getNumber()), { 'aria-label': `${label} ${noun}s` });
    this.#lowestNumber = lowestNumber;
    this.#controls = {
      newest: createControl('Newest', () => Infinity),
      newer: createControl('Newer', () => this.#shownNumber + PAGE_LENGTH),
      older: createControl('Older', () => this.#shownNumber - PAGE_LENGTH),
      input,
    };
    document.getElementById(`${noun}-pager`).append(createElement('form', { class: 'row pager', onsubmit: submitNumber },
      Object.values(this.#controls), createElement('button', { id: `${noun}-go` }, 'Go')));
  }

  /** shownNumber is the highest number in the table. It is undefined if the table has not changed. */
  updateControls(newestNumber, shownNumber = this.#shownNumber) {
    [this.#newestNumber, this.#shownNumber] = [Number(newestNumber), Number(shownNumber)];
    const { newest, newer, older, input } = this.#controls;
    newest.disabled = newer.disabled = this.#shownNumber >= this.#newestNumber;
    older.disabled = this.#shownNumber - PAGE_LENGTH < this.#lowestNumber;
    input.max = this.#newestNumber;
  }
}
