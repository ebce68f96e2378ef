# A site's second partition lost acknowledged updates

- **Status:** fixed, before any release. No new tester has tried this fix
- **Found by:** a tester, a model, on real processes. It was a regression of 00a52ea1.
- **Symptom:** With two aggregators in each of two sites, one site was cut off for 1.5 s, and again in the next round. That version lacked 6 to 12 of about 90 acknowledged updates, and counted no loss, in 5 of 6 runs.
- **Cause:** A mirror in the own site may replace a remote one that answers but takes no copies. The evidence was an answer between two failed batches, and never expired. Two partitions also give that evidence.
- **Fix:** The evidence counts only for 2 s after a failure, and only if the peer has answered since that failure.
- **Test:** `TestMirrorInTheOwnSiteTakesNoCopyInASecondPartition` fails without the fix. The tester's script passed 4 of 4 runs, and that of a remote mirror that takes no copies still passes. `TestKnownBugPartitionAfterRepeatedCopyFailuresKeepsBothCopiesInOneSite` shows what remains.
- **Cost:** While every remote aggregator refuses copies, uploads get a retryable error from each new failure until the next answer. That was not measured.
- **Remains:** By the code, a partition that begins within 2 s of such evidence can still lose what the site acknowledges in that time.
