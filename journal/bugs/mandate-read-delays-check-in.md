# A Go device misses rounds while its read of the mandates gets no response

- **Status:** open
- **Found by:** a tester (a model), on real processes.
- **Symptom:** in the 15 minutes after their linking, four devices whose ledger connections discarded data made 18 contributions, against 24 in the control. The aggregators were reachable.
- **Cause:** `Session.RunDueCalls` finishes a due read before it checks in, and four attempts outlast an appointment. The test confirms that order; the real run was not traced. Python was not tested.
- **Fix:** none was attempted, for lack of time. A read that ends at the next appointment could never complete in short rounds on a slow link.
- **Test:** `TestKnownBugMandateReadDelaysADueCheckIn` shows it.
- **Cost:** none.
