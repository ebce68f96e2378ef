# Concurrent batches without a `signer_key` used the whole rejection limit

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** after 16 concurrent batches of 1,000 unenrolled writes, every write with an unauthorized `signer_key` got `unavailable`. Some writes of those batches got `QUOTA_EXCEEDED`.
- **Cause:** only the server checked [their half of the limit](unauthenticated-write-applies-later.md), before its proposal.
- **Fix:** the command marks a write without a `signer_key`, and the state machine enforces the half.
- **Test:** `TestWritesWithoutASignerKeyUseOnlyHalfOfTheRejectionLimit` fails if the state machine ignores the mark.
- **Cost:** one byte per such command.
