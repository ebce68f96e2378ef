# A finished device revocation stayed pending, and ended a later grant

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** With `FILE.mandates.lock` held, `device revoke --all` succeeded, and the next session revoked a later mandate.
- **Cause:** Storing a request needed no lock, but removing it did, and that error was discarded.
- **Fix:** The answer is another file in `FILE.revocations`, which needs no lock and names the ended mandates. Only deleting the request would have let a stale `FILE.mandates` resume training, so that is the fallback for a full disk. If both fail, Go returns an error and Python logs a warning.
- **Test:** `TestPendingRevocations/linked/finished_beside_a_held_lock`, `test_device_revocation_ends_beside_a_held_lock` and `test_device_revocation_ends_on_a_full_disk`. They fail without the fix. `TestAnsweredRevocationEndsAlthoughItsAnswerCannotBeStored` covers Go's fallback.
- **Cost:** One more file write per device revocation. The file has a new key, `is_answer`.
