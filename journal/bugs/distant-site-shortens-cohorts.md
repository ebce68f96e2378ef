# With a site 200 ms away, some cohorts were up to 2% short

- **Status:** fixed
- **Found by:** invariant 10, in two of three runs of `distant_site.json` at full scale on 16 cores.
- **Symptom:** Up to 6 of 142 checked rounds selected under 99% of their cohort, the worst 97.9%. On a loaded machine, 23 rounds of the first 70 s did.
- **Cause:** A check-in waited for the quota of each study in turn, and outlasted its device after it had used some. Near a cohort's end, each recount also voided the blocks in transit.
- **Fix:** The waits overlap and are bounded, and a recount leaves waiting check-ins their units. See [quota waits](../decisions/quota-waits.md).
- **Test:** `TestCheckInWaitsForTheQuotaOfAllItsStudiesAtOnce`, `TestCheckInWithASelectionRepliesBeforeItsDeviceGivesUp`, `TestDeviceThatLeavesDuringItsWaitUsesNoQuota`,
  `TestQuotaOfWaitingCheckInsOutlastsOnlyTheRecountsOfItsCoordinator` and `TestCoordinatorWithARoundTripOf100MsFillsEveryCohort`.
- **Cost:** The outcomes in a reply may have another order than the request's studies, which the protocol allows.
