# A leader whose disk created no checkpoint stayed, and no member got a snapshot

- **Status:** fixed
- **Found by:** a model, in the [faults of each file](../measurements/replica-dependencies.md).
- **Symptom:** With a full `state/`, or a full or slow `snapshots/`, a new gateway had not caught up after 100 s. Writes continued.
- **Cause:** Only a stalled log or a stalled apply made a leader step aside.
- **Fix:** It transfers the leadership after a failed checkpoint, or after 30 s of ticks without one. The gateway then caught up within 1 to 30 s.
- **Test:** `TestLeaderThatCreatesNoCheckpointPassesTheLeadershipOn` failed without the fix.
- **Cost:** If every voter fails, the leadership moves every 10 s while a member needs a snapshot.
