# A held lock discards an offline revocation

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** A revocation was in no file, and training continued. `patient revoke` also waited 30 s for a held lock before it sent anything, and killed commands left `FILE.tmp-*`.
- **Cause:** The command line held the identity file's lock during its retries, and a failed save was not repeated.
- **Fix:** Each revocation is a file in `FILE.revocations`, which needs no lock. Other changes apply in memory on top of the stored state, and are saved again every 250 ms. Commands lock only to save. A holder of the lock removes temporary files.
- **Test:** the scenarios `lock_does_not_discard_an_offline_revocation`, `storing_is_retried`, `late_storing_keeps_a_later_revocation` of `test/decisions`. Python's run fails without the fix. `test_python_and_go_finish_each_others_revocations`, `TestHolderOfTheLockSeesARevocationByAnotherProcess`.
  Without the directory of revocations, Go fails the first scenario and the last test.
- **Cost:** A new directory, of format 1. The identity file's format is unchanged. A stalled disk delays the sending by at most 1 s.
