// The lists of studies, and the dialog that revokes.

import { affectsStudy, countContributions, getLatestMandate, permitsTerms, sumEarnings } from './audit.js';
import { openDialog, showStatus } from './dialog.js';
import { formatCount, formatDate, translateKey, translateValue } from './language.js';
import { getRoute, showView } from './navigation.js';
import { ALL_STUDIES } from './payload.js';
import { isOutdated } from './refresh.js';
import { isSuspendedMandateRevoked } from './restore.js';
import { revokeConsent } from './revocations.js';
import { createButton, createElement, createUserText, renderInto } from './shared/dom.js';
import { getState } from './store.js';
import { getDeviceName } from './view-devices.js';
import { openGrant } from './view-grant.js';
import { formatEarnings } from './view-history.js';
import { filterByQuery, selectPage } from './view-navigation.js';
import { countRemainingContributions, createStudyPrivacy } from './view-privacy.js';
import { formatStudy } from './view-status.js';
import { formatPayment, getSearchText, getStudyTitle } from './view-terms.js';

const BADGE_CLASSES = {
  ACTIVE: 'success', PENDING_GRANT: 'warning', PENDING_REVOCATION: 'warning', SIGNATURE_REQUIRED: 'warning', SUSPENDED: 'warning',
  STUDY_SUSPENDED: 'warning', OWNER_INVALID: 'warning', EXCLUDED: 'warning',
};

const isJoinable = (study) => study.state !== 'CLOSED' && !study.isSuspended && !study.lacksOwner;

function openRevocation(studyId) {
  const state = { ...getState() };
  openDialog({
    title: translateKey('revokeQuestion', { study: formatStudy(state, studyId) }), content: createElement('p', {}, translateKey('notErased')),
    submitKey: 'revoke', submitClass: 'danger', cancelKey: 'keepConsent', handleSubmit: () => revokeConsent(studyId, { state }), handleSuccess: showStatus,
  });
}

/** Returns the label of the patient's consent to a study, or undefined if they never joined it. */
function getConsentState(study, mandate, pendingWrite) {
  if (pendingWrite?.grant) return 'PENDING_GRANT';
  if (pendingWrite && (mandate?.state === 'ACTIVE' || pendingWrite.studyId === study.id)) return 'PENDING_REVOCATION';
  if (mandate?.state !== 'ACTIVE') return mandate?.state;
  if (study.state === 'CLOSED') return 'CLOSED';
  const coverage = mandate.coverage ?? (permitsTerms(mandate.scope, study.scope) ? 'COVERING' : 'SIGNATURE_REQUIRED');
  if (coverage === 'BUDGET_EXHAUSTED' || coverage === 'EXCLUDED') return coverage;
  if (study.isSuspended) return 'STUDY_SUSPENDED';
  if (study.lacksOwner) return 'OWNER_INVALID';
  return coverage === 'COVERING' ? study.inactivity ?? 'ACTIVE' : coverage;
}

function describeStudy(state, study) {
  const { audit, pendingWrites } = state;
  const mandate = getLatestMandate(audit, study.id);
  const pendingWrite = pendingWrites.findLast((write) => affectsStudy(write, study.id));
  const consentState = getConsentState(study, mandate, pendingWrite);
  return {
    study, mandate,
    consentState: consentState === 'SUSPENDED' && isSuspendedMandateRevoked(state, mandate) ? 'REVOKED' : consentState,
    isInForce: mandate?.state === 'ACTIVE' || Boolean(pendingWrite?.grant),
    canRevoke: pendingWrite ? Boolean(pendingWrite.grant) : mandate?.state === 'ACTIVE',
    canSign: !pendingWrite && isJoinable(study) && !audit.closureTimeMs && !audit.exclusions?.some(({ studyId }) => studyId === study.id),
  };
}

function createStudyButtons({ study, mandate, consentState, canRevoke, canSign }) {
  const attributes = { 'aria-describedby': `study-title-${study.id}` };
  const signLabel = translateKey(mandate?.state === 'ACTIVE' ? 'reviewAgain' : 'review');
  const signClass = consentState || study.inactivity ? '' : 'primary';
  return (canRevoke || canSign) && createElement('div', { class: 'row' },
    canRevoke && createButton(`revoke-${study.id}`, 'danger', translateKey('revoke'), () => openRevocation(study.id), attributes),
    canSign && createButton(`review-${study.id}`, signClass, signLabel, () => openGrant(study.id), attributes));
}

/** Reports whether a state that stops contributions applies only from the next round. An amendment may have lowered a budget. */
function sparesOpenRound({ study, mandate, consentState }) {
  if (consentState === 'BUDGET_EXHAUSTED') return study.termsDocument !== mandate.termsDocument;
  return consentState === 'SIGNATURE_REQUIRED' || consentState === 'OWNER_INVALID';
}

