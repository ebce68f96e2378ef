# A command that was rejected before cluster version 3 applies later

- **Status:** open at cluster version 1, through replicas that still run 1f132b5, and for [five other rejections](#other-rejections-at-cluster-version-2) at cluster version 2; otherwise fixed
- **Found by:** a review by a model, and then repeated in a rolling upgrade of three replicas from 1f132b5.
- **Symptom:** A reviewer's exclusion, and the creation of a study with `decay_versions`, got a final `failed_precondition`. The same requests committed after the cluster version rose.
- **Cause:** A command that some replica cannot apply never enters the log, so the ledger stored no rejection.
- **Fix:** Before it answers, the server proposes a `SetStudyState` for study 0 with the same actor and `request_id`. Every build of cluster version 2 rejects that and stores the rejection. From cluster version 3, a study command with such a row gets `CLUSTER_VERSION`. The server then checks the version again, so a copy that committed first returns its result.
  Cluster version 1 stores no rejection of any command, and 116244a could not apply a new rule. Rejected on paper: answering `unavailable` there, which would make clients retry until their timeout, and break the documented refusal.
  A second tester, a model, showed two more remainders on real processes, both in the released code. A refused JSON creation or amendment commits through a replica of 1f132b5, which discards the new field. A reviewer's exclusion that such a replica refused commits after the upgrade.
- **Test:** `TestStudyCommandThatPrecededTheUpgradeStaysRejected` failed without the fix. `TestKnownBugCommandRejectedAtClusterVersion1AppliesLater` is the expected failure for the remainder.
- **Cost:** One log entry, one row and one read barrier per refused command, and one more row read per study command. A program that repeats the command after the upgrade needs a new `request_id`.

## Other rejections at cluster version 2

Only cluster version 3 stores these, because replicas of 1f132b5 must apply the same log. A copy of an earlier one still applies once its cause has ended, also after the upgrade.

| Request | Rejection | A copy applies after |
| --- | --- | --- |
| [A patient's write](unauthenticated-write-applies-later.md) | `BAD_SIGNATURE` | The enrollment, rotation or authorization of its key |
| [A rollback](rejected-rollback-commits-later.md) | `NOT_FOUND`, or a missing model | The publication or repair of its source version |
| [A revocation of an unknown study](rejected-write-applies-later.md) | `NOT_FOUND` | The creation of a study with that ID |
| [A registrar's revocation, closure or key rotation](rejected-registrar-command-applies-later.md) | `NOT_FOUND` | The patient's enrollment |
| [A grant with a future previous position](conflicting-grant-applies-later.md) | `GRANT_CONFLICT` | A write of the patient at that position |

A model sent one request of each row but the rollback to an upgraded replica, while one of three processes ran 1f132b5. After the upgrade, all four copies applied, in both runs.
None did in a control that finished the upgrade first. `TestKnownBugCommandsRejectedAtClusterVersion2ApplyLater` is the expected failure for the first two rows.
