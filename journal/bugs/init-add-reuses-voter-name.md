# A replica from a second copy of the cluster directory replaces a healthy voter

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** `init add ledger` in an earlier copy chose a voter's name. Without `member add`, the two processes replaced each other continually, and the stop of one other replica stopped all writes.
- **Cause:** `init add` takes the first name that its own directory lacks. `planJoin` admits any later incarnation of a name, also from another address while the member is reachable.
- **Test:** `TestKnownBugProcessAtAnotherAddressReplacesAReachableVoter`, an expected failure.
