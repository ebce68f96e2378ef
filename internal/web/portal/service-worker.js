// Serves the page from a cache, so that it loads, and resends pending writes,
// while the portal's server is unreachable. The server prepends PREFIX and PATHS.
//
// Every path begins with PREFIX, which names one release. A server of another release
// answers 404, so each file is retried. If one still fails, the next visit repeats the installation.

const MAX_ATTEMPT_COUNT = 10;
const RETRY_DELAY_MS = 1_000;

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
