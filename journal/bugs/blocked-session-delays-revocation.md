# A session's blocked call delayed a pending revocation

- **Status:** fixed
- **Found by:** a tester, a model, in Python. The Go cases were found by reading the same loop.
- **Symptom:** An aggregator's disk stalled during an upload. A revocation of another study failed during a brief outage of the ledger. 90 s after the ledger's return, the running app had not sent it.
- **Cause:** Only the session's loop started a resend, except during a single Python participant's turn. Python's loop blocks in check-ins, a group's uploads and the upload of orphaned zeros.
  Go's loop, which phones use too, blocks in check-ins and in the app's `ReadField`, and in `Participate` it ends before the turn.
- **Fix:** In both libraries, a poller starts due resends every 0.5 s, whatever the loop does. In Python it ends before the session's last wait for a status report, of up to 3 s.
- **Test:** `test_hung_request_blocks_no_pending_revocation` and `TestBlockingCallDelaysNoPendingRevocation` fail without the fix, in all three cases each.
- **Cost:** A Python session has one more thread, which reads the state twice a second. `Participate` also waits for a resend that starts during its turn.
  A hung upload still [blocks the other studies' turns](hung-upload-blocks-other-studies.md).
