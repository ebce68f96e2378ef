# Latent damage in the live state of two replicas stopped the cluster

- **Status:** fixed
- **Found by:** an independent tester of the ledger, a model.
- **Symptom:** A flipped bit in a table of one replica went unnoticed by the scrub, `status` and `member safe-to-stop`. After another on a second replica, an export made both quarantine their data, and no majority remained.
  Before the fix, the case passed once on the current code, because only one of the two exited. It still reported that nothing had found the first damage.
- **Cause:** The scrub read only models and segments.
- **Fix:** Each replica reads its tables, MANIFEST and Raft log at 2 MiB/s, a minute after its start and after each pass, and at full speed for a [requested check](safe-to-stop-misses-old-corruption.md).
  Finding damage must not cause the loss that the scrub is to prevent, and `safe-to-stop` makes all replicas look at once. So a replica that finds some keeps serving, gives up the leadership, and says so in its probes and its status.
  It exits for its quarantine only after the other voters have been a majority for 5.5 s, with no damaged one of a lower name among them.
- **Remainders:** Damage that a read or an apply meets still stops the replica at once, so two replicas that are damaged within one pass can stop the cluster.
  The scrub reads through the page cache, so it sees damage on the disk only once the file is evicted.
- **Test:** `TestScrubFindsDamageThatNoReadMeets`, `TestScrubIgnoresFilesThatAreReplacedMeanwhile`, `TestDamagedMajorityDiscardsItsDataInTurn`,
  `TestDamagedReplicaKeepsItsDataWhileTheMajorityNeedsIt` and `TestRequestedCheckReplacesADamagedLog`.
- **Cost:** Up to 2 MiB/s of reads. One field in the probes and one in `ReplicaStatus`, which earlier releases ignore.
- **Expected failure:** None. Damage on a majority of the disks is a limit of the design.
