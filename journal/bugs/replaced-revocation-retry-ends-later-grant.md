# The retry of a replaced revocation ended a later grant

- **Status:** fixed
- **Found by:** a tester, a model, from the code.
- **Symptom:** A call kept retrying after another had replaced its revocation and got a receipt. Its retry ended a mandate that was granted since.
- **Cause:** Only the start of a call checked that the request was pending.
- **Fix:** Each attempt checks it, and open attempts poll it. The call then sends the replacement, or returns its receipt from the audit. A linked device checks after each list of mandates. A copy that has already left the device can still commit later, as any unanswered revocation can.
- **Test:** `TestPendingRevocations/*/replaced_*` and `test_retry_of_a_*`. They fail without the fix.
- **Cost:** A waiting call reads its files every 0.1 s in Go, and every 0.5 s in Python.
