# A restarted replica resubmitted a command that had timed out, which ended a later grant

- **Status:** fixed, before any release
- **Found by:** a tester of the [volume snapshot's fix](volume-snapshot-loses-acknowledged-write.md), a model.
- **Symptom:** A closure, a device removal or a revocation of all studies timed out with its entry only in the leader's log, and all replicas crashed. The other two acknowledged a grant.
  The old leader restarted and resubmitted the command. The grant ended, and the account was closed or the device barred permanently.
- **Cause:** The resubmission had one rule for committed records and uncommitted entries: if in doubt, the revocation wins. That is right only for a command that is known to have been committed.
  The [previous fix](resubmitted-rotation-undoes-later-one.md) excluded one kind of command, and kept the rule.
- **What a replica can know:** An entry at or below its stored commit index was committed, and the ledger diverges if the majority lacks it. Beyond that index it knows nothing: the index is stored with the next write,
  so the last acknowledged entry and one that timed out leave the same disk. The majority cannot tell either, since a rolled-back volume has no evidence.
- **Fix:** The two kinds have separate rules. An uncommitted entry is resubmitted only if its sole effect is to end mandates, and each of them was granted earlier.
  A grant is earlier only if both its time and its position say so, because a new leader's time may lag, and a rolled-back majority reuses positions. Committed records are resubmitted as before, with the same comparison.
- **Options rejected:** Resubmitting no uncommitted entry loses the last acknowledged revocation after a rollback. Comparing times for closures and removals would still let a failed one bar an account or a key that has no later grant.
- **Test:** `TestUncommittedRevocationIsResubmittedOnlyIfItEndsNoLaterGrant` and `TestStartSavesTheRevocationsOfUncommittedEntries`. `TestKnownBugClosureAndDeviceRemovalBeyondTheStoredCommitIndexAreNotSaved` shows what remains.
- **Cost:** After a rollback without an archive, an acknowledged closure or device removal in the other holder's very last entries stays lost, and is not logged. So does a revocation of all studies there, if the patient has granted since.
- **Remainder:** The comparison precedes the proposal, so a grant that commits between the two is ended, as by any concurrent revocation.
