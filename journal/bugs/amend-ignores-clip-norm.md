# With `target_clipped_share`, amending `clip_norm` changes only the learning rate

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** `clip_norm` stayed 3, and the learning rate fell from 10 to 0.1.
- **Cause:** the rate was derived from the file's value, which was then discarded.
- **Fix:** the rate stays too, and `study amend` says that it ignores the key.
- **Test:** `TestAmendmentSaysThatItIgnoresAnAdaptedClipNorm`. The case failed at 1f132b5. The case's control expects the earlier default rate, `clip_norm / 0.3`. `TestAmendmentCarriesTheConfiguration` replaces it, and checks the proportion.
  The first test fails without the notice.
- **Cost:** none.
