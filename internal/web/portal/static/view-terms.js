// A study's terms in the patient's language, and the differences between two versions.

import { formatCount, formatIdentifier, formatMoney, getLanguage, translateKey, translateValue } from './language.js';
import { createElement, createUserText } from './shared/dom.js';
import { formatEpsilon, UNITS_PER_RHO } from './shared/privacy.js';
import { getStudyTerms, selectText } from './terms.js';
import { describeSamples } from './view-samples.js';

const MIN_RANGE_LENGTH = 4;
const TITLE_COLLATOR = new Intl.Collator('en', { sensitivity: 'base', ignorePunctuation: true });

function selectTitle(study) {
  const terms = getStudyTerms(study);
  return terms ? selectText(terms, getLanguage()).title : study.title;
}

/** Returns the study's title, followed by its unique name if another of studies has an equal title. */
export function getStudyTitle(study, studies) {
  const title = selectTitle(study);
  const isAmbiguous = studies.some((other) => other.id !== study.id && TITLE_COLLATOR.compare(selectTitle(other), title) === 0);
  return isAmbiguous ? `${title} (${study.name ?? study.id})` : title;
}

/** Returns the text in which a search looks, in all languages of the terms. */
export function getSearchText(study) {
  const texts = getStudyTerms(study)?.texts ?? [study];
  const values = texts.map(({ title, description, purposeLabel, fieldLabels }) => [title, description, purposeLabel, fieldLabels]);
  return [study.name, study.owner, values].join(' ');
}

export function formatPayment({ compensation, currency }) {
  return compensation === '0' ? translateKey('noPayment') : translateKey('payment', { amount: formatMoney(compensation, currency) });
}

const createLiteral = (text) => createElement('code', { class: 'literal' }, createUserText(text));

/** Groups names with consecutive numbers, such as ecg_0 to ecg_63, so that they do not hide the other columns. */
function groupColumns(columns) {
  const getSuccessor = (name) => name.replace(/\d+$/, (digits) => String(BigInt(digits) + 1n).padStart(digits.length, '0'));
  const groups = [];
  for (const name of [...columns].sort(new Intl.Collator('en', { numeric: true }).compare)) {
    if (groups.length > 0 && getSuccessor(groups.at(-1).at(-1)) === name) groups.at(-1).push(name);
    else groups.push([name]);
  }
  return groups;
}

function createColumnList(columns) {
  const describeGroup = (names) => (names.length < MIN_RANGE_LENGTH ? names.map((name) => [createLiteral(name), ' ']) :
    [translateKey('columnRange', { first: createLiteral(names[0]), last: createLiteral(names.at(-1)), count: formatCount(names.length) }), ' ']);
  return createElement('p', { class: 'muted' }, columns.length === 0 ? translateKey('columnsUnlisted') : groupColumns(columns).map(describeGroup));
}

/** A label is only the researcher's description, so the column that the device compares follows it. */
function describeCriteria({ criteria, declarations }, { columnLabels }) {
  const isDate = (column) => declarations.some(({ names, type }) => type === 'date' && names.includes(column));
  const formatDay = (date) => new Date(date).toLocaleDateString(getLanguage(), { dateStyle: 'long', timeZone: 'UTC' });
  const createItem = ({ column, operator, value }, index) => createElement('li', {},
    translateValue(isDate(column) ? 'dateCriterion.' : 'criterion.', operator, {
      column: columnLabels[index] ? createUserText(columnLabels[index]) : createLiteral(column), operator, value: isDate(column) ? formatDay(value) : createLiteral(value),
    }),
    columnLabels[index] && createColumnList([column]));
  return criteria.length > 0 && [
    createElement('ul', {}, criteria.map(createItem)),
    createElement('p', {}, translateKey('criteriaNotice')),
  ];
}

function describeDeclaration({ names, type, unit, values, min, max, missingCodes, decimalSeparator, hasExactName }) {
  const createLiterals = (texts) => createElement('span', {}, texts.map((text, index) => [index > 0 && ' ', createLiteral(text)]));
  const formatBound = (bound) => bound.toLocaleString(getLanguage(), { maximumSignificantDigits: 17 });
  const sentences = [
    translateKey(`columnType.${type}`, { values: createLiterals(values) }),
    unit && translateKey('columnUnit', { unit: createLiteral(unit) }),
    min < max && translateKey('columnBounds', { min: formatBound(min), max: formatBound(max) }),
    missingCodes.length > 0 && translateKey('columnMissingCodes', { codes: createLiterals(missingCodes) }),
    decimalSeparator && translateKey('columnDecimalSeparator', { separator: createLiteral(decimalSeparator) }),
    hasExactName && translateKey('columnExactName'),
  ];
  return createElement('li', {}, createColumnList(names), sentences.filter(Boolean).map((sentence) => [sentence, ' ']));
}

