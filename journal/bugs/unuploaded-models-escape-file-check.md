# Large models without an object counted as evicted, and `member remove` dropped their last copy

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** old models were not uploaded, because the bucket refused the access key or their segment of versions was lost. After two replicas had lost 255 of those files, `member remove` removed the third.
- **Cause:** the eviction cursor passes a failed upload, and the file check and the scrub began at that cursor. With a lost segment, the upload also never fetched the evicted manifests that list the models.
- **Fix:** the check and the scrub cover each version whose upload is to be retried, which includes those that the upload could not list. The upload fetches the segments that it needs.
- **Test:** `TestCheckAndScrubCoverModelsThatTheUploadPassed` fails without the fix. Only the tester's script covers the fetch of the manifests.
- **Cost:** a replica that lacks such a file counts as incomplete until the bucket answers. While those manifests are unreadable, `status` reports a failing upload.
