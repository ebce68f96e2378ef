# Suspected: an aggregator that restarts before its mirror adopts loses updates

- **Status:** not reproduced
- **Found by:** a review of the design, by a model.
- **Suspicion:** A restarted aggregator answers a collection with an empty share, and a restarted mirror leaves one copy.
- **Why it does not occur:** The coordinator asks for every mandate that a mirror holds and nobody has accepted. Both holders also copy again when the other's process ID changes.
- **Tried:** Six schedules on real processes, with restarts at the close, and of every aggregator in turn within one round. All 108 acknowledged updates were included.
- **Found instead:** [A restart under a new leader](restarted-coordinator-incomplete-presence.md), and [a mirror whose view lags](saturated-link-loses-updates.md#the-lost-updates).
- **Test:** `TestMirrorReplacesItsFailedOrigin`, `TestEveryAggregatorFailsInTurnWithinOneRound`.
