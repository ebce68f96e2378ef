// A study in the form that the page stores.

import { parseScope } from './audit.js';

/** Reports whether the compensation budget is too low for a full round, which may exceed its cohort by 1%. */
function lacksFunds({ config, terms, compensationPaid }) {
  const { compensation, currency } = parseScope(terms.scope);
  const roundCost = BigInt(config.cohortSize + Math.ceil(config.cohortSize / 100)) * BigInt(compensation);
  return Boolean(config.compensationBudget) && BigInt(compensationPaid?.[currency] ?? 0) + roundCost > BigInt(config.compensationBudget);
}

/** Returns 'FINISHED' or 'PAUSED' if the study opens no training round, and otherwise null. */
function getInactivity(study, ledgerTimeMs) {
  if (study.state === 'STUDY_STATE_CLOSED' || Number(study.headVersion ?? 0) >= Number(study.config.versionLimit ?? Infinity)) return 'FINISHED';
  return study.state === 'STUDY_STATE_PAUSED' || Number(study.startTimeMs ?? 0) > ledgerTimeMs || lacksFunds(study) ? 'PAUSED' : null;
}

/** title, description and scope are shown only at cluster version 1, where a study has no termsDocument. */
export function parseStudy(study, ledgerTimeMs) {
  return {
    id: study.id, name: study.name, title: study.title, owner: study.owner, state: study.state.replace('STUDY_STATE_', ''),
    description: study.terms.description, scope: parseScope(study.terms.scope), minContributorCount: study.config.minContributorCount,
    termsDocument: study.terms.document, termsHash: study.terms.hash, isSuspended: study.reviewState === 'REVIEW_STATE_SUSPENDED',
    lacksOwner: Boolean(study.ownerRevoked) || Number(study.ownerExpiryMs ?? Infinity) <= ledgerTimeMs,
    inactivity: getInactivity(study, ledgerTimeMs),
  };
}
