# Two aggregators could replace each other as fast as the ledger commits

- **Status:** fixed
- **Found by:** Reading the code, after [two aggregators took a study from each other](../decisions/leader-placement.md#independent-test) for 4 s at the return of a site. That run has not been reproduced, so this may not be its cause.
- **Symptom:** Each acquisition restarts the publication of the study's round.
- **Cause:** The limit of one acquisition per round covers only a coordinator that is able. An aggregator whose presence shows the coordinator as silent or cut off acquired the study without a limit, until its next heartbeat, which can be 2 s away.
- **Fix:** A second acquisition of a study waits for a heartbeat that was sent after the first.
- **Test:** `TestStudyIsAcquiredAtMostOncePerHeartbeat`, which fails without the fix.
  A simulation healed the links of a partitioned site one by one within 10 s, with 200 seeds. It shows no gain: a round had at most 3 acquisitions before the fix and 4 after it, and ended at most 1.1 s after its close in both.
- **Cost:** An aggregator that is right to take a study back at once waits for up to one heartbeat, normally 250 ms.
