# A healthy archive stayed detached while large studies trained

- **Status:** fixed by undoing c62b286f, the [change that caused it](revocations-wait-behind-archived-models.md). No release had it.
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** Four studies of 80,305 parameters had rounds of 1 s, and each request to the bucket took 200 ms. 90 s after an outage of 5 s the archive was still detached, and `status` named no cause, in 2 of 2 runs.
- **Cause:** By the code, the leader attached only at an instant without a pending model, and stored those one at a time, 2.5 a second. A detached ledger throttles no publication, and published 3.7 a second.
- **Fix:** Models are stored concurrently with their batches of records again, and have no queue of their own.
- **Test:** The tester's script. No test in the repository has these steps.
- **Cost:** Revocations wait behind the upload of a model again.
