// The audit: contributions, earnings, grants, revocations and amendments.

import { listEvents, sumEarnings } from './audit.js';
import { openDialog } from './dialog.js';
import { formatCount, formatDate, formatMoney, formatTime, getLanguage, translateKey, translateValue } from './language.js';
import { fetchReceipt, showMoreContributions } from './refresh.js';
import { createButton, createElement, createUserText, renderInto, saveFile } from './shared/dom.js';
import { createScopeTerms, decodeTerms, selectText } from './terms.js';
import { formatStudy } from './view-status.js';
import { createDifferenceList, createTermsList } from './view-terms.js';

export const formatEarnings = (totals) => totals.map(([currency, minorUnits]) => formatMoney(minorUnits, currency)).join(' + ');

function createContributionItem(state, { studyId, version, timeMs, compensation, currency }) {
  return createElement('li', {},
    createElement('p', { class: 'unquoted' }, formatStudy(state, studyId)),
    createElement('div', { class: 'row spread' },
      createElement('p', { class: 'muted' }, translateKey('contribution', { version, time: formatTime(timeMs) })),
      createElement('p', { class: 'number' }, formatMoney(compensation, currency))));
}

export function renderEarnings(state) {
  const { audit } = state;
  const count = audit?.mandates.reduce((sum, { contributionCount }) => sum + contributionCount, 0);
  renderInto('earnings', audit?.mandates.length > 0 && [
    createElement('h2', {}, translateKey('earnings')),
    count === 0 ? createElement('p', { class: 'card muted' }, translateKey('noContributions')) : createElement('div', { class: 'card stack' },
      createElement('div', {},
        createElement('p', { id: 'total-earned', class: 'total' }, formatEarnings(sumEarnings(audit.mandates))),
        createElement('p', { class: 'muted' }, translateKey('earnedFrom', { count: formatCount(count) }))),
      createElement('ol', { class: 'items' }, audit.contributions.map((contribution) => createContributionItem(state, contribution))),
      audit.hasMoreContributions && createButton('show-more', 'link', translateKey('showMore'), showMoreContributions)),
  ]);
}

async function downloadReceipt(position) {
  try {
    saveFile(`receipt-${position}.tlog-proof`, new Blob([await fetchReceipt(position)]));
  } catch {
    openDialog({ title: translateKey('downloadReceipt'), content: createElement('p', {}, translateKey('receiptFailed')) });
  }
}

const createUnreadableNotice = () => createElement('p', {}, translateKey('unreadableTerms'));

function openSignedTerms({ termsDocument, scope, timeMs }) {
  const terms = termsDocument ? decodeTerms(termsDocument) : createScopeTerms({ scope });
  openDialog({
    title: translateKey('signedTerms', { date: formatDate(timeMs) }),
    content: terms ? [
      termsDocument ? createElement('h3', {}, createUserText(selectText(terms, getLanguage()).title)) : createElement('p', {}, translateKey('signedScopeNotice')),
      createTermsList(terms),
    ] : createUnreadableNotice(),
  });
}

function openAmendment({ previousDocument, termsDocument, timeMs }) {
  const [previous, next] = [previousDocument, termsDocument].map(decodeTerms);
  openDialog({ title: translateKey('amendment', { date: formatDate(timeMs) }), content: previous && next ? createDifferenceList(previous, next) : createUnreadableNotice() });
}

/** links has a [message key, handleClick] pair for each ID prefix. */
function createHistoryItem({ position, timeMs }, text, links) {
  return createElement('li', {},
    createElement('p', { id: `event-${position}` }, text),
    createElement('p', { class: 'muted' }, translateKey('eventDetail', { time: formatTime(timeMs), position })),
    createElement('div', { class: 'row' }, Object.entries(links).map(([prefix, link]) =>
      link && createButton(`${prefix}-${position}`, 'link', translateKey(link[0]), link[1], { 'aria-describedby': `event-${position}` }))));
}

function createEventItem(state, event) {
  const { kind = 'GRANT', studyId, position, expiryMs } = event;
  return createHistoryItem(event, translateValue('event.', kind, { study: formatStudy(state, studyId), date: expiryMs && formatDate(expiryMs) }), {
    signed: kind === 'GRANT' && ['showSignedTerms', () => openSignedTerms(event)],
    receipt: kind !== 'RESTORE' && ['downloadReceipt', () => downloadReceipt(position)],
  });
}

function createAmendmentItem(state, amendment) {
  const keptKey = amendment.isEditorial ? 'amendment.editorial' : 'amendment.narrowing';
  const text = translateKey(amendment.needsSignature ? 'amendment.needsSignature' : keptKey, { study: formatStudy(state, amendment.studyId) });
  return createHistoryItem(amendment, text, { amendment: ['showChanges', () => openAmendment(amendment)] });
}

export function renderHistory(state) {
  const entries = state.audit ? [...listEvents(state.audit), ...state.audit.amendments ?? []].sort((first, second) => second.position - first.position) : [];
  renderInto('history', entries.length > 0 && [
    createElement('h2', {}, translateKey('history')),
    createElement('ol', { class: 'card items' }, entries.map((entry) => (entry.previousDocument ? createAmendmentItem : createEventItem)(state, entry))),
    state.audit.revocations.length > 0 && createElement('p', { class: 'muted' }, translateKey('notErased')),
  ]);
}
