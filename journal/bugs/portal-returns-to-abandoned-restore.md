# A stale portal server moves the page to an abandoned restore

- **Status:** fixed
- **Found by:** a model that tested the fixes of the portal independently.
- **Symptom:** After one backup was restored twice, the page listed an active mandate as lost.
- **Cause:** [The fix for several restores](portal-two-restores.md) followed any cluster with a common predecessor, in both directions. Every pending grant counted as lost.
- **Fix:** The page follows a cluster that does not descend from its own only once the ledger accepts that cluster ID. A pending grant that the restored audit has is not lost.
- **Test:** `TestDescriptionOfAbandonedRestoreIsIgnored`, which fails without the fix.
- **Cost:** One more request at such a server.
