# A proxy's page with status 200 counted as an empty listing

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** After 1 s of a maintenance page, `restore` said that an intact archive had no records, or was not complete.
- **Cause:** minio-go decodes any well-formed XML as an empty listing.
- **Fix:** The bucket's transport fails a listing whose root element is not that of one, so the store counts as unreachable. A replica's cold start and the archiver list through the same transport, which was only read.
- **Test:** `TestOnlyAnS3ListingShowsThatADirectoryIsEmpty`.
- **Cost:** Each page of a listing is parsed twice.
