# A researcher's or operator's `model receipt` has no access log entry

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** The manual says that every read of a receipt is logged, but this one is not. The receipt has no patient's data.
- **Cause:** `recordManifestAccess` deliberately logs nothing for a caller who gets only the manifest's commitment.
- **Fix:** A version's receipt without the manifest is logged as `receipt`. One with the manifest stays `manifest`.
- **Test:** `TestVersionReceiptWithoutAManifestHasAnAccessEntry`.
- **Cost:** That read waits for an fsync, as other reads of staff do.
