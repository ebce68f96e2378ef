# Every consent write read a row for a rejection that it did not have

- **Status:** fixed
- **Found by:** a model, with `BenchmarkSustainedWrites`.
- **Symptom:** applying a revocation cost 47 and 45 µs of CPU, and a grant 40 and 38 µs, in two runs on a busy machine. They now cost 24 µs, and 24 and 25 µs. No release had this regression.
- **Cause:** to keep [an unauthenticated write](unauthenticated-write-applies-later.md) rejected, each write looked up its hash in the database, during the serial apply.
- **Fix:** the hashes of those rows are in memory, and only a write with such a hash reads its row.
- **Test:** `TestOnlyAWriteThatFailedAuthenticationReadsItsRejectionRow` failed without the fix.
- **Cost:** up to 10,000 hashes in memory, and a scan of the stored rejections at each start.
