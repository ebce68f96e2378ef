// Asks the browser not to evict the patient's key, and to install the page as an app.

import { updateState } from './store.js';

let isPersistent = false;
let installPrompt = null;

export const isStoragePersistent = () => isPersistent;
export const canInstallApp = () => Boolean(installPrompt);

const announceChange = () => updateState(() => {}, { cacheKey: 'persistence' });

async function callStorage(method) {
  isPersistent = await navigator.storage?.[method]?.().catch(() => false);
  if (isPersistent) announceChange();
}

/** Firefox asks the patient, so only a button press may call this, and nothing may wait for it. */
export const requestPersistence = () => callStorage('persist');

export function installApp() {
  installPrompt?.prompt();
  installPrompt = null;
  announceChange();
}

export function observePersistence() {
  window.addEventListener('beforeinstallprompt', (event) => {
    installPrompt = event;
    announceChange();
  });
  window.addEventListener('appinstalled', requestPersistence);
  callStorage('persisted');
}
