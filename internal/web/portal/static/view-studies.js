// The lists of studies, and the dialogs that grant and revoke.

import { affectsStudy, getLatestMandate, getPreviousPosition, permitsTerms, sumEarnings } from './audit.js';
import { createField, openDialog, showStatus } from './dialog.js';
import { formatCount, formatDate, formatIdentifier, formatMoney, translateKey, translateValue } from './language.js';
import { getLedgerTimeMs, grantConsent, revokeConsent } from './patient.js';
import { ALL_STUDIES } from './payload.js';
import { createButton, createElement, createUserText, renderInto } from './shared/dom.js';
import { getState } from './store.js';
import { openDeviceLink } from './view-devices.js';
import { formatEarnings } from './view-history.js';
import { formatStudy } from './view-status.js';

const DURATIONS_IN_DAYS = [30, 180, 365];
const DEFAULT_DURATION_IN_DAYS = 365;
const DAY_MS = 86_400_000;
const BADGE_CLASSES = { ACTIVE: 'success', PENDING_GRANT: 'warning', PENDING_REVOCATION: 'warning', TERMS_CHANGED: 'warning', SUSPENDED: 'warning' };

function formatPayment({ compensation, currency }) {
  return compensation === '0' ? translateKey('noPayment') : translateKey('payment', { amount: formatMoney(compensation, currency) });
}

function createTerms(study) {
  const createTerm = (key, definition) => [createElement('dt', {}, translateKey(key)), createElement('dd', {}, definition)];
  return createElement('dl', {},
    createTerm('description', createElement('blockquote', {}, createUserText(study.description.trim()))),
    createTerm('owner', study.owner),
    createTerm('purpose', formatIdentifier(study.scope.purpose)),
    createTerm('fields', createElement('ul', {}, study.scope.fields.map((field) => createElement('li', {}, formatIdentifier(field))))),
    createTerm('privacy', translateKey('privacyNotice')),
    createTerm('compensation', formatPayment(study.scope)));
}

/** The grant has the terms and the previous position as of this call, whatever a later refresh brings. */
function openGrant(studyId) {
  const { studies, audit, devices } = getState();
  const study = studies.find(({ id }) => id === studyId);
  const title = createUserText(study.title);
  if (devices.length === 0) {
    const content = [createTerms(study), createElement('p', { class: 'banner warning' }, translateKey('needsDevice'))];
    openDialog({ title, content, submitKey: 'linkDevice', handleSubmit: async () => openDeviceLink() });
    return;
  }
  const nowMs = getLedgerTimeMs();
  const mandate = getLatestMandate(audit, studyId);
  const content = [
    createTerms(study),
    createField('expiry', createElement('select', { name: 'expiryMs' }, DURATIONS_IN_DAYS.map((dayCount) =>
      createElement('option', { value: nowMs + dayCount * DAY_MS, selected: dayCount === DEFAULT_DURATION_IN_DAYS },
        translateKey(`duration.${dayCount}`, { date: formatDate(nowMs + dayCount * DAY_MS) }))))),
    createElement('fieldset', { class: 'stack' }, createElement('legend', {}, translateKey('allowedDevices')), devices.map(({ key, name }) =>
      createElement('label', {},
        createElement('input', { type: 'checkbox', name: 'device', value: key, checked: mandate?.state !== 'ACTIVE' || mandate.deviceKeys.includes(key) }),
        createUserText(name)))),
    createElement('p', { class: 'banner' }, createElement('strong', {}, translateKey('revokeAnyTime')), ' ', translateKey('notErased')),
  ];
  const previousPosition = getPreviousPosition(audit, studyId);
  const handleSubmit = async (form) => {
    const deviceKeys = form.getAll('device');
    if (deviceKeys.length === 0) return translateKey('selectDevice');
    await grantConsent({ studyId, previousPosition, scope: study.scope, expiryMs: Number(form.get('expiryMs')), deviceKeys });
    return showStatus();
  };
  openDialog({ title, content, submitKey: 'sign', handleSubmit });
}

