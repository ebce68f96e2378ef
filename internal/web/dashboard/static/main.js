// Polls the dashboard's server, and renders the study.

import { Pager } from './pager.js';
import { createPlot, formatMetric } from './plot.js';
import { renderResults } from './results.js';
import { formatCount, formatEstimate, renderEndedRounds, renderLiveRound } from './rounds.js';
import { decodeBase64, encodeHex } from './shared/bytes.js';
import { createButton, createElement, createTable, createUserText, renderInto, saveFile, sleep } from './shared/dom.js';
import { formatEpsilon } from './shared/privacy.js';

const POLL_INTERVAL_MS = 1_000;
const REVIEW_DESCRIPTIONS = { UNSPECIFIED: 'never reviewed', PENDING: 'awaiting review', APPROVED: 'approved', REJECTED: 'rejected', SUSPENDED: 'suspended by the reviewer' };

const token = new URLSearchParams(location.hash.slice(1)).get('token');
const pagers = { version: new Pager('version', 0, showSelectedPages), round: new Pager('round', 1, showSelectedPages) };
let isPageRequested = true;
let refreshCount = 0;
let selectedMetric;
let downloadError;

async function fetchAuthorized(path) {
  const response = await fetch(path, { headers: { Authorization: `Bearer ${token}` } });
  if (!response.ok) throw new Error((await response.json()).message);
  return response;
}

async function downloadModel(study, version) {
  try {
    const name = `${study.name}-v${version}.safetensors`;
    const file = await (await fetchAuthorized(`/api/models/${version}`)).blob();
    const hash = encodeHex(new Uint8Array(await crypto.subtle.digest('SHA-256', await file.arrayBuffer())));
    saveFile(name, file);
    renderInto('download-hash', `SHA-256 of ${name}: `, createElement('code', {}, hash));
    downloadError = undefined;
  } catch (error) {
    downloadError = `Version ${version} was not downloaded: ${error.message}`;
  }
}

function describeReview({ reviewState, terms, pendingTerms, lastReview }) {
  const description = `Terms version ${terms.version}: ${REVIEW_DESCRIPTIONS[reviewState.replace('REVIEW_STATE_', '')] ?? reviewState}`;
  if (pendingTerms?.version > terms.version) return `${description}; version ${pendingTerms.version} awaits review`;
  const hasRejectedAmendment = lastReview?.decision === 'REVIEW_DECISION_REJECT' && reviewState !== 'REVIEW_STATE_REJECTED' && !pendingTerms;
  return hasRejectedAmendment ? `${description}; an amendment was rejected` : description;
}

function describePrivacy({ terms: { privacy }, benchmarkCluster }) {
  if (!privacy) return 'Privacy: none';
  const description = `Privacy: ε = ${formatEpsilon(privacy.budget, 'en')} over ${formatCount(BigInt(privacy.budget) / BigInt(privacy.charge))} contributions per patient`;
  return benchmarkCluster ? `${description}, void on this benchmark cluster` : description;
}

function renderHeader(study, budgets) {
  document.title = `${study.name} · Study dashboard`;
  const isBlocked = study.state === 'STUDY_STATE_ACTIVE' && !['REVIEW_STATE_UNSPECIFIED', 'REVIEW_STATE_APPROVED'].includes(study.reviewState);
  const state = (isBlocked ? study.reviewState : study.state).split('_').at(-1).toLowerCase();
  renderInto('header',
    createElement('img', { src: '/shared/icon.svg', alt: '', width: 32, height: 32 }),
    createElement('div', { class: 'grow' },
      createElement('h1', {}, createUserText(study.title)),
      createElement('p', { class: 'muted' }, `${study.name} · ${state} · ${formatCount(study.parameterCount)} parameters`),
      createElement('p', { id: 'terms-summary', class: 'muted' }, `${describeReview(study)} · ${describePrivacy(study)}`),
      createElement('p', { id: 'budgets', class: 'muted' }, budgets.filter(Boolean).join(' · ')),
      study.lastReview?.comment && createElement('p', { id: 'review-comment' }, 'Reviewer’s comment: ', createUserText(study.lastReview.comment))),
    createButton('download-head', 'primary', `Download version ${study.headVersion}`, () => downloadModel(study, study.headVersion)));
}

function renderEvaluation(evaluation) {
  const names = [...new Set(evaluation.points.flatMap(({ values }) => Object.keys(values ?? {})))];
  const name = names.includes(selectedMetric) ? selectedMetric : names[0];
  const points = evaluation.points.map(({ version, values }) => ({ version, value: values?.[name] })).filter(({ value }) => value !== undefined);
  const failure = evaluation.points.findLast(({ error }) => error);
  const selectMetric = (other) => {
    selectedMetric = other;
    renderEvaluation(evaluation);
  };
  renderInto('evaluation',
    createElement('div', { class: 'row spread' },
      createElement('h2', {}, name ? [createUserText(name), `: ${formatMetric(points.at(-1).value)} at version ${points.at(-1).version}`] : 'Evaluation'),
      names.length > 1 && createElement('div', { class: 'row' }, names.map((other, index) =>
        createButton(`metric-${index}`, '', other, () => selectMetric(other), { 'aria-pressed': String(other === name) })))),
    failure && createElement('p', { class: 'banner error' }, `Version ${failure.version} was not evaluated: ${failure.error}`),
    name && createPlot(name, points),
    evaluation.points.length === 0 && createElement('p', { class: 'muted' },
      evaluation.isEnabled ? 'Evaluating…' : 'To plot a metric for each version, start the dashboard with --evaluation-data or --evaluation-command.'));
}

