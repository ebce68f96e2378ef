# `invite-all` invites a second header that has a byte order mark

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** the header of a concatenated file got an invitation.
- **Cause:** the mark made it differ from the first header.
- **Fix:** a repeated header is recognized with the mark too.
- **Test:** `TestRepeatedHeaderIsNoPatient`. The case failed at 1f132b5.
  The test fails if a later line keeps its byte order mark.
- **Cost:** none.
