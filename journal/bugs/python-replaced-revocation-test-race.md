# A Python test of a replaced revocation failed in 1 of 20 runs

- **Status:** fixed
- **Found by:** Repeated runs under load.
- **Symptom:** `test_retry_of_a_replaced_revocation_ends_no_later_grant` raised `IndexError`.
- **Cause:** The test revokes and grants in the thread of an open attempt. The client polls for a replacement every 0.5 s, so its call can correctly return before that grant.
- **Fix:** The test waits for the grant. So does its variant for linked devices, which now also has the long attempt timeout that prevents a second, concurrent attempt. The assertions are unchanged.
- **Test:** With delays of 1.2 s in that thread, the earlier test fails, and the new one passes.
- **Cost:** None.
- **Later:** Revocations are no longer replaced. The test is now `test_retry_of_a_revocation_that_another_call_sent_ends_no_later_grant`.
