# A study command that got `CLUSTER_VERSION` applied after the upgrade

- **Status:** open at cluster version 1, and through replicas that still run 1f132b5; otherwise fixed
- **Found by:** a review by a model, and then repeated in a rolling upgrade of three replicas from 1f132b5.
- **Symptom:** A reviewer's exclusion, and the creation of a study with `decay_versions`, got a final `failed_precondition`. The same requests committed after the cluster version rose.
- **Cause:** A command that some replica cannot apply never enters the log, so the ledger stored no rejection.
- **Fix:** Before it answers, the server proposes a `SetStudyState` for study 0 with the same actor and `request_id`. Every build of cluster version 2 rejects that and stores the rejection. From cluster version 3, a study command with such a row gets `CLUSTER_VERSION`. The server then checks the version again, so a copy that committed first returns its result.
  Cluster version 1 stores no rejection of any command, and 116244a could not apply a new rule. Rejected on paper: answering `unavailable` there, which would make clients retry until their timeout, and break the documented refusal.
  A second tester, a model, showed two more remainders on real processes, both in the released code. A refused JSON creation or amendment commits through a replica of 1f132b5, which discards the new field. A reviewer's exclusion that such a replica refused commits after the upgrade.
- **Test:** `TestStudyCommandThatPrecededTheUpgradeStaysRejected` failed without the fix. `TestKnownBugCommandRejectedAtClusterVersion1AppliesLater` is the expected failure for the remainder.
- **Cost:** One log entry, one row and one read barrier per refused command, and one more row read per study command. A program that repeats the command after the upgrade needs a new `request_id`.
