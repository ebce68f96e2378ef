# A witness replica with a stalled disk reports that it cosigns

- **Status:** fixed
- **Found by:** A developer, a model: see the [measurements](../measurements/server-dependencies.md).
- **Symptom:** With `fsync` blocked for 13 s, `/readyz` answered 200.
- **Cause:** Only the loop that was blocked could change the state.
- **Fix:** An iteration that takes 8 s of running time sets the state `disconnected`, with a detail that names the disk. The next one resets it.
- **Test:** `TestReplicaIsDisconnectedWhileItsDiskStalls` blocks a snapshot's fsync, and fails without the fix. On real processes, with `strace`: 503 with the fix, and 200 without it.
- **Cost:** A snapshot that takes more than 8 s shows the same state.
