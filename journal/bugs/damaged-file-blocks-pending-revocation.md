# One damaged file keeps every session from sending the other pending revocations

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Beside a truncated file in `FILE.revocations`, each session failed, and never sent an intact revocation.
- **Cause:** A session returned any error of its state before it started to resend. The reproduction already passed, but only because the damaged file now has a copy.
  A file without a copy, or an unreadable `FILE.mandates`, still failed. Three other things stood in the way:
  - `device run` exited before its session if the data file was unusable.
  - On a phone, a trainer that outlasted its session held `sessionMutex`, so each later session failed at once.
  - The turn of a single Python participant occupied the thread that resends.
- **Fix:** A session sends the readable pending revocations before any error of its state ends it, without waiting for its turns. Python's `LinkedPatient` opens beside an unreadable `FILE.mandates`.
  `device run`, and a phone's session that finds another running, send them before they fail. Python resends on another thread during a turn.
- **Test:** `TestSessionSendsAnIntactRevocationBesideAnUnreadableFile`, `TestDeviceWithoutItsDataFileSendsItsPendingRevocation` and `TestTrainerThatOutlastsItsSessionBlocksNoRevocation`, which fail without the fix.
  In Python, `test_session_sends_an_intact_revocation_beside_an_unreadable_file` and `test_running_fit_blocks_no_pending_revocation`.
- **Cost:** While the ledger is unreachable, such a session reports its error later: Go's `Run` only once the revocation has an answer.
