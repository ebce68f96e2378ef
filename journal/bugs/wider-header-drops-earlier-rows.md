# A later, wider header makes a device skip up to 100 data rows as a title

- **Status:** fixed
- **Found by:** the independent tester of the researcher's tools, a model.
- **Symptom:** 10 of 100 records were read.
- **Cause:** `findHeader` preferred the wider of two headers.
- **Fix:** an earlier row that shares two names with the chosen header, and has a row of its own, is the header. The later one is then refused with its line. See also [wider-header-drops-invitations](wider-header-drops-invitations.md).
- **Test:** `TestErrorsNameLineAndCause`.
  It fails without `hasRowBefore`.
- **Cost:** none.
