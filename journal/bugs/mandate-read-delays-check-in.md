# A device misses a round while a read that precedes its check-in gets no response

- **Status:** fixed
- **Found by:** a tester (a model), on real processes. It is the remainder of [another bug](periodic-mandate-read-delays-check-in.md).
- **Symptom:** Go devices that started while their ledger connections discarded data made 17 contributions in rounds of 5 s, against 19 in the control.
- **Cause:** In Go and Python, a check-in waits for up to four attempts of a session's first read of the mandates, of a read that a newer grant prompts, and of any read of a participant in one study.
- **Fix:** Every read runs in the background. A check-in under an ended mandate is harmless, because the aggregator refuses it. A participant in one study stops only once no read is running, so it keeps the error of a changed patient key.
- **Test:** `TestFirstMandateReadDelaysNoCheckIn`, `TestMandateReadForANewerGrantDelaysNoCheckIn` and `test_group_checks_in_during_a_read_of_the_mandates`. They replace the tests that required the old order.
- **Cost:** One refused check-in after a mandate has ended elsewhere.
