// The terms document of docs/reference/terms.md. The page shows only what it decodes from the bytes whose hash a grant signs.

import { decodeBase64, encodeHex } from './shared/bytes.js';

const TERMS_TAG = 'fedfence/terms/1';
const TYPED_TERMS_TAG = 'fedfence/terms/2';
const COLUMN_TYPES = ['number', 'category', 'text', 'date'];
const AGGREGATES = ['mean', 'min', 'max', 'latest', 'count', 'sum', 'daily_sum', 'date', 'age', 'segment'];
// A device enforces the hash of the model's layers, which tells a patient nothing.
const MODEL_GRAPH_EXTENSION = 'model_graph';
const SAMPLES_EXTENSION = 'samples';
const termsByDocument = new Map();

/** Returns the label of each criterion's column. Labels are a last paragraph of the description that has only lines "COLUMN: LABEL". */
function listColumnLabels(description, criteria) {
  const prefixes = criteria.map(({ column }) => `${column}: `);
  const lines = description.split('\n\n').slice(1).at(-1)?.split('\n') ?? [];
  const labelLines = lines.every((line) => prefixes.some((prefix) => line.startsWith(prefix))) ? lines : [];
  return prefixes.map((prefix) => labelLines.find((line) => line.startsWith(prefix))?.slice(prefix.length) ?? '');
}

function decodeDocument(bytes) {
  const decoder = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true });
  let offset = 0;
  const readBytes = (count) => {
    offset += count;
    if (offset > bytes.length) throw new Error(`terms document of ${bytes.length} bytes is truncated`);
    return bytes.subarray(offset - count, offset);
  };
  const readInteger = (byteCount) => BigInt(`0x${encodeHex(readBytes(byteCount))}`);
  const readText = (lengthByteCount = 2) => decoder.decode(readBytes(Number(readInteger(lengthByteCount))));
  const readList = (readElement) => Array.from({ length: Number(readInteger(2)) }, () => readElement());
  const tag = readText(1);
  if (tag !== TERMS_TAG && tag !== TYPED_TERMS_TAG) throw new Error(`terms document has the unknown domain tag ${tag}`);
  const terms = {
    purpose: readText(), compensation: String(readInteger(8)), currency: readText(),
    minContributorCount: Number(readInteger(4)), budget: readInteger(8), charge: readInteger(8),
    fields: readList(() => ({ name: readText(), columns: readList(readText) })),
    criteria: readList(() => ({ column: readText(), operator: readText(), value: readText() })),
  };
  terms.texts = readList(() => ({
    language: readText(), title: readText(), description: readText(), purposeLabel: readText(), fieldLabels: terms.fields.map(() => readText()),
  }));
  terms.declarations = [];
  if (tag === TYPED_TERMS_TAG) {
    const readFloat = () => new DataView(readBytes(8).slice().buffer).getFloat64(0);
    terms.declarations = readList(() => ({
      names: readList(readText), type: readText(), unit: readText(), values: readList(readText), min: readFloat(), max: readFloat(),
      missingCodes: readList(readText), decimalSeparator: readText(), hasExactName: readInteger(1) === 1n,
    }));
    const readShort = () => Number(readInteger(2));
    const readSource = () => ({
      column: readText(), code: readText(), aggregate: readText(), windowDays: readShort(), offsetDays: readShort(), length: readShort(), rateHz: readShort(),
    });
    const areKnown = readList(() => {
      const [name, , size] = [readText(), readText(), readShort()];
      if (name !== SAMPLES_EXTENSION) return readBytes(size) && name === MODEL_GRAPH_EXTENSION;
      const end = offset + size;
      terms.samples = { rowCount: readShort(), stepDays: readShort(), sources: readList(readSource) };
      return offset === end && terms.samples.sources.every(({ aggregate }) => AGGREGATES.includes(aggregate));
    });
    if (!areKnown.every(Boolean) || terms.declarations.some(({ type }) => !COLUMN_TYPES.includes(type))) throw new Error('terms document has an unknown extension or column type');
  }
  for (const text of terms.texts) text.columnLabels = listColumnLabels(text.description, terms.criteria);
  if (offset < bytes.length) throw new Error(`terms document has ${bytes.length - offset} trailing bytes`);
  return terms;
}

/** Returns the terms of a document in base64, or null if this page cannot show all of it. */
export function decodeTerms(termsDocument) {
  if (!termsByDocument.has(termsDocument)) {
    try {
      termsByDocument.set(termsDocument, decodeDocument(Uint8Array.from(decodeBase64(termsDocument))));
    } catch {
      return null;
    }
  }
  return termsByDocument.get(termsDocument);
}

/** Returns terms of cluster version 1, which have no document, no columns and no noise. */
export function createScopeTerms({ scope, title = '', description = '', minContributorCount }) {
  return {
    ...scope, minContributorCount, budget: 0n, charge: 0n, fields: scope.fields.map((name) => ({ name, columns: [] })), criteria: [], declarations: [],
    texts: [{ language: 'und', title, description, purposeLabel: '', fieldLabels: [], columnLabels: [] }],
  };
}

/** Returns the current terms of a study, or null as decodeTerms does. */
export const getStudyTerms = (study) => (study.termsDocument ? decodeTerms(study.termsDocument) : createScopeTerms(study));

export const getScope = ({ purpose, fields, compensation, currency }) => ({ purpose, fields: fields.map(({ name }) => name), compensation, currency });

/** Returns the text in language, else in one of its regional variants, else the original. */
export function selectText({ texts }, language) {
  return texts.find((text) => text.language === language) ?? texts.find((text) => text.language.startsWith(`${language}-`)) ?? texts[0];
}
