# A partitioned coordinator overfilled the cohort, and the surplus was lost

- **Status:** fixed
- **Found by:** invariant 13, in schedule 16 of `bench generate-faults workloads/faults.json` at scale 0.15. A version lacked 12 of 88 acknowledged updates, after the round had selected 143 devices for a cohort of 75.
- **Cause:** a coordinator that was cut off from all servers kept granting itself quota until its view was stale, for up to 2 s. Its successor did not know those blocks, and granted them again.
  A manifest may hold only 101% of the cohort, so the surplus was dropped. A coordinator that was cut off only from the ledger also kept granting quota after its successor had counted.
- **Fix:** two processes know of each block before a ticket uses it: the coordinator and the requester, or for its own blocks the coordinator and its mirror.
  A recount carries the successor's epoch, and an aggregator that has answered it accepts no limits of an earlier one. The limits no longer travel with bookings, and the successor's guess at unreported quota is gone.
- **What failed:** using a block only after the mirror's reply. Each recount voided the block in transit, and with 100 ms between aggregators 29 of 40 cohorts were short. Sizing blocks by the waiting check-ins still left 3.
  The selection is now counted at once, and only the reply waits.
- **Test:** `TestPartitionedCoordinatorAndItsSuccessorSelectExactlyOneCohort`, `TestReplacedCoordinatorGrantsNoQuotaAfterItsSuccessorHasCounted` and `TestMirrorRefusesTheQuotaOfAReplacedCoordinator`.
- **Cost:** at a study's coordinator, the check-ins that start a block wait for one batch to the mirror.
