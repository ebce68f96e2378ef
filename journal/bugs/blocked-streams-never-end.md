# Blocked streams never ended

- **Status:** fixed
- **Found by:** the independent tester of the area "auditor", a model.
- **Symptom:** A revoked auditor's four unread exports kept all backups out.
- **Cause:** A stream held its slot while it was blocked, and the documented timeout of 10 s did not exist.
- **Fix:** A stream holds no slot while it writes (03b5111), with which the case passed. A write that is blocked for 10 s now also ends its stream, unless the kernel is still delivering earlier output.
- **Test:** `TestUnreadStreamEndsBesideOtherCallsOnItsConnection` and `TestEndingABlockedCallSparesAProtectedCallOnItsConnection`.
  Both fail if `EndWhenBlocked` ends nothing.
- **Cost:** A client that stops reading for 10 s must resume its stream.
