# One lost model stopped the archival of all later models of its study

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** later small models stayed in single files, and never reached the bucket. Only the log had a warning. Nothing more was lost.
- **Cause:** a study's segments of models were numbered without gaps, and each needs all 64 models. The archiver also did not report a missing file, so its repair waited for the scrub.
- **Fix:** from cluster version 3, a block with a lost model, or with a lost segment of versions, keeps its files, and the series has a gap. The repair, the scrub, the file check and backups ask the catalog which versions need files. A snapshot's recipient keeps its own segments in the sender's gaps. The block is archived after a repair. The archiver marks a missing file for repair.
  A segment without the lost model was rejected: it has another hash on a replica that has the model again, and replicas repair segments by hash.
- **Test:** `TestLostModelKeepsOnlyItsOwnBlockOutOfSegments` on real processes, with a restart, a wipe, backups and a repair. It fails without the fix, and replaces the expected-failure test. `TestGapsBetweenModelSegmentsSurviveARestartAndASnapshot` covers the catalog. No test covers the skip for a lost segment of versions.
- **Cost:** a field in the model store's progress file. The other 63 models of such a block stay on each replica's disk, and out of the bucket.
