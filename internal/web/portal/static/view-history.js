// The audit: contributions, earnings, grants, revocations and amendments.

import { countContributions, getLatestMandate, listEvents, sumEarnings } from './audit.js';
import { createCodeBlock } from './controls.js';
import { describeCosigning } from './cosigning.js';
import { openDialog } from './dialog.js';
import { formatCount, formatDate, formatMoney, formatTime, getLanguage, translateKey, translateValue } from './language.js';
import { getRoute } from './navigation.js';
import { fetchReceipt, showMoreContributions } from './refresh.js';
import { createButton, createElement, createUserText, renderInto, saveFile } from './shared/dom.js';
import { createScopeTerms, decodeTerms, selectText } from './terms.js';
import { formatStudy } from './view-labels.js';
import { selectPage } from './view-navigation.js';
import { createDifferenceList, createTermsList } from './view-terms.js';

export const formatEarnings = (totals) => totals.map(([currency, minorUnits]) => formatMoney(minorUnits, currency)).join(' + ');

function createContributionItem(state, { studyId, version, timeMs, compensation, currency, queryName = 'training' }) {
  return createElement('li', {},
    createElement('p', { class: 'unquoted' }, formatStudy(state, studyId)),
    createElement('div', { class: 'row spread' },
      createElement('p', { class: 'muted' }, translateValue('contribution.', queryName, { version, time: formatTime(timeMs) })),
      createElement('p', { class: 'number' }, formatMoney(compensation, currency))));
}

export function renderEarnings(state) {
  const { audit } = state;
  const count = audit && countContributions(audit.mandates);
  const noticeKey = audit?.omitsContributions ? 'contributionsUnavailable' : count === 0 && 'noContributions';
  renderInto('earnings', audit?.mandates.length > 0 && getRoute().pageIndex === 0 && [
    createElement('h2', {}, translateKey('earnings')),
    noticeKey ? createElement('p', { class: 'card muted' }, translateKey(noticeKey)) : createElement('div', { class: 'card stack' },
      createElement('div', {},
        createElement('p', { id: 'total-earned', class: 'total' }, formatEarnings(sumEarnings(audit.mandates))),
        createElement('p', { class: 'muted' }, translateKey('earnedFrom', { count: formatCount(count) }))),
      createElement('ol', { class: 'items' }, audit.contributions.map((contribution) => createContributionItem(state, contribution))),
      audit.hasMoreContributions && createButton('show-more', 'link', translateKey('showMore'), showMoreContributions)),
  ]);
}

function openReceipt(position) {
  const fileName = `receipt-${position}.tlog-proof`;
  openDialog({
    title: translateKey('receipt'), submitKey: 'download', cancelKey: 'close',
    content: [
      createElement('p', {}, translateKey('receiptNotice')),
      createElement('p', {}, translateKey('receiptVerification')),
      createCodeBlock('verify-command', `fedfence verify ${fileName} --cluster .`),
    ],
    handleSubmit: () => fetchReceipt(position).then(({ receipt }) => saveFile(fileName, new Blob([receipt])), () => translateKey('receiptFailed')),
  });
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
function createHistoryItem({ position, timeMs, kind, studyId }, text, links, cosigningText) {
  // A removal has one event for each mandate that it ended.
  const id = kind === 'DEVICE_REMOVAL' ? `${position}-${studyId}` : position;
  // The ledger has only the time of arrival, and these writes wait as long as their sender is offline.
  const detailKey = ['PATIENT', 'DEVICE', 'DEVICE_REMOVAL'].includes(kind) ? 'revocationDetail' : 'eventDetail';
  return createElement('li', {},
    createElement('p', { id: `event-${id}` }, text),
    createElement('p', { class: 'muted' }, translateKey(detailKey, { time: formatTime(timeMs), position })),
    cosigningText && createElement('p', { id: `cosigning-${id}`, class: 'muted' }, cosigningText),
    createElement('div', { class: 'row' }, Object.entries(links).map(([prefix, link]) =>
      link && createButton(`${prefix}-${id}`, 'link', translateKey(link[0]), link[1], { 'aria-describedby': `event-${id}` }))));
}

function createEventItem(state, event) {
  const { kind = 'GRANT', studyId, position, expiryMs } = event;
  return createHistoryItem(event, translateValue('event.', kind, { study: formatStudy(state, studyId), date: expiryMs && formatDate(expiryMs) }), {
    signed: kind === 'GRANT' && ['showSignedTerms', () => openSignedTerms(event)],
    receipt: kind !== 'RESTORE' && kind !== 'EXCLUSION' && ['receipt', () => openReceipt(position)],
  }, getRoute().view === 'history' && describeCosigning(state, event));
}

function createAmendmentItem(state, amendment) {
  const keptKey = amendment.isEditorial ? 'amendment.editorial' : 'amendment.narrowing';
  const isUnsigned = getLatestMandate(state.audit, amendment.studyId)?.coverage === 'SIGNATURE_REQUIRED';
  const text = translateKey(amendment.needsSignature ? 'amendment.needsSignature' : keptKey, {
    study: formatStudy(state, amendment.studyId), effect: translateKey(isUnsigned ? 'amendment.otherNeedsSignature' : 'amendment.keepsConsent').join(''),
  });
  return createHistoryItem(amendment, text, { amendment: ['showChanges', () => openAmendment(amendment)] });
}

export function renderHistory(state) {
  const { audit } = state;
  // An audit that an earlier release stored lacks some of the lists.
  const entries = audit ? [listEvents(audit), audit.amendments, audit.authorizedKeys, audit.exclusions].flatMap((list) => list ?? []) : [];
  const { pageItems, pager } = selectPage('history', entries.sort((first, second) => second.position - first.position));
  renderInto('history', entries.length > 0 && [
    createElement('h2', {}, translateKey('history')),
    createElement('ol', { class: 'card items' },
      pageItems.map((entry) => (entry.previousDocument ? createAmendmentItem : createEventItem)(state, entry))),
    pager,
    audit.revocations.length > 0 && createElement('p', { class: 'muted' }, translateKey('notErased')),
  ]);
}
