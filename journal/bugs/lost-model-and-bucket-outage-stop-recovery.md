# With a lost model and the bucket down, a wiped replica stops copying that study's later models

- **Status:** open
- **Found by:** a tester, a model, on real processes.
- **Symptom:** after 45 s the replica lacked 78 models that a peer had. `safe-to-stop` refused, so nothing was lost. The copy continues once the bucket answers.
- **Cause:** a model counts as lost only after the bucket's answer, and `repairStudy` returns at the first page of 256 versions with an error.
- **Fix:** none was built. If the repair simply continued, a stalled bucket would cost one timeout for every eight lost models, and delay all later studies.
- **Test:** `TestKnownBugLostModelStopsTheRepairWhileTheObjectStoreFails` shows it.
- **Cost:** none.
