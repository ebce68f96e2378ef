// A file may fail to load, as at a server of another release during a rolling upgrade.
// The browser keeps the files that did load, so each reload needs fewer.
addEventListener('error', ({ target }) => {
  if (target.matches?.('script, link[rel="stylesheet"]')) addEventListener('load', () => setTimeout(() => location.reload(), 1000));
}, true);
