# An amendment resets the adapted clip norm

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** approving a new `cohort_size` moved `clip_norm` from 1.5 to 779.
- **Cause:** the pending configuration held the value at its submission.
- **Fix:** from cluster version 3, the ledger keeps the current clip norm if both configurations have `target_clipped_share`. The reviewer sees no change of it.
- **Test:** `TestAmendmentKeepsTheAdaptedClipNorm`, which fails without the fix.
- **Cost:** setting the clip norm of such a study takes two amendments.
