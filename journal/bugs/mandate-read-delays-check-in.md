# A device misses a round while a read that precedes its check-in gets no response

- **Status:** open
- **Found by:** a tester (a model), on real processes. It is the remainder of [another bug](periodic-mandate-read-delays-check-in.md).
- **Symptom:** Go devices that started while their ledger connections discarded data made 17 contributions in rounds of 5 s, against 19 in the control.
- **Cause:** In Go and Python, a check-in waits for up to four attempts of a session's first read of the mandates, of a read that a newer grant prompts, and of any read of a participant in one study.
- **Fix:** None. The first two reads keep a device from training under a stored mandate that has ended or been superseded, so they stay first. A participant in one study stops when its mandate is absent, so a background read could lose the error of a changed patient key. It reads every 6 hours, and retries with a backoff.
  A read that ends at the next appointment could never complete in short rounds on a slow link.
- **Test:** `TestKnownBugMandateReadDelaysADueCheckIn` shows it. `TestMandateReadForANewerGrantPrecedesTheNextCheckIn` and `test_group_checks_in_during_a_periodic_read_only` require the order after a newer grant.
- **Cost:** None.
