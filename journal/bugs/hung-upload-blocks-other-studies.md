# In Python, a hung upload blocks the turns of other studies

- **Status:** open
- **Found by:** a tester, a model.
- **Symptom:** An aggregator's disk stalled during the upload of a crashed turn's zeros, with 4,000,000 parameters. A healthy study got no update from the device in 130 s. The controls got 10 and 13.
- **Cause:** A session sends all requests to aggregators from one thread, on one connection. An attempt's timeout grows with the unanswered bytes, and zeros are sent again until their round closes.
- **Fix:** Not attempted. Uploads need their own thread and connection, and a study's check-in must still follow its zeros. [Revocations no longer wait](blocked-session-delays-revocation.md).
- **Test:** `test_known_bug_hung_zeros_block_no_other_study` is expected to fail.
