# A survivor that was suspended confirmed that the ledger had stopped

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** The archive, the aggregators and a gateway were suspended together. The ledger acknowledged a revocation and was destroyed. Once they had resumed, `restore --confirm-complete` kept the mandate.
- **Cause:** Silence was the time since the last answer, whether or not the process had run.
- **Fix:** `node.RunMeter` samples the wall clock. Silence ends at the first gap of 2 s after the request that was answered, so a later pause takes no evidence away.
- **Test:** `TestSuspendedSurvivorsConfirmNoSilence`, which fails without the fix, and `TestAnswerThatWaitedDuringAPauseConfirmsNoSilence`.
- **Cost:** A survivor that stalls for 2 s within the 4 s after the ledger's end confirms nothing.
