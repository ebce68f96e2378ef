// Starts the portal, and renders it after every change of the state.

import { ignoreDoubleTaps, preserveClicks } from './controls.js';
import { observeCosigning } from './cosigning.js';
import { resumeDeviceWrites } from './device-writes.js';
import { closeDialog, getOpenDialog } from './dialog.js';
import { getLanguage, getOtherLanguage, switchLanguage, translateKey } from './language.js';
import { getRoute, saveRoute, startNavigation } from './navigation.js';
import { resumePendingWork } from './patient.js';
import { observePersistence } from './persistence.js';
import { resumeRecoverySetup } from './recovery.js';
import { isOutdated, refreshForRoute, refreshShownState, refreshState } from './refresh.js';
import { listPendingWrites, openAnswerChannel, resumeRevocations } from './revocations.js';
import { createButton, createElement, renderInto, sleep } from './shared/dom.js';
import { getOwnerId, getState, hasStorageFailed, openStore } from './store.js';
import { renderAccount, renderEnrollment } from './view-account.js';
import { openDeviceLink, renderDevices } from './view-devices.js';
import { renderEarnings, renderHistory } from './view-history.js';
import { renderNavigation } from './view-navigation.js';
import { renderPrivacy } from './view-privacy.js';
import { renderNewRecoveryCode, renderRecoveryForm } from './view-recovery.js';
import { renderStatus } from './view-status.js';
import { renderStudies } from './view-studies.js';

const REFRESH_INTERVAL_MS = 15_000;
// Several navigations within this time share one refresh.
const NAVIGATION_REFRESH_DELAY_MS = 50;
const SECTION_RENDERERS = [
  renderNavigation, renderRecoveryForm, renderNewRecoveryCode, renderStudies, renderEarnings, renderPrivacy, renderDevices, renderHistory,
  renderAccount,
];

// A link carries a code or a device key in its fragment, which a browser never sends.
let linkCode = null;
let linkTimeMs = 0;
let linkDeviceKey = null;

let shownOwnerId = '';
let hadStorageFailed = false;
let refreshTimer;

/** The tab keeps the code until the patient submits it, because the URL loses its fragment. */
function saveLinkCode(code) {
  linkCode = code;
  try {
    sessionStorage.setItem('linkCode', code);
  } catch {
    // The browser blocks storage, which the page reports.
  }
}

function loadLinkCode() {
  try {
    return sessionStorage.getItem('linkCode') ?? '';
  } catch {
    return '';
  }
}

function readFragment() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  saveLinkCode(parameters.get('code') ?? loadLinkCode());
  linkTimeMs = performance.now();
  linkDeviceKey = parameters.get('device');
  saveRoute();
}

function renderHeader() {
  const changeLanguage = () => {
    try {
      switchLanguage();
    } finally {
      renderPage();
    }
  };
  document.documentElement.lang = getLanguage();
  document.title = translateKey('title').join('');
  renderInto('header',
    createElement('img', { src: new URL('shared/icon.svg', import.meta.url), alt: '', width: 32, height: 32 }),
    createElement('h1', { class: 'grow' }, translateKey('title')),
    createButton('language', '', translateKey('otherLanguage'), changeLanguage, { lang: getOtherLanguage() }));
}

function renderPage() {
  const state = { ...getState(), pendingWrites: listPendingWrites(getState()) };
  const hadFocus = document.activeElement !== document.body;
  renderHeader();
  renderStatus(state, linkCode, linkTimeMs);
  renderEnrollment(state, linkCode, () => saveLinkCode(''));
  for (const renderSection of SECTION_RENDERERS) renderSection(state);
  if (hadFocus && document.activeElement === document.body) document.querySelector('main').focus({ preventScroll: true });
  if (linkDeviceKey && state.identity && !getOpenDialog()) {
    openDeviceLink(linkDeviceKey);
    linkDeviceKey = null;
  }
}

function handleStateChange() {
  const ownerId = getOwnerId(getState());
  // A dialog that one patient opened must not act for another.
  if (ownerId !== shownOwnerId) closeDialog();
  if (hadStorageFailed && !hasStorageFailed()) refreshState();
  [shownOwnerId, hadStorageFailed] = [ownerId, hasStorageFailed()];
  resumeRevocations();
  resumeDeviceWrites();
  resumePendingWork();
  resumeRecoverySetup();
  renderPage();
}

function scheduleRefresh() {
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshShownState, NAVIGATION_REFRESH_DELAY_MS);
}

async function registerServiceWorker() {
  // See serviceWorkerPaths in release.go.
  const rules = { createScriptURL: () => '/service-worker-4.js' };
  const url = (window.trustedTypes?.createPolicy('service-worker', rules) ?? rules).createScriptURL('');
  // Until this succeeds, the page needs its server in order to load.
  while (await navigator.serviceWorker?.register(url).then(() => false, () => true)) await sleep(REFRESH_INTERVAL_MS);
}

async function startPortal() {
  readFragment();
  let shownView = getRoute().view;
  startNavigation(() => {
    refreshForRoute();
    if (shownView !== getRoute().view) scheduleRefresh();
    shownView = getRoute().view;
    renderPage();
  }, closeDialog);
  ignoreDoubleTaps();
  preserveClicks();
  observeCosigning(renderPage);
  observePersistence();
  openAnswerChannel();
  await openStore(handleStateChange);
  registerServiceWorker();
  window.addEventListener('hashchange', () => {
    readFragment();
    renderPage();
    refreshState();
  });
  window.addEventListener('storage', resumeRevocations);
  window.addEventListener('online', refreshState);
  document.addEventListener('visibilitychange', () => document.hidden || refreshShownState());
  window.addEventListener('focus', scheduleRefresh);
  for (let isFirst = true; ; isFirst = false) {
    const startTimeMs = performance.now();
    if (isFirst || !document.hidden) await refreshState();
    // On a slow link the interval grows, which leaves most of the link to consent writes.
    await sleep(Math.max(REFRESH_INTERVAL_MS, isOutdated() ? 0 : 3 * (performance.now() - startTimeMs)));
  }
}

// These are the newest APIs that the page uses. Safari has them from 15.4.
const isSupported = [window.BroadcastChannel, window.HTMLDialogElement, window.structuredClone, Array.prototype.findLast].every(Boolean);
if (window.isSecureContext && isSupported) startPortal();
else renderInto('status', createElement('p', { class: 'banner error' }, translateKey(isSupported ? 'insecure' : 'unsupported')));
