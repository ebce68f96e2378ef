# Later audit pages showed a later key generation and closure

- **Status:** fixed
- **Found by:** the independent tester of the auditor's tools, a model.
- **Symptom:** A second page had the first page's position, but the current key generation and closure.
- **Cause:** Both came from the current state.
- **Fix:** A later page undoes the rotations and the closure that follow its position. The first page reads all from one snapshot.
- **Test:** `TestLaterAuditPageHasKeyGenerationAndClosureOfTheFirst` failed without the fix.
- **Cost:** A later page of such an account reads the patient's later events.
- **Second fix:** A closure that was repeated within its millisecond, around the first page, was missing from later pages. Such a page now also reads the earlier events. `TestLaterAuditPageKeepsAClosureThatIsRepeatedInItsMillisecond` failed without that.
- **The case's set-up:** `/v2/check-in` is gone. A copy with a client of `/v3/session` passes. The tests above replace the case, as checked by another tester, a model.
