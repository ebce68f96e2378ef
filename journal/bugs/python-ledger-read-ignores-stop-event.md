# A Python session retries a ledger read after `stop_event` is set

- **Status:** fixed
- **Found by:** a review by a model, and then repeated with paused server processes.
- **Symptom:** `run_rounds` returned 16.9 s after `stop_event` was set during `ListTerms`. During a check-in, it took 1.0 s and 3.6 s in two runs. No document states a bound.
- **Cause:** Only requests to aggregators checked the event between attempts.
- **Fix:** A session's reads of the terms, the mandates and the spent budget check it too. The same run then took 1.0 s. An attempt in progress, and the refresh of the server list after a failed check-in, still run to their timeouts.
- **Test:** `test_stop_event_ends_the_retries_of_a_ledger_read` failed without the fix.
- **Cost:** None.
