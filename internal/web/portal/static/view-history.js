// The audit: contributions, earnings, grants and revocations.

import { listEvents, sumEarnings } from './audit.js';
import { openDialog } from './dialog.js';
import { formatCount, formatDate, formatMoney, formatTime, translateKey, translateValue } from './language.js';
import { fetchReceipt, showMoreContributions } from './patient.js';
import { createButton, createElement, renderInto, saveFile } from './shared/dom.js';
import { formatStudy } from './view-status.js';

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

function createEventItem(state, { kind = 'GRANT', studyId, position, timeMs, expiryMs }) {
  return createElement('li', {},
    createElement('p', { id: `event-${position}` }, translateValue('event.', kind, { study: formatStudy(state, studyId), date: expiryMs && formatDate(expiryMs) })),
    createElement('div', { class: 'row spread' },
      createElement('p', { class: 'muted' }, translateKey('eventDetail', { time: formatTime(timeMs), position })),
      kind !== 'RESTORE' &&
        createButton(`receipt-${position}`, 'link', translateKey('downloadReceipt'), () => downloadReceipt(position), { 'aria-describedby': `event-${position}` })));
}

export function renderHistory(state) {
  const events = state.audit ? listEvents(state.audit) : [];
  renderInto('history', events.length > 0 && [
    createElement('h2', {}, translateKey('history')),
    createElement('ol', { class: 'card items' }, events.map((event) => createEventItem(state, event))),
    state.audit.revocations.length > 0 && createElement('p', { class: 'muted' }, translateKey('notErased')),
  ]);
}
