# One unreadable model stops the dashboard's evaluation of all older versions

- **Status:** fixed
- **Found by:** a tester, a model, as a lead. Another model reproduced it with one version's file deleted at three replicas.
- **Symptom:** The plot had only the newer versions, and the page showed no error.
- **Cause:** A failed model read was taken for an unavailable ledger, and the same version was selected again.
- **Fix:** The read ends after 8 attempts, the page shows its error, and the other versions follow. Failed reads are retried in turn, 10 s after the latest failure.
- **Test:** `TestUnreadableModelBlocksNoOtherVersionAndIsRetried`, which fails without the fix.
- **Cost:** An outage during a model read shows as that version's error until the retry.
