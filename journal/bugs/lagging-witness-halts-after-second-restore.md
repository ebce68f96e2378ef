# The recovery from a short restore halts the whole witness if one replica had lagged

- **Status:** fixed
- **Found by:** A tester, a model, on real processes.
- **Symptom:** A replica that had been down cosigned a restore for which its peers halted. After the documented second restore, its tree halted both peers at every `resume`, and only the root key helped. After a halt that a peer caused, `verify --since` refused the checkpoint in `halt.json`.
- **Cause:** A replica compared a peer's tree only after it had committed as many records. `resume` forgot the conflict that the administrator had seen. The evidence was the peer's latest cosignature, without the ledger's signature.
- **Fix:** A replica compares its peers' trees before it commits a restore. A longer tree that an earlier cluster signed is a conflict. Confirmed records that it lacks are at both peers, so the one answer that a start needs is enough.
  `resume` stores the one peer's tree that caused the halt, and an admitted replica takes that as no answer. A peer's status has the ledger's signed checkpoint, which becomes the evidence.
- **Test:** `TestLaggingWitnessReplicaRefusesARestoreThatLacksItsPeersRecords` fails without the comparison, and without the evidence. `TestResumedWitnessMajorityContinuesBesideAConflictingReplica` fails without the stored tree.
- **Cost:** A batch with a restore is hashed twice. A restore that lacks one reachable replica's unconfirmed records halts all three at once, where it halted two of them later.
- **Rejected on paper:** Ignoring every halted peer. A peer that has just restarted is not yet halted, and a fork should stop the witness until a person has seen it.
