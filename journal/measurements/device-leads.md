# Leads about devices

Testers, which are models, had suspected each of these without a repeated run.

| Lead | Result |
| --- | --- |
| On a phone, slow built-in training blocks a pending revocation | Already fixed. [That training ends with its window](../bugs/built-in-training-outlasts-window.md), and a second session sends revocations: `TestTrainerThatOutlastsItsSessionBlocksNoRevocation`. |
| A clock that resets at each boot never reaches its appointment | Repeated in a test, and [fixed](../bugs/resetting-clock-misses-appointment.md) in both libraries. |
| The patient's commands forget revoked nodes | Not reproduced on real processes. 5 s after `node revoke`, `patient audit` with the earlier cluster file stored the revocation in `FILE.servers`. Directly after it, two such commands stored no list. |
| A query waits without explanation after `resume --at` | Repeated on real processes, and [fixed](../bugs/query-waits-for-start-time.md). |
| A gzip gRPC request gets `INTERNAL` | Not a bug. With curl, gRPC, gRPC-Web and Connect each answer `UNIMPLEMENTED`. Only a compressed message without `grpc-encoding` gets `INTERNAL`, as gRPC specifies. |
| After a restore, [a lost segment stops a device](../bugs/restore-other-device-cancels-lost-charges.md) | Obsolete, by reading the code. `spent_since_restore` is removed, and `ListDeviceMandates` takes `spent` from a row of the state. |
| A device [counts a charge twice](../bugs/slow-link-forgets-own-charges.md) | Obsolete, by reading the code. The read that outlasted a charge is removed, and the ledger's count replaces the device's before it stops: `TestAbortedRoundsSpendNoSharedBudget`. |
| Python [swaps layers](../bugs/python-descending-layers-swapped.md) | A client without `get_parameters` is already refused: `test_file_order_is_used_only_where_a_swap_is_impossible`. Descending numeric keys repeat in a test, and stay open. |
| Go's fallback for a revocation on a full disk has no test | It works. `TestAnsweredRevocationEndsAlthoughItsAnswerCannotBeStored` fails without it. |
