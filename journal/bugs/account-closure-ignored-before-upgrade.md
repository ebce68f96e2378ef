# `patient close` reports a closure that old replicas did not make

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** The command succeeded against 116244a, and the patient could still grant.
- **Cause:** Those replicas ignore `closes_account`.
- **Fix:** `CloseAccount` first requires cluster version 2, at which no such replica remains.
- **Test:** `TestAccountClosureIsNotSentToAReplicaThatMayIgnoreIt`.
  It fails without the check of the cluster version.
- **Cost:** One read before a closure.
