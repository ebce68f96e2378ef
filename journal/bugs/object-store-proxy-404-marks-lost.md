# A proxy's status 404 made intact history count as lost

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** while a proxy answered every request with a plain 404, `model get` reported `data_loss`, and `backup` listed intact models as lost.
- **Cause:** minio-go turns a 404 without an S3 error into `NoSuchKey`. The object store also took `NoSuchBucket` for the absence of one object.
- **Fix:** the HTTP transport fails every 404 whose body is not the S3 error `NoSuchKey`, so it counts as an unreachable store. The log archive shares that transport. To accept the loss of a deleted bucket, create it again, empty.
- **Test:** `TestObjectsAreEncryptedVerifiedAndReplaced`, and `TestSeaweedFS` for the log archive.
- **Cost:** none.