function describeDeclarations({ declarations }) {
  return declarations.length > 0 && createElement('ul', {}, declarations.map(describeDeclaration));
}

function describePrivacy({ budget, charge }) {
  if (charge === 0n) return createElement('p', { class: 'banner warning' }, createElement('strong', {}, translateKey('noNoise'), '. '), translateKey('noNoiseNotice'));
  const formatRho = (units) => (Number(units) / UNITS_PER_RHO).toLocaleString(getLanguage(), { maximumFractionDigits: 9 });
  return [
    createElement('p', {}, translateKey('noiseNotice', { count: formatCount(budget / charge), epsilon: formatEpsilon(budget, getLanguage()) })),
    createElement('p', { class: 'muted' }, translateKey('noiseParameters', { budget: formatRho(budget), charge: formatRho(charge) })),
  ];
}

/** Returns the content of each item of the terms by its message key, with one of their texts. An absent item is falsy. */
function describeTerms(terms, text) {
  const createText = (value) => createElement('bdi', { lang: text.language }, value);
  const createLabel = (label, identifier) => (label ? createText(label) : formatIdentifier(identifier));
  return {
    studyTitle: createText(text.title),
    description: text.description && createElement('blockquote', {}, createText(text.description.trim())),
    purpose: [createLabel(text.purposeLabel, terms.purpose), text.purposeLabel && [' ', createLiteral(terms.purpose)]],
    fields: createElement('ul', {}, terms.fields.map(({ name, columns }, index) =>
      createElement('li', { 'data-field': name }, createLabel(text.fieldLabels[index], name), createColumnList(columns)))),
    samples: describeSamples(terms),
    uses: translateKey('usesNotice'),
    criteria: describeCriteria(terms, text),
    declarations: describeDeclarations(terms),
    protection: describePrivacy(terms),
    minContributors: terms.minContributorCount &&
      translateKey(terms.minContributorCount === 1 ? 'singleContributorNotice' : 'minContributorsNotice', { count: formatCount(terms.minContributorCount) }),
    compensation: formatPayment(terms),
  };
}

/** extraItems has further contents by message key. The caller shows the title. */
export function createTermsList(terms, extraItems = {}) {
  const items = { ...describeTerms(terms, selectText(terms, getLanguage())), studyTitle: null, ...extraItems };
  items.declarations &&= createElement('details', {}, createElement('summary', {}, translateKey('declarationsNotice')), items.declarations);
  return createElement('dl', {}, Object.entries(items).filter(([, content]) => content).map(([key, content]) =>
    [createElement('dt', {}, translateKey(key)), createElement('dd', {}, content)]));
}

/** Returns the items whose content differs, each with its old and new content. */
function createChangedItems(previousItems, nextItems, suffix) {
  const createValue = (content) => createElement('div', {}, content || translateKey('noValue'));
  return Object.keys({ ...previousItems, ...nextItems }).map((key) => {
    const values = { oldValue: createValue(previousItems[key]), newValue: createValue(nextItems[key]) };
    return !values.oldValue.isEqualNode(values.newValue) && [
      createElement('dt', {}, translateKey(key), suffix),
      Object.entries(values).map(([valueKey, value]) => createElement('dd', { class: 'change' }, createElement('span', { class: 'muted' }, translateKey(valueKey)), value)),
    ];
  });
}

/** Returns only the items that a translation holds, which are none if the terms lack the language. */
function describeTranslation({ texts }, language) {
  const text = texts.find((other) => other.language === language);
  if (!text) return {};
  const joinLabels = (labels) => labels.filter(Boolean).join('; ');
  const values = {
    studyTitle: text.title, description: text.description, purpose: text.purposeLabel, fields: joinLabels(text.fieldLabels), criteria: joinLabels(text.columnLabels),
  };
  return Object.fromEntries(Object.entries(values).map(([key, value]) => [key, value && createUserText(value)]));
}

/** Lists the changes in the patient's language, and then those of the other translations. */
export function createDifferenceList(previous, next) {
  const [previousText, nextText] = [previous, next].map((terms) => selectText(terms, getLanguage()));
  const otherLanguages = new Set([...previous.texts, ...next.texts].filter((text) => text !== previousText && text !== nextText).map(({ language }) => language));
  return createElement('dl', {},
    createChangedItems(describeTerms(previous, previousText), describeTerms(next, nextText)),
    [...otherLanguages].map((language) => createChangedItems(describeTranslation(previous, language), describeTranslation(next, language), ` (${language})`)));
}
