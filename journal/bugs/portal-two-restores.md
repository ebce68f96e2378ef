# After two restores, the portal omits a lost revocation

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** After two restores without a visit, the page neither listed a lost revocation nor showed the study as revoked. By the code, a browser that knew the first restored cluster also never followed a second restore of the same backup.
- **Cause:** Only events at or after the latest restore counted as lost, and only a descendant of the known cluster counted as a restore.
- **Fix:** An event is lost if the restored audit lacks it. Losses add up until the notice is dismissed. A cluster with a common predecessor counts as a restore.
- **Test:** `TestLostRevocationIsListedAfterSeveralRestores`, which fails without the fix.
- **Cost:** None.
