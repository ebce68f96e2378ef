# A polling device gains turns if the cohort is most of the patients

- **Status:** open
- **Found by:** a tester, a model, and confirmed with the Go client on real processes.
- **Symptom:** Three of 100 devices polled without proofs, in 60 rounds of 2 s. With a cohort of 95 and no fault, two of them were selected in every round. The table has the greatest lead over the honest median.
- **Cause:** If the cohort was within its square root of all patients, a vacancy admitted any lead, and a polling device saw it before standby did. Also, a selection at a restarted aggregator that still had an old booking vanished in the merge of the turn counts.
- **Fix:** Partial. A patient who is ahead and not due is refused while attendance is above 95% and the always-on devices with a lower lead suffice. A merge adds a selection to the count of an earlier round. With servers that are down half of the time, the simulated lead over the honest mean still reaches 2.6 with a cohort of 90, because the cohort needs those who are ahead. Without faults, it was 3 over the lowest honest device in 2 of 4,200 simulated rounds. Ignoring the open round's attendance left seed 1907 of the random workloads short, and counting patients who had just granted again did so with seed 3880. The same 9 of the first 4,000 workloads have a short round before and after the fix.
- **Test:** `TestPollingGainsAtMostTwoTurnsInACohortOfMostPatients` and `TestSelectionAtAnAggregatorWithAnOldBookingCountsAsATurn` fail without the fix. `TestKnownBugPollingLeadInALargeCohortUnderRepeatedOutages` shows the open part.
- **Cost:** If a standby device that is behind does not come, a refused patient may leave its vacancy empty for that round.

| Cohort | Fault, about every 7 s | Before, in 60 rounds | After, in 80 rounds |
| --- | --- | --- | --- |
| 95 | None | 3 | 1 |
| 95 | One of three aggregators is killed | 4 | 1 |
| 90 | The same | 5 | 1 |
| 78 | The same | 2 | 1 |
| 78 | All are killed | 17 | 24, with an earlier form of the fix |

Each is one run, and preceded the change for seed 3880. The last row is about the one turn per crash that [traffic](../../docs/traffic.md#failures) states for a device without proofs.
