# `invite-all` cancelled mailed codes in a rejected run, and in a run that its own error recommended

- **Status:** fixed. No release had it.
- **Found by:** A model that tested [the cancellation of renewed codes](renewal-leaves-earlier-code-valid.md), on real processes.
- **Symptom:** A renewal with `--expires 60d` failed, but had cancelled the codes of 1,000 rows. After a row was removed from the list, an error advised a renewal, and neither it nor the summary mentioned a cancellation.
- **Cause:** The ledger validated the lifetime only after the cancellation. The advice was older than the cancellation.
- **Fix:** Before each cancellation, the command requests one code with the same lifetime, and discards it.
  The advice first names the way that keeps the codes. It, the summary and the error of a failed renewal say what is cancelled.
- **Test:** `TestInvitedPatientsEnrollAndTheOthersGetNewCodes`, `TestRenewalReportsItsCancellations` and `TestForeignOutputIsRefusedAndUnchanged`.
- **Cost:** The read that [the related fix](late-cancellation-voids-renewed-codes.md) needs too.
