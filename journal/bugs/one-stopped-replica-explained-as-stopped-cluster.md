# An error calls a cluster with one stopped replica not running

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** With one of three replicas down, `backup repair` and `backup accept-loss` said that the cluster was not running, and recommended `fedfence up`.
- **Cause:** Those commands call named replicas. The hint assumed that a call had tried all of them.
- **Fix:** `UnavailableError.IsPinned` marks such a call, and its hint refers to that replica.
- **Test:** `TestOneStoppedReplicaIsNotExplainedAsAStoppedCluster`.
- **Cost:** None.
