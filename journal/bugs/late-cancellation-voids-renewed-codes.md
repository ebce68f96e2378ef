# A delayed request of an interrupted renewal cancelled the codes of the repeated run

- **Status:** fixed. No release had it.
- **Found by:** A model that tested [the cancellation of renewed codes](renewal-leaves-earlier-code-valid.md), on real processes with a proxy that delayed one connection.
- **Symptom:** The registrar interrupted `invite-all` and ran it again. That run succeeded, the first one's `CancelInvitations` then arrived, and all 1,000 new codes were invalid.
- **Cause:** The cancellation was unconditional, and each run has its own request ID.
- **Fix:** The request has a ledger position that its sender read first. The ledger stores the position of each ID's latest cancellation, and skips the ID if that is later.
  A skip loses nothing, because that cancellation has ended every code that existed at the read.
- **Rejected:** Ledger time in place of the position, because two renewals can have the same time, and the second must not be skipped.
- **Test:** `TestCancellationIgnoresAnInvitationThatWasCancelledAfterItsReadPosition` and `TestInvitedPatientsEnrollAndTheOthersGetNewCodes`.
- **Cost:** One read for each 1,000 rows, and 8 stored bytes for each renewed ID. A program that issues codes after a cancellation with an unknown outcome must repeat the cancellation first, as `invite-all` does.
