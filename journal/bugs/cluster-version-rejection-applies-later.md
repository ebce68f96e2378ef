# A command that was rejected before cluster version 3 applies later

- **Status:** fixed at cluster version 4 for every request with a validity, by [signed writes](../decisions/signed-writes.md): version 4 refuses one that names version 1 or 2. The released rules of those versions cannot change, so the rest of this file still describes a ledger that runs them, and a request of an earlier program that they rejected.
- **Found by:** a review by a model, and then repeated in a rolling upgrade of three replicas from 1f132b5.
- **Symptom:** A reviewer's exclusion, and the creation of a study with `decay_versions`, got a final `failed_precondition`. The same requests committed after the cluster version rose.
- **Cause:** A command that some replica cannot apply never enters the log, so the ledger stored no rejection.
- **Fix:** Before it answers, the server proposes a `SetStudyState` for study 0 with the same actor and `request_id`. Every build of cluster version 2 rejects that and stores the rejection. From cluster version 3, a study command with such a row gets `CLUSTER_VERSION`. The server then checks the version again, so a copy that committed first returns its result.
  Cluster version 1 stores no rejection of any command, and 116244a could not apply a new rule. Rejected on paper: answering `unavailable` there, which would make clients retry until their timeout, and break the documented refusal.
  A second tester, a model, showed two more remainders on real processes, both in the released code. A refused JSON creation or amendment commits through a replica of 1f132b5, which discards the new field. A reviewer's exclusion that such a replica refused commits after the upgrade.
- **Test:** `TestStudyCommandThatPrecededTheUpgradeStaysRejected` failed without the fix. `TestCommandRejectedAtClusterVersion1StaysRejected` covers a request with a validity, and `TestKnownBugCommandWithoutValidityRejectedAtClusterVersion1AppliesLater` the open remainder. The ledger cannot tell such a copy from a new request of an earlier program.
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
None did in a control that finished the upgrade first. `TestCommandRejectedAtClusterVersion2StaysRejected` covers the rollback with a validity.

## Why the remainder has no fix

Take two histories. In one, a ledger at version 1 or 2 rejects a request R without a validity, and stores nothing, as its released rules say. In the other, R is not sent.
After the upgrade both ledgers have the same state and log. Then R arrives: a late copy in the first history, and a new request of a program of 1716145b in the second.
R has no time, position or version, so the ledger must give both the same answer. A rejection breaks every such program, and acceptance is this bug.

| Option | Why it fails |
| --- | --- |
| Upgraded replicas store the rejection at version 2 | A replica of 1f132b5 must apply the same log. It also rejects requests itself. |
| Answer `unavailable` to such requests for some minutes after the upgrade | A stored request has no maximum delay, and earlier programs could not grant meanwhile. |
| Refuse requests without a validity at version 4 | It is the only complete fix, and breaks every program of 1716145b. |

The window is one upgrade from 1f132b5 or earlier, and the patient or the credential's holder did sign the request. The manual says to stop programs that may still repeat one.
