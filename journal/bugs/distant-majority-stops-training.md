# No study published with a majority more than 250 ms apart

- **Status:** fixed
- **Found by:** the independent tester of the area "record", a model.
- **Symptom:** No version in 40 s at a round trip of 260 ms.
- **Cause:** Clock samples with a round trip above 250 ms were discarded, although their uncertainty is half of that.
- **Fix:** A sample counts while its uncertainty is at most 250 ms.
- **Test:** `TestDistantReplicasConfirmTheClock` (400 ms) failed without the fix.
- **Cost:** At a round trip of 500 ms or more, no exchange of messages proves agreement within 250 ms, so rounds still stop.
- **The case's set-up:** `/v2/check-in` is gone. A copy with a client of `/v3/session` passes. The tests above replace the case, as checked by another tester, a model.
