# A distant or slow learner was not promoted while writes continued

- **Status:** fixed
- **Found by:** the independent tester of the area "ledger", a model.
- **Symptom:** A learner at a round trip of 80 ms had no vote after 60 s.
- **Cause:** Promotion required the commit index of at most 50 ms ago.
- **Fix:** It requires that of 5 s ago, and the latest membership entry.
- **Test:** `TestSlowLearnerIsPromotedWhileWritesContinue`, written after the fix.
  It fails if promotion requires the commit index of 50 ms ago.
- **Cost:** A new voter may lag by up to 5 s.
