// The patient's audit in the form that the page stores, and questions about it.
// Amounts stay decimal strings, because a sum may exceed the integers of a double.

import { ALL_STUDIES } from './payload.js';
import { decodeBase64, encodeHex } from './shared/bytes.js';

export const parseScope = (scope) => ({ compensation: '0', ...scope });
const parseBytes = (base64) => encodeHex(decodeBase64(base64));
const parseRecord = ({ position, timeMs = 0 }) => ({ position: Number(position), timeMs: Number(timeMs) });
const parseDeviceStatus = ({ state = 'UNSPECIFIED', column = '', timeMs = 0 }) => ({ state: state.replace('DEVICE_STATE_', ''), column, timeMs: Number(timeMs) });

/** Returns each version of terms with its study, by the key "STUDY/VERSION". Several pages may list one study. */
function indexTerms(studies) {
  return new Map(studies.flatMap(({ studyId, terms = [] }) => terms.map((version) => [`${studyId}/${version.version}`, { studyId, ...version }])));
}

function listAmendments(termsByKey) {
  return [...termsByKey.values()].filter(({ approvalPosition }) => approvalPosition).map((terms) => ({
    studyId: terms.studyId, position: Number(terms.approvalPosition), timeMs: Number(terms.approvalTimeMs ?? 0),
    previousDocument: termsByKey.get(`${terms.studyId}/${terms.version - 1}`)?.document, termsDocument: terms.document,
    needsSignature: terms.consentPosition === terms.approvalPosition, isEditorial: Boolean(terms.editorial),
  })).filter(({ previousDocument }) => previousDocument);
}

function listExclusions(studies) {
  const exclusionsByStudy = new Map(studies.filter(({ exclusion }) => exclusion).map(({ studyId, exclusion }) => [studyId, exclusion]));
  return [...exclusionsByStudy].map(([studyId, exclusion]) => ({ studyId, kind: 'EXCLUSION', ...parseRecord(exclusion) }));
}

/** Merges the pages of a GetAudit call. Protobuf JSON omits zero values and empty lists. */
export function parseAudit(pages) {
  const concatenate = (key) => pages.flatMap((page) => page[key] ?? []);
  const termsByKey = indexTerms(concatenate('studies'));
  return {
    position: Number(pages[0].position),
    hasMoreContributions: Boolean(pages.at(-1).nextPageToken),
    patientKey: pages[0].patientKey, closureTimeMs: Number(pages[0].closureTimeMs ?? 0),
    keyPosition: Number(pages[0].keyPosition ?? 0), clusterVersion: pages[0].cluster?.clusterVersion ?? 0,
    awaitsReconciliation: Boolean(pages[0].cluster?.awaitsReconciliation),
    areLostRoundsCharged: concatenate('studies').some(({ study }) => study?.resumeVersion),
    devices: concatenate('devices').map((device) => ({
      key: parseBytes(device.publicKey), linkPosition: Number(device.linkPosition ?? 0), isRemoved: Boolean(device.removalPosition),
    })),
    authorizedKeys: concatenate('authorizedKeys').map((key) => ({ ...key, ...parseRecord(key), kind: 'KEY_AUTHORIZATION' })),
    exclusions: listExclusions(concatenate('studies')),
    termsDocuments: Object.fromEntries([...termsByKey.values()].map(({ hash, document }) => [hash, document])),
    amendments: listAmendments(termsByKey),
    spentByStudy: Object.fromEntries(concatenate('studies').reverse().map(({ studyId, spent = '0' }) => [studyId, spent])),
    mandates: concatenate('mandates').map((mandate) => ({
      studyId: mandate.mandate.studyId, state: mandate.state.replace('MANDATE_STATE_', ''), scope: parseScope(mandate.scope),
      position: Number(mandate.grantPosition), timeMs: Number(mandate.grantTimeMs ?? 0), expiryMs: Number(mandate.expiryMs),
      deviceKeys: mandate.deviceKeys.map(parseBytes), deviceStatuses: mandate.deviceStatuses?.map(parseDeviceStatus),
      lastContributionTimeMs: Number(mandate.lastContributionTimeMs ?? 0),
      contributionCount: Number(mandate.contributionCount ?? 0), earned: mandate.earned ?? '0', coverage: mandate.coverage?.replace('COVERAGE_', ''),
      termsDocument: mandate.termsHash && termsByKey.get(`${mandate.mandate.studyId}/${mandate.termsVersion}`).document,
    })),
    revocations: concatenate('revocations').map((revocation) => ({
      studyId: revocation.studyId ?? ALL_STUDIES, kind: revocation.kind.replace('REVOCATION_KIND_', ''),
      nonce: revocation.nonce && parseBytes(revocation.nonce), ...parseRecord(revocation),
    })),
    contributions: concatenate('contributions').map((contribution) => ({
      studyId: contribution.mandate.studyId, version: contribution.version, position: Number(contribution.pinnedPosition),
      timeMs: Number(contribution.publishTimeMs), compensation: contribution.compensation ?? '0', currency: contribution.currency,
      queryName: contribution.queryKind?.split('/')[0],
    })).sort((first, second) => second.position - first.position),
  };
}

