// Reads from the ledger: the configuration, the audit, the studies and receipts.

import { copyContributions, findEndingRevocation, findMandate, listActiveMandates, parseAudit } from './audit.js';
import { fetchStudies, fetchWithKnownTerms, mergeStudies, needsCatalog, storeCatalog } from './catalog.js';
import { recordLedgerTime } from './clock.js';
import { mergeDevices } from './devices.js';
import { callLedger, fetchConfig, Rejection } from './ledger.js';
import { findEntry } from './outbox.js';
import { signAuditRequest } from './payload.js';
import { selectUnrevokedStudies } from './refused-revocations.js';
import { beginRestore, completeRestore, getMandateId, isRestoredCluster } from './restore.js';
import { sleep } from './shared/dom.js';
import { createEmptyState, getState, updateState } from './store.js';
import { parseStudy } from './study.js';

// An audit has all grants and revocations on its first page unless they reach this count.
const MAX_EVENT_COUNT_PER_PAGE = 1_000;
const MAX_PAGE_SIZE = 10_000;
const DECISION_REFRESH_TIMEOUT_MS = 3_000;
const OUTDATED_NOTICE_DELAY_MS = 2_000;

let contributionLimit = 10;
let isLedgerReachable = true;
let confirmationTimeMs = -1;
let isCatalogCurrent = false;
let contributionRetry = null;
let runningRefresh = Promise.resolve();
let queuedRefresh = null;

export const isOutdated = () => !isLedgerReachable;

/** Reports whether the ledger has accepted the key in a refresh that began at or after timeMs, a value of performance.now. */
export const isKeyConfirmedSince = (timeMs) => confirmationTimeMs >= timeMs;

/** Reports whether the ledger behind the portal has the identity's cluster ID. */
async function isClusterServing(identity) {
  try {
    await fetchPatientKey(identity);
    return true;
  } catch (error) {
    if (!(error instanceof Rejection)) throw error;
    return error.reason !== 'INVALID_ARGUMENT';
  }
}

/** A portal server may still have the description of a cluster that a restore replaced, which the page ignores. */
export async function refreshConfig() {
  const config = await fetchConfig();
  const { clusterId } = config;
  if (JSON.stringify(config) === JSON.stringify(getState().config) && !isRestoredCluster(getState(), config)) return config;
  // Descriptions do not say which of two restores of one predecessor is the later one.
  const isAmbiguous = (state) => isRestoredCluster(state, config) && !config.previousClusterIds.includes(state.identity.clusterId);
  const isConfirmed = isAmbiguous(getState()) && await isClusterServing({ ...getState().identity, clusterId });
  await updateState((state) => {
    if (state.config?.previousClusterIds?.includes(clusterId) || (isAmbiguous(state) && !isConfirmed)) return;
    if (isRestoredCluster(state, config)) beginRestore(state, clusterId);
    state.config = config;
  }, { cacheKey: `config/${clusterId}`, isForAnyOwner: true });
  return config;
}

const getRequestTimeMs = () => Date.now() + getState().clockOffsetMs;

/** Sends a request that a signed audit request authorizes, and corrects for a wrong local clock. */
async function callAsPatient(identity, procedure, request) {
  const sendRequest = async () => callLedger(procedure, { ...request, signedRequest: await signAuditRequest(identity, Math.max(0, getRequestTimeMs())) });
  try {
    return await sendRequest();
  } catch (error) {
    if (error.reason !== 'REQUEST_EXPIRED') throw error;
    const clockOffsetMs = error.timeMs - Date.now();
    await updateState((state) => { state.clockOffsetMs = clockOffsetMs; });
    return sendRequest();
  }
}

