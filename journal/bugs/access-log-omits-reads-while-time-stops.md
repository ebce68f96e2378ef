# `access-log --from` omits reads that happen while ledger time is stopped

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** While no two clocks agreed, `access-log --from 20s` listed nothing directly after a registrar's read, and exited with 0. The entry's time was 40 s too early.
- **Cause:** `appendAccess` uses the ledger's time also if that is unconfirmed, and `--from` counts back from the local clock.
- **Test:** `test/knownbugs/access_log_omits_reads_while_time_stops.py`, an expected failure.
