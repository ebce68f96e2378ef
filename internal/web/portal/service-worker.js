// Serves the page from a cache, so that it loads, and resends pending writes,
// while the portal's server is unreachable. With Background Sync, it also sends the stored
// revocations of a closed page. The server prepends PREFIX and PATHS.
//
// Every path begins with PREFIX, which names one release. A server of another release
// answers 404, so each file is retried. If one still fails, the next visit repeats the installation.

const MAX_ATTEMPT_COUNT = 10;
const RETRY_DELAY_MS = 1_000;
const WRITE_TIMEOUT_MS = 60_000;

async function cacheFile(cache, path, attemptCount = 1) {
  try {
    await cache.add(path);
  } catch (error) {
    if (attemptCount === MAX_ATTEMPT_COUNT) throw error;
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    await cacheFile(cache, path, attemptCount + 1);
  }
}

async function fillCache() {
  const cache = await caches.open(PREFIX);
  await Promise.all(PATHS.map((path) => cacheFile(cache, path)));
  await self.skipWaiting();
}

async function deleteOtherCaches() {
  for (const name of await caches.keys()) {
    if (name !== PREFIX) await caches.delete(name);
  }
}

function waitForRequest(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** Reads the record of database.js, which a classic worker cannot import. It never creates the database. */
async function readRecord() {
  const request = indexedDB.open('fedfence');
  request.onupgradeneeded = () => request.transaction.abort();
  const database = await waitForRequest(request);
  return waitForRequest(database.transaction('state').objectStore('state').get(0)).finally(() => database.close());
}

/** Sends the encodings of one write until one gets a receipt. */
async function sendEncodings(encodings) {
  for (const write of encodings.filter(Boolean)) {
    const response = await fetch('/fedfence.v1.PatientService/Write', {
      method: 'POST', body: JSON.stringify({ write }), headers: { 'Content-Type': 'application/json', 'Connect-Timeout-Ms': WRITE_TIMEOUT_MS },
    });
    const { receipt, details } = await response.json();
    if (receipt) return;
    if (!details?.some(({ type }) => type === 'fedfence.v1.Rejection')) throw new Error(`Write returned status ${response.status}`);
  }
}

/**
 * Sends the pending entries of outbox.js, and the revocations of a record that no page has migrated yet. After a failure,
 * the browser repeats the event. The record stays unchanged: the page resends each write, and gets the same receipt.
 */
async function sendRevocations() {
  const pages = await self.clients.matchAll({ includeUncontrolled: true });
  if (pages.some(({ visibilityState }) => visibilityState === 'visible')) throw new Error('sync is deferred while a visible page sends the revocations');
  const { outbox = [], pendingWrites = [] } = await readRecord() ?? {};
  const attempts = [...outbox, ...pendingWrites].filter(({ answer, grant }) => !answer && !grant).map(({ signed, signedById }) => sendEncodings([signed, signedById]));
  await Promise.allSettled(attempts);
  await Promise.all(attempts);
}

self.addEventListener('sync', (event) => event.waitUntil(sendRevocations()));
self.addEventListener('install', (event) => event.waitUntil(fillCache()));
self.addEventListener('activate', (event) => event.waitUntil(deleteOtherCaches()));
self.addEventListener('fetch', (event) => {
  const { pathname } = new URL(event.request.url);
  const path = pathname === '/' ? PREFIX : pathname;
  if (event.request.method === 'GET' && PATHS.includes(path)) {
    const cached = caches.match(path, { cacheName: PREFIX, ignoreVary: true }).catch(() => null);
    event.respondWith(cached.then((response) => response ?? fetch(event.request)));
  }
});