async function fetchAuditPages(identity, request) {
  const pages = [await callAsPatient(identity, 'PatientService/GetAudit', { ...request, pageSize: Math.min(contributionLimit, MAX_PAGE_SIZE) })];
  const eventCount = (pages[0].mandates?.length ?? 0) + (pages[0].revocations?.length ?? 0);
  const needsAllPages = eventCount >= MAX_EVENT_COUNT_PER_PAGE || contributionLimit > MAX_PAGE_SIZE;
  while (needsAllPages && pages.at(-1).nextPageToken) {
    pages.push(await callAsPatient(identity, 'PatientService/GetAudit', { ...request, pageSize: MAX_PAGE_SIZE, pageToken: pages.at(-1).nextPageToken }));
  }
  return pages;
}

export const fetchPatientKey = async (identity) => (await callAsPatient(identity, 'PatientService/GetAudit', { omitsContributions: true, pageSize: 1 })).patientKey;

/** Fetches the audit and the patient's own studies, usually in one call. */
async function fetchLedgerState(identity, omitsContributions) {
  const listEntries = (pages) => pages.flatMap(({ studies = [] }) => studies);
  const pages = await fetchWithKnownTerms(getState().audit?.position ?? 0,
    (knownTermsPosition) => fetchAuditPages(identity, { knownTermsPosition, omitsContributions, includesDeviceStatuses: true }),
    (fetched) => listEntries(fetched).flatMap(({ terms }) => terms));
  const audit = { ...parseAudit(pages), omitsContributions };
  const { cluster = {} } = pages[0];
  // During a rolling upgrade, a replica may report no time and no studies. It has just accepted this time.
  const ledgerTimeMs = Number(cluster.timeMs ?? getRequestTimeMs());
  recordLedgerTime(ledgerTimeMs);
  const ownStudies = listEntries(pages).map(({ study }) => study);
  const studies = ownStudies.every(Boolean) ? ownStudies : await fetchStudies({ omitsClosed: false });
  for (const { terms } of studies) terms.document ??= audit.termsDocuments[terms.hash];
  return { audit, studies: studies.map((study) => parseStudy(study, ledgerTimeMs)), ledgerTimeMs, isBenchmarkCluster: Boolean(cluster.benchmark), keyProblem: null };
}

async function refreshCatalog(identity, { audit, ledgerTimeMs }) {
  const studies = (await fetchStudies({ omitsClosed: true })).map((study) => parseStudy(study, ledgerTimeMs));
  isCatalogCurrent = true;
  await updateOwnState(identity, 'catalog', (state) => storeCatalog(state, studies, audit.position));
}

/** Applies a fetched change, unless the browser's identity has changed since the request. */
function updateOwnState(identity, cacheKey, mutate) {
  return updateState((state) => {
    const isSameIdentity = ['clusterId', 'patientId', 'keyGeneration', 'signerKey'].every((key) => String(state.identity?.[key]) === String(identity?.[key]));
    if (isSameIdentity) mutate(state);
  }, { cacheKey });
}

/** A browser whose key was replaced may be on a lost phone, so it keeps nothing about the patient. */
function deleteReplacedKey(state) {
  Object.assign(state, createEmptyState(), { keyProblem: 'replaced', outcomes: state.outcomes.filter(({ result }) => result === 'OTHER_KEY') });
}

/** Compares audit with the stored one. The page's own revocations are in the outbox. */
function recordExternalRevocations(state, audit) {
  for (const mandate of state.audit ? listActiveMandates(state.audit) : []) {
    const event = findMandate(audit, mandate)?.state === 'REVOKED' && findEndingRevocation(audit, mandate);
    const isExternal = event?.kind === 'DEVICE' || (event?.kind === 'PATIENT' && event.nonce && !findEntry(state, event));
    if (isExternal) state.externallyRevokedIds.push(getMandateId(mandate));
  }
}

