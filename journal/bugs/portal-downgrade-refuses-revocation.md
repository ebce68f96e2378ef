# During a rolling upgrade, a browser returns to a page whose revocation is refused

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** A browser that held a recovery code's key installed the page of release 116244a, which omits `signerKey`.
- **Cause:** A browser installs any service worker that its registered path serves, and all releases used one path.
- **Fix:** The page registers `/service-worker-3.js`, which earlier servers do not have. An open tab of this release also signs again a revocation that an old tab signed without `signerKey`. An old tab alone still reports the rejection. A higher IndexedDB version was rejected: an open tab of 116244a blocks the upgrade.
- **Test:** `TestBrowserDoesNotReturnToPageOfEarlierRelease`, which fails without the fix in all three engines.
- **Cost:** After the portals are rolled back, browsers keep the newer page.
