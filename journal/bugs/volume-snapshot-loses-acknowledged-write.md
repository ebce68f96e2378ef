# A replica that returned from a volume snapshot lost an acknowledged revocation

- **Status:** fixed with a log archive that answers. Without one, a revocation is missing until its other holder returns, which no protocol can prevent.
- **Found by:** an independent tester of the ledger, a model.
- **Symptom:** C was down. A and B acknowledged a revocation and crashed, and B's volume was restored from a snapshot. B and C served without A. A rejoined, `status` exited with 0,
  the mandate was active, and the next version included the patient.
- **Cause:** A snapshot keeps the file metadata, which was the only local evidence of a rollback. A then discarded what the majority lacked.
- **Fix:** Three parts.
  1. A cold start without all replicas lists the log archive's object names, which need no key. If they end beyond every reachable log, the replica waits for the others.
     It waits at most 3 s for an answer. With all replicas present it elects as before, so a stray object cannot stop the cluster for good.
  2. A returning replica saves revocations in `revocations/` before they are replaced: those of a diverged ledger, and those of uncommitted entries. Once it serves, it resubmits the ones that the majority lacks.
     It skips one that would end only a later grant. `FedfenceReplicasDiverged` fires while `quarantine/` has a diverged ledger.
  3. Such a cold start raises the Raft term to the Unix time in seconds.
- **What failed:** Saving only committed revocations would not have sufficed, because a replica stores the commit index with its next write. So the last acknowledged entry looks uncommitted after a crash.
  Resubmitting such an entry equals a delayed copy of the request, so only signed and expiring revocations qualify, and [only if they end no later grant](resubmission-ends-later-grant.md).
  With parts 1 and 2, the case passed in only 2 of 6 runs. In the two failures whose logs were read, B and C had reused the term in which A had led. Raft took A's entry for theirs, and A served with
  other records for 3 s, until the Merkle roots were compared. With part 3 it passed 6 of 6.
- **What remains impossible:** Without an archive, B and C have exactly the disks that they would have if A had crashed before the revocation. A majority must elect then, so it also elects here.
  Until A returns, the mandate is active, and a version can include the patient. If A's disk is lost too, two of three disks have failed.
- **Other remainders:**
  - The end of a reachable log is an upper bound, which counts rejected commands in unapplied entries. As many of those as lost records hide the archive's evidence.
  - Other lost records, such as grants and versions, are not resubmitted. Nor is a revocation whose signing key the majority does not know: the replica logs it.
  - A replica that was only cut off, never restarted, and never learned of the commit, replaces the entry without saving it.
- **Test:** `TestLogArchiveRevealsAVolumeSnapshotBeforeAColdStart`, `TestReturningReplicaResubmitsRevocationsThatTheMajorityLacks`, `TestStartSavesTheRevocationsOfUncommittedEntries`,
  `TestDivergedLedgerSavesItsRevocationsBeforeTheQuarantine` and `TestColdStartWithoutAllReplicasReusesNoForgottenTerm`. `TestKnownBugVolumeSnapshotWithoutArchiveHidesRevocation` shows the limit.
- **Cost:** If a replica and the archive are both down, a cold start takes 3 s instead of 0.5 s. Terms can have ten digits. A revocation that was never acknowledged can apply when its replica restarts.
