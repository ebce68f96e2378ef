# `restore` ended at the first transient error of a bucket

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** With 1% of the reads answered by 503 or cut short, 20 of 20 restores of 1,500 objects failed.
- **Cause:** The bucket's client leaves retries to its callers. The leader has them, and the readers of `restore`, `archive verify` and `backup repair` had none.
- **Fix:** Those commands repeat each request to a log archive or a bucket of history for a minute. Before the bucket's first answer it is 1.5 s, so that wrong settings still fail soon.
- **Tests:** `TestSourcesAreReadFromABucketThatFailsEveryOtherRequest` and `TestRetriesEndSoonerForABucketThatHasNeverAnswered`. Both variants of the tester's script pass.
- **Cost:** A permanent failure of one object is reported a minute later. A listing starts again at its first page.
