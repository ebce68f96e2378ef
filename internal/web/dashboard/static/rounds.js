// The live round and the ended rounds, with the reason for every missing update.

import { createElement, createTable, renderInto } from './shared/dom.js';

const PUBLICATION_TIME_MS = 5_000;
const REFUSAL_DESCRIPTIONS = {
  not_covered: 'consent ended before the upload',
  round_closed: 'uploaded after the deadline',
  norm_exceeded: 'update exceeded the clip norm',
  wrong_length: 'update had the wrong length',
  wrong_parent: 'trained another version',
  wrong_terms: 'named other terms',
  bad_weight: 'weight was out of range',
  bad_signature: 'signature was invalid',
  overloaded: 'aggregator was overloaded',
  stale_view: 'aggregator had no ledger majority',
  unavailable: 'aggregator was unavailable',
};

export const formatCount = (count) => Number(count).toLocaleString('en');
export const formatEstimate = (estimate) => (estimate ? [estimate.value, estimate.margin].filter(Boolean).map(formatCount).join(' ± ') : '–');
const formatShare = ({ value, margin }) => `${Math.round(100 * value)}%${margin ? ` ± ${Math.ceil(100 * margin)}` : ''}`;
const formatSeconds = (seconds) => (seconds < 60 ? `${seconds} s` : `${Math.floor(seconds / 60)} min ${seconds % 60} s`);

/** Before the deadline, a device that has sent nothing is still training and has not dropped. */
function classifyDevices(counts, isBeforeDeadline) {
  const refusedCount = counts.refused.reduce((sum, { count }) => sum + count, 0);
  const silentCount = counts.selected - counts.accepted - refusedCount;
  const reasons = [
    [silentCount, isBeforeDeadline ? 'training: no upload yet' : 'dropped: no upload by the deadline'],
    ...counts.refused.map(({ code, count }) => [count, `dropped: ${REFUSAL_DESCRIPTIONS[code] ?? code}`]),
    [counts.excluded - counts.expired - counts.outliers, 'excluded: consent revoked or replaced, or patient excluded'],
    [counts.expired, 'excluded: consent expired'],
    [counts.outliers, 'excluded: outlying statistics'],
    [counts.lost, 'lost: accepted by an aggregator that failed without a working mirror'],
  ].filter(([count]) => count > 0);
  return { ...counts, dropped: refusedCount + (isBeforeDeadline ? 0 : silentCount), reasons };
}

function createReasonList({ reasons }) {
  return createElement('ul', {}, reasons.map(([count, reason]) => createElement('li', {}, createElement('strong', {}, formatCount(count)), ` ${reason}`)));
}

/** Only a round that is on time, in a study that nothing blocks, gets the color of success. */
function createRoundBadge(remainingMs, diagnostics) {
  const isBlocked = diagnostics.some(({ blocking }) => blocking);
  const seconds = formatSeconds(Math.ceil(Math.abs(remainingMs) / 1000));
  const isLate = remainingMs <= (isBlocked ? 0 : -PUBLICATION_TIME_MS);
  const text = remainingMs > 0 ? `Closes in ${seconds}` : isLate ? `Closed ${seconds} ago, not published` : 'Publishing';
  return createElement('span', { class: `badge ${isLate ? 'error' : isBlocked ? 'warning' : 'success'}` }, text);
}

function createLiveCounts(devices, uploadsWithheld) {
  return [
    createElement('dl', { class: 'counts' }, (uploadsWithheld ? ['Selected'] : ['Selected', 'Accepted', 'Dropped', 'Excluded']).map((label) =>
      createElement('div', {}, createElement('dt', {}, label), createElement('dd', { id: `live-${label.toLowerCase()}` }, formatCount(devices[label.toLowerCase()]))))),
    uploadsWithheld ? createElement('p', { class: 'muted' }, 'A private study shows its uploads once the round has ended.') : createReasonList(devices),
  ];
}

export function renderLiveRound({ study, counts, timeMs, unreachableAggregatorCount, uploadsWithheld, mandates, diagnostics }) {
  const round = study.lastRound;
  const supply = mandates && createElement('p', { class: 'muted' }, study.countsWithheld
    ? `Patients who have signed: ${formatCount(mandates.total)}. Exact counts of devices would reveal which of them contribute, so each version has an estimate.`
    : `Patients who can contribute: ${formatCount(mandates.covering)}`);
  if (!mandates || round?.state !== 'ROUND_STATE_OPEN') {
    renderInto('live-round', createElement('h2', {}, round?.state === 'ROUND_STATE_OPEN' ? `Round ${round.number}` : 'No open round'), supply);
    return;
  }
  const remainingMs = round.closeTimeMs - timeMs;
  renderInto('live-round',
    createElement('div', { class: 'row spread' }, createElement('h2', {}, `Round ${round.number}`), createRoundBadge(remainingMs, diagnostics)),
    createElement('progress', { max: round.closeTimeMs - round.openTimeMs, value: timeMs - round.openTimeMs, 'aria-label': 'Elapsed part of the round' }),
    counts && createLiveCounts(classifyDevices(counts, remainingMs > 0), uploadsWithheld),
    unreachableAggregatorCount > 0 && createElement('p', { class: 'banner warning' }, `Aggregators that did not answer: ${unreachableAggregatorCount}. Their devices are not counted.`),
    createElement('p', { class: 'muted' },
      `Parent version ${round.parentVersion} · Terms version ${round.terms.version} · Open position ${round.openPosition}`, createElement('br'),
      `Cohort size ${formatCount(study.config.cohortSize)} · Minimum contributors ${formatCount(study.config.minContributorCount)}`),
    supply);
}

export function renderEndedRounds({ countsWithheld }, rounds) {
  const rows = rounds.filter(({ state }) => state !== 'ROUND_STATE_OPEN').reverse()
    .map((round) => ({ ...round, devices: round.counts && classifyDevices(round.counts, false) }));
  const createCountColumn = (heading) => [heading, ({ devices }) => (devices ? formatCount(devices[heading.toLowerCase()]) : '–'), 'number'];
  renderInto('rounds', rows.length === 0 ? createElement('p', { class: 'muted' }, 'No round has ended.') : createTable([
    ['Round', ({ number }) => number],
    ['Outcome', (round) => (round.state === 'ROUND_STATE_PUBLISHED' ? `Version ${Number(round.parentVersion) + 1}` : `Aborted: ${round.abortReason}`), 'outcome'],
    ['Kind', ({ query }) => query?.kind.split('/')[0] ?? 'training'],
    ...(countsWithheld
      ? [['Contributors', ({ contributorEstimate }) => formatEstimate(contributorEstimate), 'number']]
      : ['Selected', 'Accepted', 'Dropped', 'Excluded'].map(createCountColumn)),
    ['Clipped', ({ clippedShare }) => (clippedShare ? formatShare(clippedShare) : '–'), 'number'],
    ...(countsWithheld ? [] : [['Reasons', ({ devices }) => devices && createReasonList(devices)]]),
  ], rows));
}
