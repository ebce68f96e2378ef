# A polling device exceeded the bound of two turns after outages

- **Status:** fixed
- **Found by:** the promise check, with three replicas and seed 63.
- **Symptom:** A fourth turn came at a mean of 1.9. The simulation had leads of 2.05 and 2.18 in 2 of about 40,000 rounds.
- **Cause:** A round that needed patients beyond the usual lead admitted any lead, although those behind were about to return.
- **Fix:** For four rounds after an outage, and while attendance is above 95%, no turn may put a patient more than two above the level. The simulation then had no excess in the same 40 seeds. That is no proof for every fault: aggregators count turns without consensus.
- **Test:** `TestPollingGainsAtMostTwoTurnsUnderRepeatedFaults` now has seven seeds, of which two failed without the fix. Seed 63 of the promise check had no violation in two runs before the fix and one after it, so it shows nothing.
- **Cost:** Those four rounds may be short.
