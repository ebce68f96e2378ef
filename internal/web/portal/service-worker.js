// Serves the page from a cache, so that it loads, and resends pending writes,
// while the portal's server is unreachable. The server prepends PREFIX and PATHS.
//
// Every path begins with PREFIX, which names one release. A server of another release
// answers 404, so the installation fails as a whole, and the next visit repeats it.

async function fillCache() {
  await (await caches.open(PREFIX)).addAll(PATHS);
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