async function refreshAudit(identity, omitsContributions) {
  const startTimeMs = performance.now();
  const { studies, ...fetched } = await fetchLedgerState(identity, omitsContributions);
  isLedgerReachable = true;
  confirmationTimeMs = Math.max(confirmationTimeMs, startTimeMs);
  await updateOwnState(identity, 'audit', (state) => {
    if (fetched.audit.position < Math.max(state.acknowledgedPosition, state.audit?.position ?? 0)) return;
    const earlierAudit = state.audit ?? state.beforeRestore?.audit;
    if (omitsContributions && earlierAudit) copyContributions(earlierAudit, fetched.audit);
    selectUnrevokedStudies(state, fetched.audit);
    recordExternalRevocations(state, fetched.audit);
    Object.assign(state, fetched);
    mergeStudies(state, studies);
    completeRestore(state);
    mergeDevices(state);
  });
  return fetched;
}

/** Contributions may be in an unreachable bucket. Consent never is, and does not wait for them again until they have been read. */
async function refreshAvailableAudit(identity) {
  try {
    if (!getState().audit?.omitsContributions) return await refreshAudit(identity);
  } catch (error) {
    if (error instanceof Rejection) throw error;
    reportOutdatedAudit();
  }
  const fetched = await refreshAudit(identity, true);
  // After a failure, the page still says that the contributions are unavailable.
  contributionRetry ??= refreshAudit(identity).catch(() => {}).finally(() => { contributionRetry = null; });
  return fetched;
}

async function runRefresh() {
  // The stored audit may be months old, so the first refresh does not wait for a timeout before it says so.
  const noticeTimer = setTimeout(() => isKeyConfirmedSince(0) || reportOutdatedAudit(), OUTDATED_NOTICE_DELAY_MS);
  let identity;
  try {
    await refreshConfig();
    if (!(identity = getState().identity)) return;
    const fetched = await refreshAvailableAudit(identity);
    isCatalogCurrent = false;
    if (needsCatalog(getState())) await refreshCatalog(identity, fetched);
  } catch (error) {
    isLedgerReachable = error instanceof Rejection;
    await updateOwnState(identity, isLedgerReachable ? error.reason : 'outage', (state) => {
      if (error.reason === 'STALE_KEY_GENERATION') deleteReplacedKey(state);
      else if (error.reason === 'BAD_SIGNATURE' && state.config?.previousClusterIds?.length > 0) state.keyProblem = 'lost';
      else if (isLedgerReachable) state.keyProblem = 'unknown';
    });
  } finally {
    clearTimeout(noticeTimer);
  }
}

function reportOutdatedAudit() {
  if (!getState().audit) return;
  isLedgerReachable = false;
  updateState(() => {}, { cacheKey: 'outage' });
}

/**
 * Fetches the studies and the audit. After a failure the page keeps the stored ones.
 * Refreshes do not overlap, so that they cannot fill a slow link.
 */
export function refreshState() {
  const startRefresh = () => {
    queuedRefresh = null;
    runningRefresh = runRefresh();
    return runningRefresh;
  };
  queuedRefresh ??= runningRefresh.then(startRefresh, startRefresh);
  return queuedRefresh;
}

/** Refreshes what the patient has just turned to. The page says that it may be outdated unless the ledger answers soon. */
export function refreshShownState() {
  const startTimeMs = performance.now();
  const noticeTimer = setTimeout(() => isKeyConfirmedSince(startTimeMs) || reportOutdatedAudit(), OUTDATED_NOTICE_DELAY_MS);
  return refreshState().finally(() => clearTimeout(noticeTimer));
}

/** Waits for a refresh before the patient's decision is stored. After the timeout, the stored audit serves. */
export const refreshBeforeDecision = () => Promise.race([refreshState(), sleep(DECISION_REFRESH_TIMEOUT_MS)]);

/** Fetches the open studies if the current view shows them, and the last refresh omitted them. */
export function refreshForRoute() {
  if (!isCatalogCurrent && needsCatalog(getState())) refreshState();
}

export function showMoreContributions() {
  contributionLimit *= 10;
  return refreshState();
}

/** Returns { receipt, cosigned }. receipt is the text of a file, which "fedfence verify" checks. */
export function fetchReceipt(position) {
  return callAsPatient(getState().identity, 'ReceiptService/GetReceipt', { position: String(position) });
}
