# A resent redemption gets a final "code expired", although it has replaced the key

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With commits of 2 s, a replacement code was redeemed 0.7 s before its expiry, and sent again to another replica. That answered with a final error, while the first attempt had replaced the key and ended the mandates.
- **Cause:** `registerKey` waited for the commit of the expiry, and rejected the code without reading the key generation again. The first attempt committed during that wait.
- **Fix:** `registerKey` reads the key generation again once the expiry is committed, and answers as for a repetition if that has changed. No attempt can commit later, because the state machine checks the expiry.
- **Test:** `TestAttemptThatOutlastsItsCodeReportsTheKeyOfAnEarlierAttempt`.
- **Cost:** None.
- **Remains:** Below cluster version 4 the state machine does not know the expiry, so a first attempt can still commit after the rejection. `TestKnownBugAttemptFromBelowClusterVersion4CommitsAfterItsCodeWasRejected` shows it.
