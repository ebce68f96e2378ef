// The navigation bar, the search field, and the pages of a long list.

import { formatCount, translateKey } from './language.js';
import { getRoute, setQuery, showPage, showView, VIEWS } from './navigation.js';
import { createButton, createElement, renderInto } from './shared/dom.js';
import { canEnroll } from './store.js';

const PAGE_SIZE = 8;
const SEARCHABLE_VIEWS = ['own', 'find'];

/** Removes case, apostrophes, and diacritics, which patients often omit when they type Vietnamese. */
const normalizeText = (text) => text.replace(/['’‘ʼ`´]/g, '').normalize('NFKD').toLowerCase().replace(/[\p{M}\p{Cf}]/gu, '').replaceAll('đ', 'd');

/** Returns the items in whose text, as getText returns it, every word and number of the search occurs. */
export function filterByQuery(items, getText) {
  const words = normalizeText(getRoute().query).match(/[\p{L}\p{N}]+/gu) ?? [];
  // COVID-19 and COVID 19 both become covid19.
  const joinWords = (text) => text.replace(/[\p{Pd}./]|\s+(?=\p{N})/gu, '');
  const hasAllWords = (text) => words.every((word) => text.includes(word));
  return words.length > 0 ? items.filter((item) => hasAllWords(joinWords(normalizeText(getText(item))))) : items;
}

/** Returns the items of the view's current page, and the controls that lead to the other pages. */
export function selectPage(view, items) {
  const pageCount = Math.ceil(items.length / PAGE_SIZE);
  const pageIndex = Math.min(getRoute().pageIndex, pageCount - 1);
  const createStep = (key, targetIndex) => createButton(`${view}-${key}`, '', translateKey(key), () => {
    showPage(targetIndex);
    document.getElementById(`view-${view}`).focus();
  }, { disabled: targetIndex < 0 || targetIndex >= pageCount });
  return {
    pageItems: items.slice(pageIndex * PAGE_SIZE, (pageIndex + 1) * PAGE_SIZE),
    pager: pageCount > 1 && createElement('div', { class: 'row spread' },
      createStep('previous', pageIndex - 1),
      createElement('p', { class: 'muted' }, translateKey('pageNumber', { number: pageIndex + 1, count: formatCount(pageCount) })),
      createStep('next', pageIndex + 1)),
  };
}

export function renderNavigation(state) {
  const route = getRoute();
  const isEnrolled = !canEnroll(state);
  renderInto('navigation', isEnrolled && VIEWS.map((view) =>
    createButton(`show-view-${view}`, '', translateKey(`view.${view}`), () => showView(view), { 'aria-current': view === route.view && 'page' })));
  for (const view of VIEWS) document.getElementById(`view-${view}`).hidden = !isEnrolled || view !== route.view;
  // The markup does not depend on the query, so typing never replaces the input, which would interrupt an input method.
  const label = translateKey('search').join('');
  renderInto('search', isEnrolled && state.studies.length > PAGE_SIZE && SEARCHABLE_VIEWS.includes(route.view) && createElement('input', {
    type: 'search', id: 'query', 'aria-label': label, placeholder: label, autocomplete: 'off', oninput: ({ target }) => setQuery(target.value),
  }));
  const input = document.getElementById('query');
  if (input && input.value !== route.query) input.value = route.query;
}
