# Suspicion: a grant that signs an earlier cluster version skips the check for removed devices

- **Status:** not reproduced
- **Found by:** a model that reviewed the design, without the code.
- **Attempt:** After a removal, the state machine got a grant without a validity, as 1716145b signs it, and rejected it with `DEVICE_REMOVED`. `checkWrite` makes that check for every grant. A grant with a validity cannot sign a version below 4: its format refuses that.
- **Test:** `TestGrantOfAnEarlierClusterVersionCannotNameARemovedDevice`, which passes on the unchanged code.
