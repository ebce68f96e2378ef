# After a fatal error, a replica's exit waits for its blocked disk

- **Status:** open
- **Found by:** a model, [from the code](../measurements/replica-dependencies.md#leads).
- **Symptom:** The replica stops serving, but its process does not exit while a call to its disk blocks, so no supervisor restarts it.
- **Cause:** `Close` waits for its workers and its storage without a bound.
- **Test:** `TestKnownBugExitAfterAFatalErrorWaitsForABlockedFlush`, an expected failure.
