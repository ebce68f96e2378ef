# A second restore of a log reused the version numbers of the first

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** The first successor resumed at version 12, and a rollback made version 13. A restore of the same backup with `--replaces` resumed at 12 again.
- **Cause:** The first restore's own skip used up the ten numbers that the second reserved for rollbacks.
- **Fix:** The record has `replaced_cluster_count`, and each such cluster skips eleven further numbers, in the ledger and in `verify`.
- **Test:** `TestSecondRestoreOfALogSkipsTheVersionNumbersOfTheFirst`, which fails without the fix.
- **Cost:** None.
