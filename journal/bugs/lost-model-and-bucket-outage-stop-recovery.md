# With a lost model and the bucket down, a wiped replica stops copying that study's later models

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** after 45 s the replica lacked 78 models that a peer had. `safe-to-stop` refused, so nothing was lost. The copy continues once the bucket answers.
- **Cause:** a model counts as lost only after the bucket's answer, and `repairStudy` returns at the first page of 256 versions with an error.
- **Fix:** each pass first copies from the peers alone, in all studies, and only then asks the bucket. Simply continuing after the error would have cost one timeout of a stalled bucket for every eight lost models.
- **Test:** `TestRepairPassesALostModelWhileTheObjectStoreFails`.
- **Cost:** with an object store, a pass lists its backlog twice.
