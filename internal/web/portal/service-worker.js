// Serves the page from a cache, so that it loads, and resends pending writes,
// while the portal's server is unreachable. The server prepends CACHE_NAME and PATHS.

async function fillCache() {
  await (await caches.open(CACHE_NAME)).addAll(PATHS);
  await self.skipWaiting();
}

async function deleteOtherCaches() {
  for (const name of await caches.keys()) {
    if (name !== CACHE_NAME) await caches.delete(name);
  }
}

self.addEventListener('install', (event) => event.waitUntil(fillCache()));
self.addEventListener('activate', (event) => event.waitUntil(deleteOtherCaches()));
self.addEventListener('fetch', (event) => {
  const { pathname } = new URL(event.request.url);
  if (event.request.method === 'GET' && PATHS.includes(pathname)) {
    event.respondWith(caches.match(pathname, { cacheName: CACHE_NAME }).then((response) => response ?? fetch(event.request)));
  }
});
