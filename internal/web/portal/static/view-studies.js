// The lists of studies, and the dialog that revokes.

import { countContributions, sumEarnings } from './audit.js';
import { describeStudy, isJoinable } from './consent-state.js';
import { openDialog, showStatus } from './dialog.js';
import { formatCount, formatDate, translateKey, translateValue } from './language.js';
import { getRoute, showView } from './navigation.js';
import { ALL_STUDIES } from './payload.js';
import { isOutdated } from './refresh.js';
import { revokeConsent } from './revocations.js';
import { createButton, createElement, createUserText, renderInto } from './shared/dom.js';
import { getState } from './store.js';
import { createDeviceStatus, lacksReadyDevice } from './view-device-status.js';
import { openGrant } from './view-grant.js';
import { formatEarnings } from './view-history.js';
import { createBanner, formatDeviceNames, formatStudy, getDeviceName } from './view-labels.js';
import { filterByQuery, selectPage } from './view-navigation.js';
import { countRemainingContributions, createStudyPrivacy } from './view-privacy.js';
import { formatPayment, getSearchText, getStudyTitle } from './view-terms.js';

const BADGE_CLASSES = {
  ACTIVE: 'success', PENDING_GRANT: 'warning', PENDING_REVOCATION: 'warning', SIGNATURE_REQUIRED: 'warning', SUSPENDED: 'warning',
  STUDY_SUSPENDED: 'warning', OWNER_INVALID: 'warning', EXCLUDED: 'warning', NO_READY_DEVICE: 'warning', UNCONFIRMED_EXPIRY: 'warning',
};

function openRevocation(studyId) {
  const state = { ...getState() };
  openDialog({
    title: translateKey('revokeQuestion', { study: formatStudy(state, studyId) }), content: createElement('p', {}, translateKey('notErased')),
    submitKey: 'revoke', submitClass: 'danger', cancelKey: 'keepConsent', handleSubmit: () => revokeConsent(studyId, { state }), handleSuccess: showStatus,
  });
}

const awaitsSignature = ({ consentState, canSign }) => consentState === 'SIGNATURE_REQUIRED' && canSign;

/** Names the first study whose amendment the patient can sign, and counts the others. */
export function createAmendmentBanner(state) {
  const [first, ...others] = state.audit ? state.studies.map((study) => describeStudy(state, study)).filter(awaitsSignature) : [];
  return first && createBanner('warning', 'amendedHeading', [
    translateKey('amendedNotice', { study: formatStudy(state, first.study.id) }),
    others.length > 0 && translateKey('otherAmendedCount', { count: formatCount(others.length) }),
    createButton(`amended-${first.study.id}`, '', translateKey('showChanges'), () => openGrant(first.study.id)),
  ]);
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
function sparesOpenRound(audit, { study, mandate, consentState }) {
  if (consentState === 'BUDGET_EXHAUSTED') {
    const followsLastContribution = ({ studyId, timeMs }) => studyId === study.id && timeMs > Math.max(mandate.timeMs, mandate.lastContributionTimeMs ?? 0);
    const allowedContribution = ({ previousDocument }) => countRemainingContributions(audit, { ...study, termsDocument: previousDocument }, mandate) > 0;
    return audit.amendments?.some((amendment) => followsLastContribution(amendment) && allowedContribution(amendment));
  }
  return consentState === 'SIGNATURE_REQUIRED' || consentState === 'OWNER_INVALID';
}

function createStudyCard(state, entry) {
  const { study, mandate, consentState } = entry;
  const mandates = state.audit.mandates.filter(({ studyId }) => studyId === study.id);
  const count = countContributions(mandates);
  const maxCount = mandate ? count + countRemainingContributions(state.audit, study, mandate) : Infinity;
  const totals = { count: formatCount(count), maxCount: formatCount(maxCount), amount: formatEarnings(sumEarnings(mandates)) };
  const totalsKey = Number.isFinite(maxCount) ? 'limitedStudyTotals' : 'studyTotals';
  const deviceNames = mandate?.state === 'ACTIVE' && formatDeviceNames(state, mandate.deviceKeys);
  const badgeState = consentState === 'ACTIVE' && lacksReadyDevice(mandate) ? 'NO_READY_DEVICE' : consentState;
  return createElement('article', { id: `study-${study.id}`, class: 'card stack' },
    createElement('h3', { id: `study-title-${study.id}` }, createUserText(getStudyTitle(study, state.studies))),
    consentState && createElement('p', { class: `badge ${BADGE_CLASSES[badgeState] ?? ''}` },
      translateValue('state.', badgeState, { date: mandate && formatDate(mandate.expiryMs) })),
    sparesOpenRound(state.audit, entry) && createElement('p', { class: 'muted' }, translateKey('openRoundNotice')),
    mandate && !entry.isInForce && entry.obstacle && createElement('p', { class: 'muted' }, translateKey(`state.${entry.obstacle}`)),
    !consentState && study.inactivity && createElement('p', { class: 'badge' }, translateKey(`inactivity.${study.inactivity}`)),
    createElement('p', { class: 'muted' }, mandate ? translateKey(state.audit.omitsContributions ? 'contributionsUnavailable' : totalsKey, totals) : formatPayment(study.scope)),
    deviceNames && createElement('p', { class: 'muted' }, translateKey('studyDevices', { names: deviceNames })),
    consentState === 'ACTIVE' && mandate.deviceKeys.map((key) => createDeviceStatus(mandate, key, getDeviceName(state, key))),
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
  const ownEntries = entries.filter(({ consentState }) => consentState)
    .sort((first, second) => awaitsSignature(second) - awaitsSignature(first) || second.isInForce - first.isInForce);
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
