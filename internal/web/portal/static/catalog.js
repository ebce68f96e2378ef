// The list of open studies. It can have megabytes, so it is fetched only for a patient who looks for a study.

import { callLedger } from './ledger.js';
import { getRoute } from './navigation.js';
import { getState } from './store.js';

export const needsCatalog = ({ audit }) => audit?.mandates.length === 0 || getRoute().view === 'find' || getRoute().query !== '';

/**
 * Returns the result of fetchCompact(knownTermsPosition), with the stored documents added to the
 * terms that listTerms finds in it. If the page lacks one of them, it asks again for all.
 */
export async function fetchWithKnownTerms(knownTermsPosition, fetchCompact, listTerms) {
  const result = await fetchCompact(knownTermsPosition);
  const { studies, audit } = getState();
  const documents = { ...Object.fromEntries(studies.map((study) => [study.termsHash, study.termsDocument])), ...audit?.termsDocuments };
  const compactTerms = listTerms(result).filter(({ hash, document }) => hash && !document);
  for (const terms of compactTerms) terms.document = documents[terms.hash];
  return knownTermsPosition === 0 || compactTerms.every(({ document }) => document) ? result : fetchWithKnownTerms(0, fetchCompact, listTerms);
}

export async function fetchStudies({ omitsClosed }) {
  const studies = [];
  for (let firstId = 1; firstId;) {
    const fetchPage = (knownTermsPosition) => callLedger('StudyService/ListStudies', { firstId, omitsClosed, knownTermsPosition });
    const page = await fetchWithKnownTerms(getState().catalogPosition, fetchPage, (response) => (response.studies ?? []).map(({ terms }) => terms));
    studies.push(...(page.studies ?? []));
    firstId = page.nextId;
  }
  return studies;
}

/** Returns the name of the first study that satisfies isMatch, or undefined. It fetches no terms documents. */
export async function fetchStudyName(isMatch) {
  for (let firstId = 1; firstId;) {
    const page = await callLedger('StudyService/ListStudies', { firstId, knownTermsPosition: Number.MAX_SAFE_INTEGER });
    const study = page.studies?.find(isMatch);
    if (study) return study.name;
    firstId = page.nextId;
  }
  return undefined;
}

/** Adds studies to state, in place of those with the same IDs. */
export function mergeStudies(state, studies) {
  state.studies = [...new Map([...state.studies, ...studies].map((study) => [study.id, study])).values()].sort((first, second) => first.id - second.id);
}

/** Stores the open studies. The others are closed. They stay, because a dialog, a write or its outcome may name one. */
export function storeCatalog(state, studies, position) {
  state.studies = state.studies.map((study) => ({ ...study, state: 'CLOSED', inactivity: 'FINISHED' }));
  mergeStudies(state, studies);
  state.catalogPosition = position;
}
