# On a narrow link, a full log outlasted the hold

- **Status:** fixed before its release
- **Found by:** An independent tester, a model, in the replicas' simulation with links of a limited rate.
- **Symptom:** While revocations saturated the links between replicas, the leader answered a hold only after the hold had ended. No attempt to publish was then protected. The check at `Publish` was unaffected.
- **Cause:** The leader admitted 4,096 commands whenever replication was slow. That suits a long link. On a narrow one the commands only queue, and a hold's response waits for all of them.
- **Fix:** Each full log measures the cost that is applied in 200 ms. That is the next limit, between 1,024 and 4,096.

  These are the times to a hold's response in ms, from 3 s after the start of a backlog at all three replicas.

  | Link | Limit of 1,024 | Limit of 4,096 | Measured limit |
  | --- | --- | --- | --- |
  | 4 Mbit/s | 15 to 717 | 1,331 to 1,517 | 174 to 467 |
  | 6 Mbit/s | 110 to 411 | 498 to 1,234 | 11 to 389 |
  | 10 Mbit/s | 26 to 261 | 104 to 547 | 87 to 298 |
- **Test:** `TestHoldIsAnsweredWithinItsTimeoutWhileRevocationsSaturateTheLinks`, which fails without the fix.
- **Cost:** A leader starts at 4,096, so its first full log still delays a hold: by 2.2 s at 4 Mbit/s, against 1.4 s with a limit of 1,024.
  At 2 Mbit/s, or at 4 Mbit/s with the whole backlog at the leader, holds are late under every limit.
