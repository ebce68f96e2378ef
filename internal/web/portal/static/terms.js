// The terms document of docs/terms.md. The page shows only what it decodes from the bytes whose hash a grant signs.

import { decodeBase64, encodeHex } from './shared/bytes.js';

const TERMS_TAG = 'fedfence/terms/1';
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
  if (tag !== TERMS_TAG) throw new Error(`terms document has the unknown domain tag ${tag}`);
  const terms = {
    purpose: readText(), compensation: String(readInteger(8)), currency: readText(),
    minContributorCount: Number(readInteger(4)), budget: readInteger(8), charge: readInteger(8),
    fields: readList(() => ({ name: readText(), columns: readList(readText) })),
    criteria: readList(() => ({ column: readText(), operator: readText(), value: readText() })),
  };
  terms.texts = readList(() => ({
    language: readText(), title: readText(), description: readText(), purposeLabel: readText(), fieldLabels: terms.fields.map(() => readText()),
  }));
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
    ...scope, minContributorCount, budget: 0n, charge: 0n, fields: scope.fields.map((name) => ({ name, columns: [] })), criteria: [],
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