function createStudyCard(state, entry) {
  const { study, mandate, consentState } = entry;
  const mandates = state.audit.mandates.filter(({ studyId }) => studyId === study.id);
  const count = countContributions(mandates);
  const maxCount = mandate ? count + countRemainingContributions(state.audit, study, mandate) : Infinity;
  const totals = { count: formatCount(count), maxCount: formatCount(maxCount), amount: formatEarnings(sumEarnings(mandates)) };
  const totalsKey = Number.isFinite(maxCount) ? 'limitedStudyTotals' : 'studyTotals';
  const deviceNames = mandate?.state === 'ACTIVE' && mandate.deviceKeys.map((key) => getDeviceName(state, key)).join(', ');
  return createElement('article', { id: `study-${study.id}`, class: 'card stack' },
    createElement('h3', { id: `study-title-${study.id}` }, createUserText(getStudyTitle(study, state.studies))),
    consentState && createElement('p', { class: `badge ${BADGE_CLASSES[consentState] ?? ''}` },
      translateValue('state.', consentState, { date: mandate && formatDate(mandate.expiryMs) })),
    sparesOpenRound(entry) && createElement('p', { class: 'muted' }, translateKey('openRoundNotice')),
    !consentState && study.inactivity && createElement('p', { class: 'badge' }, translateKey(`inactivity.${study.inactivity}`)),
    createElement('p', { class: 'muted' }, mandate ? translateKey(state.audit.omitsContributions ? 'contributionsUnavailable' : totalsKey, totals) : formatPayment(study.scope)),
    deviceNames && createElement('p', { class: 'muted' }, translateKey('studyDevices', { names: createUserText(deviceNames) })),
    createStudyPrivacy(state.audit, study, mandate),
    createStudyButtons(entry));
}

/** Returns the view's current page of the entries that match the search, and a button that leads to the other list's matches. */
function createStudyList(state, view, entriesByView, emptyKey) {
  const listMatches = (name) => filterByQuery(entriesByView[name], ({ study }) => getSearchText(study));
  const { pageItems, pager } = selectPage(view, listMatches(view));
  const otherView = view === 'own' ? 'find' : 'own';
  const otherCount = getRoute().query ? listMatches(otherView).length : 0;
  return [
    pageItems.length === 0 && createElement('p', { class: 'card muted' }, translateKey(entriesByView[view].length > 0 ? 'noMatches' : emptyKey)),
    otherCount > 0 && createButton(`matches-${otherView}`, 'link', translateKey(`otherMatches.${otherView}`, { count: formatCount(otherCount) }),
      () => showView(otherView, getRoute().query)),
    pageItems.map((entry) => createStudyCard(state, entry)),
    pager,
  ];
}

export function renderStudies(state) {
  const entries = state.audit ? state.studies.map((study) => describeStudy(state, study)) : [];
  const ownEntries = entries.filter(({ consentState }) => consentState).sort((first, second) => second.isInForce - first.isInForce);
  const openEntries = entries.filter(({ consentState, study }) => !consentState && isJoinable(study) && !state.audit.closureTimeMs)
    .sort((first, second) => Boolean(first.study.inactivity) - Boolean(second.study.inactivity));
  const entriesByView = { own: ownEntries, find: openEntries };
  // Revoking all needs only the key, so it is offered also when the audit cannot be read.
  const canRevokeAll = !state.pendingWrites.some(({ studyId }) => studyId === ALL_STUDIES) &&
    (!state.audit || isOutdated() || Boolean(state.keyProblem) || ownEntries.some(({ isInForce }) => isInForce));
  const missingAuditKey = !state.audit && (state.keyProblem ? 'noAudit' : 'loading');
  renderInto('own-studies', state.identity && [
    createElement('div', { class: 'row spread' },
      createElement('h2', {}, translateKey('ownStudies')),
      canRevokeAll && createButton('revoke-all', 'danger', translateKey('revokeAll'), () => openRevocation(ALL_STUDIES))),
    createStudyList(state, 'own', entriesByView, missingAuditKey || 'noOwnStudies'),
    ownEntries.length === 0 && openEntries.length > 0 && createButton('find-study', 'primary', translateKey('findStudy'), () => showView('find')),
  ]);
  renderInto('open-studies', state.identity && [
    createElement('h2', {}, translateKey('openStudies')),
    createStudyList(state, 'find', entriesByView, missingAuditKey || (state.catalogPosition ? 'noOpenStudies' : 'loading')),
  ]);
}
