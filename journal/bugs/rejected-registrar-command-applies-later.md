# A registrar's command that got `NOT_FOUND` applied later

- **Status:** fixed
- **Found by:** a tester (a model), with a checker of clients' requests.
- **Symptom:** a revocation, closure or key rotation for an unknown patient got a final `not_found`. A copy that arrived after the enrollment ended the mandates, closed the account or installed the rejected key.
- **Cause:** only the rejections of [patients' writes](rejected-write-applies-later.md) and of study commands were stored.
- **Fix:** from cluster version 3, these rejections are stored too, up to 10,000 per certificate. Beyond that the answer is `unavailable`. Unlike the limit of study commands, this one refuses no valid command. The rotation of an enrollment code is exempt: it has a fixed request ID, and the server proposes it only for an enrolled patient.
- **Test:** `TestRegistrarCommandThatPrecededTheEnrollmentStaysRejected` and `TestRejectedRegistrarCommandsAreBoundedAndBlockNoValidOne` failed without the fix.
- **Cost:** two row reads per such command, and one row per rejection. A program that repeats such a command after the enrollment needs a new `request_id`.
