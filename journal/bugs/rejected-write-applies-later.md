# A finally rejected consent write applied later

- **Status:** fixed. [Signed writes](../decisions/signed-writes.md) have since replaced the stored authentication failures, and their tests.
- **Found by:** a tester (a model).
- **Symptom:** a duplicate applied after the cause had ended: a revocation of an unused study ID, and a grant that preceded the authorization of its key.
- **Cause:** only rejections of authenticated grants were stored.
- **Fix:** from cluster version 3, both rejections are stored. The grant is unauthenticated, so all such rows share a limit of 10,000, beyond which the answer is `unavailable`. The limit does not depend on the patient, so it discloses no enrollment.
  Rejected on paper: a grant signs no time. Requiring the authorization's position as `previous_position` would refuse the grants of released clients. Always answering `unavailable` would make every client with a wrong key retry forever.
  [Other unauthenticated writes](unauthenticated-write-applies-later.md) remain.
- **Test:** `TestRevocationOfAnUnknownStudyStaysRejected` and `TestGrantThatPrecededItsKeyAuthorizationStaysRejected` failed without the fix. `TestUnauthenticatedGrantBeyondTheLimitGetsNoFinalAnswer` covers the limit.
- **Cost:** two row reads per revocation of a patient who has a stored rejection, and one per grant with a `signer_key`. Anyone can add 10,000 commands to the log, once. After that, a grant with a wrong `signer_key` gets no final answer.
