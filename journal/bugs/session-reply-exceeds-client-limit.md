# An aggregator's reply for two studies could exceed the libraries' size limit

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A Python device that one check-in selected for downloads of 3 MiB and 63 MiB trained neither.
- **Cause:** A reply can have nearly 68 MiB, and both libraries read at most 65 MiB.
- **Fix:** They read 69 MiB.
- **Test:** `TestSessionReplyWithTwoModelsIsWithinTheResponseLimit` and `test_session_reply_with_two_models_is_within_the_response_limit`.
