# Writes drain slowly after a majority outage on 8 cores

- **Status:** open
- **Found by:** `majority_outage.json`.
- **Symptom:** With servers and generators on the same 8 cores, the last write took 25 to 51 s, against a limit of 10 s, and cohorts were short. On 32 cores it took 5.6 s.
- **Cause:** Not separated from the generators, which took about 5 of the 8 cores and lagged by up to 26 s.
- **Fix:** None. [Fewer attempts per write](../write-backlog.md) shortened it from 24 to 18 s at scale 0.6, and fewer check-in retries gained nothing. It was not measured again.
- **Test:** Only that workload at full scale, which is too large for CI.
- **Cost:** None.
