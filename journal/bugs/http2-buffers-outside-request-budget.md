# Each anonymous HTTP/2 connection held 4 MiB outside the request budget

- **Status:** fixed
- **Found by:** the independent tester of the area "auditor", a model.
- **Symptom:** 500 connections raised resident memory by 2,256 MiB. They now raise it by 227 MiB.
- **Cause:** net/http buffers the whole receive window of a body that is not read. By the code, it also allocated frames of up to 1 MiB, and kept the streams of finished handlers uncounted while their clients did not read.
- **Fix:** Anonymous clients get windows of 64 KiB per stream and 256 KiB per connection, and frames of 16 KiB. At most 512 bodies wait unread. A call counts until its response is flushed.
- **Test:** `TestAnonymousHTTP2ClientGetsSmallBuffers` and `TestSlowAnonymousBatchesYieldTheirMemory`.
  The first fails if anonymous clients get the buffers of a credential.
- **Cost:** An anonymous HTTP/2 upload sends 64 KiB per round trip, and each response takes one more frame.