function createHash(base64) {
  const digits = encodeHex(decodeBase64(base64));
  return digits ? createElement('code', { title: digits }, digits.slice(0, 10)) : '–';
}

function renderVersions(study, versions) {
  const formatIfTrained = (formatCell) => (version) => (version.round === '0' ? '–' : formatCell(version));
  renderInto('versions', createTable([
    ['Version', ({ number }) => number],
    ['Model', ({ number }) => createButton(`download-${number}`, 'link', 'Download', () => downloadModel(study, number), { 'aria-label': `Download version ${number}` })],
    ['Published', ({ publishTimeMs }) => new Date(Number(publishTimeMs)).toLocaleString('en', { dateStyle: 'medium', timeStyle: 'medium', hourCycle: 'h23' })],
    ['Round', ({ round, sourceVersion }) => (sourceVersion ? `Rollback to ${sourceVersion}` : Number(round) || '–'), 'number'],
    ['Kind', formatIfTrained(({ queryKind }) => queryKind.split('/')[0] || 'training')],
    ['Contributors', formatIfTrained((version) => (study.countsWithheld ? formatEstimate(version.contributorEstimate) : formatCount(version.contributorCount))), 'number'],
    ['Open position', formatIfTrained(({ openPosition }) => openPosition), 'number'],
    ['Pinned position', ({ pinnedPosition }) => pinnedPosition, 'number'],
    ['Hash in the ledger', ({ modelHash }) => createHash(modelHash)],
    ['Parent', ({ parentModelHash }) => createHash(parentModelHash)],
  ], versions.toReversed()));
}

function renderProgress(progress, budgets = []) {
  renderHeader(progress.study, budgets);
  renderLiveRound(progress);
  renderInto('diagnostics', progress.diagnostics.map(({ message, blocking }) =>
    createElement('p', { class: `banner ${blocking ? 'error' : 'warning'}` }, blocking && createElement('strong', {}, 'Not publishing. '), message)));
}

/**
 * Reports whether the pointer or the keyboard focus is in the tables. While it is, the
 * parts above them keep their heights, so that their changes move no row.
 */
function updateLayoutLock() {
  const isLocked = document.querySelector('#history:hover, #history :focus-visible') !== null;
  for (const element of document.querySelectorAll('#header, #overview')) {
    element.style.height = isLocked && document.querySelector('#versions table') ? `${element.getBoundingClientRect().height}px` : '';
  }
  document.getElementById('lock-notice').hidden = !isLocked;
  return isLocked;
}

function renderState({ progress, budgets, evaluation, queries, endedRoundCount, versions: { versions }, rounds: { rounds } }, keepsRows) {
  renderProgress(progress, budgets);
  renderEvaluation(evaluation);
  renderResults(queries, async (version) => (await fetchAuthorized(`/api/results/${version}`)).json());
  if (!keepsRows) {
    renderVersions(progress.study, versions);
    renderEndedRounds(progress.study, rounds);
    isPageRequested = false;
  }
  pagers.version.updateControls(progress.study.headVersion, keepsRows ? undefined : versions.at(-1).number);
  pagers.round.updateControls(endedRoundCount, keepsRows ? undefined : rounds.at(-1)?.number);
}

/** Returns { state }, or else { message } with any progress that needs no credential. */
async function fetchState() {
  const selections = Object.entries(pagers).map(([name, { selectedNumber }]) => [name, selectedNumber]);
  const query = new URLSearchParams(selections.filter(([, number]) => number !== undefined));
  try {
    return { state: await (await fetchAuthorized(`/api/state?${query}`)).json() };
  } catch (error) {
    const progress = await fetchAuthorized('/api/public-progress').then((response) => response.json()).catch(() => undefined);
    return { message: `This page is not up to date. Still trying. Cause: ${error.message}`, progress };
  }
}

async function refreshPage() {
  const refreshNumber = ++refreshCount;
  const { state, progress, message } = await fetchState();
  if (refreshNumber !== refreshCount) return;
  const isLocked = updateLayoutLock();
  if (state) renderState(state, isLocked && !isPageRequested);
  else if (progress) renderProgress(progress);
  else for (const id of ['diagnostics', 'live-round']) renderInto(id);
  renderInto('status', [message, downloadError].map((text) => text && createElement('p', { class: 'banner warning' }, text)));
}

function showSelectedPages() {
  isPageRequested = true;
  refreshPage();
}

// Another token is that of another server, perhaps for another study, so nothing that the page holds applies.
window.addEventListener('hashchange', () => location.reload());
await refreshPage();
for (;;) {
  await sleep(POLL_INTERVAL_MS);
  if (!document.hidden) await refreshPage();
}
