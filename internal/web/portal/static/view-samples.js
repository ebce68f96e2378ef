// The words for the columns that terms define from samples.

import { formatCount, translateKey, translateValue } from './language.js';
import { createElement, createUserText } from './shared/dom.js';

const createLiteral = (text) => createElement('code', { class: 'literal' }, createUserText(text));
const createPhrase = (parts) => createElement('span', {}, parts);
const formatDays = (count) => createPhrase(translateKey(count === 1 ? 'oneDay' : 'dayCount', { count: formatCount(count) }));

const MAX_LAG_DAYS = 7;

/** Mirrors GetMaxLagDays of package protocol. */
const getMaxLagDays = ({ stepDays, sources }) => (stepDays > 0 && sources.some(({ aggregate }) => ['sum', 'count'].includes(aggregate)) ? MAX_LAG_DAYS : 0);

/** Returns the age in days of the oldest sample that a source reads. */
function countDays({ rowCount, stepDays, sources }, source) {
  const segment = sources.find(({ aggregate }) => aggregate === 'segment');
  const dayCount = source.windowDays + source.offsetDays;
  if (source.windowDays === 0 || source === segment) return dayCount;
  return dayCount + (segment ? segment.windowDays + segment.offsetDays - 1 : (rowCount - 1) * stepDays + getMaxLagDays({ stepDays, sources }));
}

function describeSource({ samples, declarations }, source) {
  const { column, code, aggregate, windowDays, offsetDays, length, rateHz } = source;
  const unit = declarations.find(({ names }) => names.includes(aggregate === 'segment' ? `${column}_0` : column))?.unit;
  const hasOwnDays = aggregate === 'segment' || samples.rowCount === 1 && samples.stepDays > 0;
  const windowKey = `${hasOwnDays ? 'sampleWindow' : 'sampleRowWindow'}${offsetDays > 0 ? 'Offset' : ''}`;
  return createElement('li', { 'data-source': column },
    translateKey(windowDays === 0 && aggregate === 'latest' ? 'aggregate.constant' : `aggregate.${aggregate}`, {
      name: createPhrase(translateValue('sampleName.', code, { code })), length: formatCount(length), rate: formatCount(rateHz),
    }),
    windowDays > 0 && [' ', translateKey(windowKey, { window: formatDays(windowDays), offset: formatDays(offsetDays) })], '. ',
    createElement('span', { class: 'muted' }, createLiteral(column), ` LOINC ${code} `, unit && createLiteral(unit)));
}

/** Returns a falsy value for terms without samples. */
export function describeSamples(terms) {
  const { samples } = terms;
  if (!samples) return null;
  const dayCount = Math.max(...samples.sources.map((source) => countDays(samples, source)));
  const rows = { count: formatCount(samples.rowCount), step: formatDays(samples.stepDays) };
  return [
    createElement('ul', {}, samples.sources.map((source) => describeSource(terms, source))),
    createElement('p', {},
      samples.stepDays === 0 ? [translateKey('segmentRows', rows), ' '] : samples.rowCount > 1 && [translateKey('periodRows', rows), ' '],
      getMaxLagDays(samples) > 0 && [translateKey('samplesLag', { days: formatDays(MAX_LAG_DAYS) }), ' '],
      dayCount > 0 && [translateKey('samplesSpan', { days: formatDays(dayCount) }), ' '], translateKey('samplesNotice')),
  ];
}
