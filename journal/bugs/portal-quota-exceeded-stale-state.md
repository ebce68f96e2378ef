# With the storage quota exceeded, the portal shows a stale state without a warning

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** The page said "Consent revoked" for an active mandate in 152 of 160 samples. After the fix it did so in none.
- **Cause:** Fetched changes were not kept as unsaved, so a successful read counted as a recovery, and the stale record replaced the state.
- **Fix:** The latest fetched change of each kind is kept, and the storage has recovered only once it has them all. The page also says that it may be out of date if its first refresh takes 2 s, and beside pending writes.
- **Test:** `TestExceededQuotaKeepsCurrentStateAndWarning`, which fails without the fix.
- **Cost:** On a slow link, that notice appears until the first refresh ends.
