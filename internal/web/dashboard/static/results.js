// The results of federated queries.

import { createSurvivalPlots } from './plot.js';
import { formatEstimate } from './rounds.js';
import { createButton, createElement, createTable, createUserText, renderInto } from './shared/dom.js';

/** A version's result never changes. */
const resultsByVersion = new Map();
let selectedVersion;

function createResult({ contributorCount, notes, rows, curves, error }, { version, kind, countMargin }) {
  if (!rows) return createElement('p', { class: error ? 'banner error' : 'muted' }, error ?? 'Loading…');
  return [
    createElement('p', { class: 'muted' }, [`Version ${version}: ${kind}.`, `Devices: ${formatEstimate({ value: contributorCount, margin: countMargin })}.`, ...notes].join(' ')),
    curves && createElement('div', { class: 'columns' }, createSurvivalPlots(curves)),
    createTable([['Figure', ([name]) => createUserText(name), 'outcome'], [`Value in version ${version}`, ([, value]) => value, 'number']], rows),
  ];
}

/** Shows the selected one of queries, or else the latest. fetchResult takes a version. */
export async function renderResults(queries, fetchResult) {
  const shownVersion = selectedVersion ?? queries.at(-1)?.version;
  const result = resultsByVersion.get(shownVersion);
  const selectVersion = (version) => {
    selectedVersion = version;
    renderResults(queries, fetchResult);
  };
  renderInto('results',
    createElement('h2', {}, 'Statistics and evaluation on devices'),
    createElement('div', { class: 'row' }, queries.toReversed().map(({ version, kind }) => createButton(
      `result-${version}`, '', `Version ${version}: ${kind}`, () => selectVersion(version),
      { 'aria-pressed': String(version === shownVersion) }))),
    shownVersion ? createResult(result ?? {}, queries.find(({ version }) => version === shownVersion))
      : createElement('p', { class: 'muted' }, "Run 'fedfence study statistics', 'evaluate', 'coefficients' or 'survival'."));
  if (!shownVersion || (result && (result.isLoading || result.rows))) return;
  resultsByVersion.set(shownVersion, { ...result, isLoading: true });
  try {
    resultsByVersion.set(shownVersion, await fetchResult(shownVersion));
    await renderResults(queries, fetchResult);
  } catch (error) {
    // The next poll shows the error, and tries again.
    resultsByVersion.set(shownVersion, { error: error.message });
  }
}
