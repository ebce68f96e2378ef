// A file may fail to load, as at a server of another release during a rolling upgrade.
// The browser keeps the files that did load, so each reload needs fewer.
addEventListener('error', ({ target }) => {
  // WebKit caches a failed preload across reloads, until another kind of request replaces it.
  if (target.rel === 'modulepreload') fetch(target.href).catch(() => {});
  if (target.matches?.('script, link[rel="stylesheet"]')) addEventListener('load', () => setTimeout(() => location.reload(), 1000));
}, true);