function openRevocation(studyId) {
  openDialog({
    title: translateKey('revokeQuestion', { study: formatStudy(getState(), studyId) }), content: createElement('p', {}, translateKey('notErased')),
    submitKey: 'revoke', submitClass: 'danger', cancelKey: 'keepConsent', handleSubmit: () => revokeConsent(studyId).then(showStatus),
  });
}

/** Returns the label of the patient's consent to a study, or undefined if they never joined it. */
function getConsentState(study, mandate, pendingWrite) {
  if (pendingWrite?.grant) return 'PENDING_GRANT';
  if (pendingWrite && (mandate?.state === 'ACTIVE' || pendingWrite.studyId === study.id)) return 'PENDING_REVOCATION';
  if (mandate?.state !== 'ACTIVE') return mandate?.state;
  if (study.state === 'CLOSED') return 'CLOSED';
  return permitsTerms(mandate.scope, study.scope) ? 'ACTIVE' : 'TERMS_CHANGED';
}

function describeStudy(state, study) {
  const mandate = getLatestMandate(state.audit, study.id);
  const pendingWrite = state.pendingWrites.findLast((write) => affectsStudy(write, study.id));
  return { study, mandate, pendingWrite, consentState: getConsentState(study, mandate, pendingWrite) };
}

function createStudyCard(audit, { study, mandate, pendingWrite, consentState }) {
  const mandates = audit.mandates.filter(({ studyId }) => studyId === study.id);
  const count = formatCount(mandates.reduce((sum, { contributionCount }) => sum + contributionCount, 0));
  const isActive = mandate?.state === 'ACTIVE';
  const attributes = { 'aria-describedby': `study-title-${study.id}` };
  const buttons = [
    (pendingWrite ? pendingWrite.grant : isActive) && createButton(`revoke-${study.id}`, 'danger', translateKey('revoke'), () => openRevocation(study.id), attributes),
    !pendingWrite && study.state !== 'CLOSED' &&
      createButton(`review-${study.id}`, consentState ? '' : 'primary', translateKey(isActive ? 'reviewAgain' : 'review'), () => openGrant(study.id), attributes),
  ].filter(Boolean);
  return createElement('article', { id: `study-${study.id}`, class: 'card stack' },
    createElement('h3', { id: `study-title-${study.id}` }, createUserText(study.title)),
    consentState && createElement('p', { class: `badge ${BADGE_CLASSES[consentState] ?? ''}` },
      translateValue('state.', consentState, { date: mandate && formatDate(mandate.expiryMs) })),
    createElement('p', { class: 'muted' }, mandate ? translateKey('studyTotals', { count, amount: formatEarnings(sumEarnings(mandates)) }) : formatPayment(study.scope)),
    buttons.length > 0 && createElement('div', { class: 'row' }, buttons));
}

export function renderStudies(state) {
  const entries = state.audit ? state.studies.map((study) => describeStudy(state, study)) : [];
  const ownEntries = entries.filter(({ consentState }) => consentState);
  const openEntries = entries.filter(({ consentState, study }) => !consentState && study.state !== 'CLOSED');
  // Revoking all needs only the key, so it is offered also when the audit cannot be read.
  const canRevokeAll = !state.pendingWrites.some(({ studyId }) => studyId === ALL_STUDIES) &&
    (!state.audit || ownEntries.some(({ mandate, pendingWrite }) => mandate?.state === 'ACTIVE' || pendingWrite?.grant));
  renderInto('own-studies', state.identity && [
    createElement('div', { class: 'row spread' },
      createElement('h2', {}, translateKey('ownStudies')),
      canRevokeAll && createButton('revoke-all', 'danger', translateKey('revokeAll'), () => openRevocation(ALL_STUDIES))),
    ownEntries.length === 0 && createElement('p', { class: 'card muted' }, translateKey(state.audit ? 'noOwnStudies' : 'loading')),
    ownEntries.map((entry) => createStudyCard(state.audit, entry)),
  ]);
  renderInto('open-studies', openEntries.length > 0 && [
    createElement('h2', {}, translateKey('openStudies')),
    openEntries.map((entry) => createStudyCard(state.audit, entry)),
  ]);
}
