# In Chromium, a navigation can stall while the service worker is replaced

- **Status:** open
- **Found by:** a model that repeated an upgrade from release 116244a under WebDriver.
- **Symptom:** a navigation about 2 s after another never committed, in 3 of 48 upgrades. The previous page still ran, and the new worker was active and served requests. A script that upgrades in this way also timed out in 2 of 24 runs with release 1f132b5.
- **Cause:** unknown. It is probably the browser's handover between the workers, and was not tried without WebDriver.
- **Fix:** none. An activation that does not wait for the deletion of old caches still stalled in 5 of 64 upgrades. Without `skipWaiting`, one open tab would keep every tab on the old page.
- **Test:** none, because the stall is random. No test replaces a worker.
- **Cost:** none.
