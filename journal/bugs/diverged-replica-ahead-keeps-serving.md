# A diverged replica with more records than the majority kept serving

- **Status:** fixed
- **Found by:** the independent tester of the ledger, a model.
- **Symptom:** It signed checkpoints of its own records, `status` named the majority as diverged, and its acknowledgements made the leader panic.
- **Cause:** Roots were compared only at the replica's own position, which the others never reached. Raft never compares committed entries.
- **Fix:** A replica halts if its admission contradicts its committed entries, before it serves. One that is serving recovers again when an append contradicts them. Roots are compared at the
  lowest position at which a member differs. The others ignore an acknowledgement beyond their log, and a membership that contradicts it. A panic of the core stops the replica on any goroutine.
- **Test:** `TestReplicaWithOtherCommittedEntriesHalts`, `TestReplicaWithMoreRecordsThanTheMajorityHalts` and `TestRecoveredPanicOfCoreStopsReplica` failed without the fix.
  The case and its control passed on a build that did not yet detect a restore in place.
- **Cost:** One look-up of a term for each appended entry; not measured.
