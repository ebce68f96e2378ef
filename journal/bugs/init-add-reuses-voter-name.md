# A replica from a second copy of the cluster directory replaced a healthy voter

- **Status:** fixed for replicas and gateways
- **Found by:** An independent tester, a model.
- **Symptom:** `init add ledger` in an earlier copy chose a voter's name. Without `member add`, the two processes replaced each other continually, and the stop of one other replica stopped all writes.
- **Cause:** `init add` takes the first name that its own directory lacks. Peers followed any later incarnation of a name, and each process answered the other's with a later one.
- **Fix:** A name belongs to the process at the member's address until that has been silent for 5 s of the observer's own ticks. Peers ignore the other process's probes and joins. They answer it with the membership but no echo, so it learns that it is superseded, and can neither join nor begin a cold start. Its status names the member's address.
- **Rejected:** A refusal in `planJoin` alone: the probes already redirect the peers' messages. A question from `init add` to the cluster: the command works offline, and a replaced machine that is switched on again has the same effect.
- **Tests:** `TestProcessAtAnotherAddressDoesNotReplaceARunningVoter` and `TestReplacedMachineDoesNotDisplaceItsSuccessor`.
- **Cost:** A replica that moves joins no earlier than 5 s after its stop.
- **Remains:** If the voter is silent for longer, the second process takes its place once, as after a move. Peers of earlier releases follow both. [A second aggregator with one name](duplicate-aggregator-aborts-rounds.md) stays idle.
- **Expected failure:** `TestKnownBugProcessWithADuplicateNameReplacesAPausedVoter`.
