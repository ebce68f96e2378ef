# "You revoked consent for all studies" stays above a later mandate

- **Status:** fixed
- **Found by:** a model that used the pages as a new patient and researcher.
- **Symptom:** the banner stayed after another browser granted.
- **Cause:** outcomes were not compared with the audit.
- **Fix:** a saved outcome is shown only while the audit agrees.
- **Test:** `TestRemovedDeviceIsNotOfferedByAnotherBrowserThatLinkedIt`, seen to fail in Chromium with the fix removed.
- **Cost:** none.
