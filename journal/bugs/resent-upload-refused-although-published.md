# A resent upload got a final `round_closed`, although its update was published and paid

- **Status:** fixed at the aggregators that know of the first upload, and for the libraries' own resends
- **Found by:** a tester, a model, with the case of this name. It is the likely cause of a failure of `TestOnlyReviewersAndAuditorsLearnMandateIndexes` in CI.
- **Symptom:** The response to an accepted upload is lost, and the device resends the bytes after the deadline. It got `round_closed`, while the audit listed the update.
- **Cause:** `admitUpload` and `addUpload` tested the deadline before they looked for the mandate's update, and a round's end discarded everything. An [earlier fix](published-upload-told-round-closed.md) removed only one reason for a missing response.
- **Fix:** A late upload is first compared with the mandate's update. A published round leaves a CRC-32C of each confirmed update for a minute, and an equal upload gets 200.
  An aggregator that knows of an update but cannot confirm it, such as the mirror, answers with the retryable `unavailable`.
- **What failed:** A 200 for every published update broke the simulation's rule that no upload is acknowledged 2 s after its revocation, in 5 of its seeds. Such a resend now gets `unavailable`.
  The first fix also took every mandate that ended with a private round for retired, so a revoked and excluded update got 200, as a second tester showed. Now only the round's coordinator acknowledges an ended mandate, if its last sum had the update.
- **The test's own cause:** With this fix alone it still failed in 7 of 40 runs on 2 cores. A lone aggregator acknowledges only once the leader has listened for 1 s, which is the whole round, and the client stops at the deadline. Its set-up now resends, and 40 of 40 runs passed.
- **Fix in the clients:** A call that has sent several copies reports `round_closed` as an `UnavailableError`, in Go, on phones and in Python. Python also counts the copy of its watchdog.
  A selection does not remember earlier calls: a program that resends after each `UnavailableError`, as the manual says, would never end.
- **What remains:** A program that resends by itself, or uses the protocol directly, must draw that conclusion itself. An aggregator with no record answers `round_closed`: one that has restarted, one that has received neither the copy nor the tally, and any after the minute.
  The manifest would decide all of these, but aggregators cannot read it. That was not built.
  Answering `unavailable` without a record was considered, and not built: every upload that is over a minute late would be sent until its retries end. It needs a final code for an unknown outcome, in all three clients.
- **Cost:** One CRC-32C of each payload, and one map entry per update for a minute. Not measured.
- **Test:** `internal/aggregation/round/resend_test.go`, `TestRefusalOfAResentUploadDoesNotDenyItsFirstCopy` and `test_resent_upload.py`. `TestKnownBugPublishedUploadGetsRoundClosedAfterItsRecordHasExpired` shows what remains.
