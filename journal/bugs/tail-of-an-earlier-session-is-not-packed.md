# The archive's tail was not packed after a failover or a failed request

- **Status:** fixed
- **Found by:** CI, on a machine starved of CPU, where `TestPacksReplaceTailObjects` waited in vain for a pack.
- **Symptom:** More than 4 MiB of records stayed in tail objects until another 4 MiB, or 2,048 objects, followed. Nothing was lost.
- **Cause:** Only the leader's session counted the tail's bytes, in memory. A change of leader, a failed read of the fence and a failed pack each reset the count.
  CI's log has only errors, so it does not show which of them occurred. A failover gives the same failure at the same line.
- **Fix:** Each pass of the maintenance, the first of a session included, measures the records after the last pack in the ledger. A failed read no longer ends the attempts to delete replaced objects.
- **Test:** `TestPacksReplaceTheTailObjectsOfEarlierLeaders` fails without the fix.
- **Cost:** The leader reads up to 8 MiB of its own records once a minute.
