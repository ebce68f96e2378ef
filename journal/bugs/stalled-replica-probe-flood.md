# A leader flooded a stalled replica with copies of one append

- **Status:** fixed
- **Found by:** the independent tester of the area "ledger", a model.
- **Symptom:** The leader sent 100 Mbit/s to the stalled replica, and grew to 3.7 GiB.
- **Cause:** While Raft probes a follower, each heartbeat response causes another append of up to 1 MiB. Copies were dropped only on a congested link.
- **Fix:** An append is repeated only after a later probe was echoed, and not while the follower reports a slow write. The stalled follower had the same growth, with one queued response per heartbeat, and now drops repeated ones.
- **Test:** `TestStalledReplicaGetsNoRepeatedAppends` failed without the fix. `TestStalledFollowerQueuesNoRepeatedResponses` covers the follower.
- **Cost:** A lost append is repeated up to a probe interval (100 ms) later.
