// DOM construction. A string child always becomes a text node.

const SVG_TAGS = new Set(['svg', 'g', 'line', 'polyline', 'circle', 'text', 'title']);

/**
 * Returns a new element. An attribute whose value is a function is an event
 * listener, such as onclick. False, null and undefined attributes and children are omitted.
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS('http://www.w3.org/2000/svg', tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element.addEventListener(name.slice(2), value);
    else if (isPresent(value)) element.setAttribute(name, value === true ? '' : value);
  }
  element.append(...children.flat(Infinity).filter(isPresent));
  return element;
}

function isPresent(value) {
  return value !== false && value !== null && value !== undefined;
}

/** Returns text that someone else wrote, isolated so that its direction marks cannot reorder the text around it. */
export function createUserText(text) {
  return createElement('bdi', {}, text);
}

/**
 * Replaces the children of the element with the given ID, unless they are
 * equal. Keyboard focus moves to the new element that has the focused element's ID.
 */
export function renderInto(id, ...children) {
  const container = document.getElementById(id);
  const replacement = createElement('div', {}, children);
  if (replacement.innerHTML === container.innerHTML) return;
  const focusedId = container.contains(document.activeElement) && document.activeElement.id;
  container.replaceChildren(...replacement.childNodes);
  if (focusedId) document.getElementById(focusedId)?.focus({ preventScroll: true });
}

/** Returns a table. Each column is [heading, formatCell, className]. */
export function createTable(columns, rows) {
  return createElement('table', {},
    createElement('thead', {}, createElement('tr', {}, columns.map(([heading, , className]) => createElement('th', { scope: 'col', class: className }, heading)))),
    createElement('tbody', {}, rows.map((row) =>
      createElement('tr', {}, columns.map(([, formatCell, className]) => createElement('td', { class: className }, formatCell(row)))))));
}

export function createButton(id, className, label, handleClick, attributes = {}) {
  return createElement('button', { type: 'button', id, class: className, onclick: handleClick, ...attributes }, label);
}

export function saveFile(name, blob) {
  const url = URL.createObjectURL(blob);
  createElement('a', { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}

export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}