/** Reports whether a grant or revocation concerns the study. */
export const affectsStudy = (event, studyId) => event.studyId === studyId || event.studyId === ALL_STUDIES;

/** Returns the grants and revocations, newest first. */
export function listEvents(audit) {
  return [...audit.mandates, ...audit.revocations].sort((first, second) => second.position - first.position);
}

/** The time distinguishes the events of a restored cluster, which reuses positions. */
export function hasEvent({ mandates, revocations }, { position, timeMs, studyId }) {
  const isSame = (other) => other.position === position && other.timeMs === timeMs && other.studyId === studyId;
  return mandates.some(isSame) || revocations.some((other) => other.kind !== 'RESTORE' && isSame(other));
}

/** Returns the position that the patient's next grant for the study must name. */
export function getPreviousPosition(audit, studyId) {
  return listEvents(audit).find((event) => affectsStudy(event, studyId))?.position ?? 0;
}

export const getLatestMandate = (audit, studyId) => listEvents(audit).find((event) => event.scope && event.studyId === studyId);

export const findEndingRevocation = (audit, { position, studyId }) => audit.revocations.find((event) => event.position > position && affectsStudy(event, studyId));

export const listActiveMandates = (audit) => audit.mandates.filter(({ state }) => state === 'ACTIVE');
export const countContributions = (mandates) => mandates.reduce((sum, { contributionCount }) => sum + contributionCount, 0);

export const findMandate = (audit, { position, timeMs }) => audit.mandates.find((other) => other.position === position && other.timeMs === timeMs);

/** Gives an audit that omits contributions the counts of an earlier one. They are lower bounds, which the page does not show. */
export function copyContributions(earlierAudit, audit) {
  for (const mandate of audit.mandates) {
    const { contributionCount = 0, lastContributionTimeMs = 0 } = findMandate(earlierAudit, mandate) ?? {};
    Object.assign(mandate, { contributionCount, lastContributionTimeMs });
  }
}

/** Adds an acknowledged write to an audit that predates it, so that the page is right even if no new audit arrives. */
export function applyReceipt(audit, write, receipt) {
  const event = { studyId: write.studyId, ...parseRecord(receipt) };
  if (audit.position >= event.position || hasEvent(audit, event)) return;
  const isEnded = ({ position, studyId, deviceKeys }) => position < event.position && (affectsStudy(write, studyId) || deviceKeys.includes(write.deviceKey));
  const ended = listActiveMandates(audit).filter(isEnded);
  for (const mandate of ended) mandate.state = write.grant ? 'SUPERSEDED' : 'REVOKED';
  if (write.grant) {
    audit.mandates.push({ ...write.grant, ...event, state: 'ACTIVE', contributionCount: 0, earned: '0' });
  } else if (write.deviceKey) {
    audit.revocations.push(...ended.map(({ studyId }) => ({ ...event, studyId, nonce: write.nonce, kind: 'DEVICE_REMOVAL' })));
    audit.devices = [...audit.devices?.filter(({ key }) => key !== write.deviceKey) ?? [], { key: write.deviceKey, linkPosition: 0, isRemoved: true }];
  } else if (write.studyId !== null) {
    audit.revocations.push({ ...event, nonce: write.nonce, kind: 'PATIENT' });
  }
}

/** Reports whether a mandate's scope allows a study's terms. It selects the label of a mandate whose coverage the ledger has not reported. */
export function permitsTerms(mandate, terms) {
  return mandate.purpose === terms.purpose && mandate.currency === terms.currency &&
    BigInt(terms.compensation) >= BigInt(mandate.compensation) && terms.fields.every((field) => mandate.fields.includes(field));
}

/** Returns [currency, minor units] pairs. */
export function sumEarnings(mandates) {
  const totals = new Map();
  for (const { scope, earned } of mandates) totals.set(scope.currency, (totals.get(scope.currency) ?? 0n) + BigInt(earned));
  return [...totals];
}
