# Python's optional read of the spent budget exceeds its timeout

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Under a grant for two devices, with 10 mandates and 64 kbit/s to the ledgers, each read took 13.6 s instead of at most 5 s. Three of three contributions were zeros, and were charged. With longer terms, the device missed every round. A regression of [an earlier fix](restore-forgets-own-charges.md), in no release.
- **Cause:** `Client.call_ledger` starts no attempt after `deadline`, but continues a running one. The request also had no `knownTermsHashes`, so each response held the terms of all mandates. Go has neither mistake.
- **Fix:** The read runs in another thread, for which `charge_budget` waits only until `deadline`. The request has the stored terms' hashes.
- **Test:** `test_optional_read_does_not_delay_the_charge_beyond_its_deadline` and `test_read_of_the_spent_budget_omits_stored_terms`.
- **Cost:** One thread per read. An attempt that is running at `deadline` finishes in the background.
