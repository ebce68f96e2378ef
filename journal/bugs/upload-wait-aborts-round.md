# The wait for a candidate's upload makes a round miss its publication deadline

- **Status:** fixed. A regression of 903c1bcc.
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A model of 1 MiB took 20 s to upload, and the leader was killed and restarted during the wait. The round was aborted 30 to 45 s after its close, and its accepted updates were lost, although a majority and the aggregator stayed connected.
- **Cause:** The limit of 15 s was state of the leader's session, so each new leader started at 0. The polls also ignored that a holder had restarted.
  The ledger thus rejected the `Publish` with `MODEL_NOT_DURABLE` only after the publication deadline. A slow collection followed by the wait could pass that deadline too.
- **Fix:** The replica that answers `Commit` ends the wait in the middle of the publication window, which it computes from the round's close in ledger time. It also ends the wait once the holders are no majority, so the coordinator stages again at once.
  The leader's own limit remains for initial models and long rounds.
- **Rejected:** `CheckCommand` in place of the separate checks of the manifest and the holders. It has no confirmed clock, so it rejects every `Publish` before it reaches them.
- **Measured:** With one restart 14.3 s into the wait, the round was published 15.0, 15.1 and 15.0 s after its close. With up to three restarts, 15.2 s, where the earlier build aborted it after 44.7 s. With uploads of 10 s and two restarts, 15.1 s.
- **Test:** `TestPublicationDoesNotWaitInTheSecondHalfOfItsWindow`, `TestPublicationStopsWaitingOnceItsHoldersAreNoMajority` and `TestCandidateDeadlineIsTheMiddleOfThePublicationWindow`.
- **Cost:** Collection and elections now use up the time for the upload. A model that is not stored by then follows its commit, and may detach the archive.
  A round is still unpublished while it waits. An aggregator that crashes then loses its share, and an outage of the majority that begins then has as little as half of the window to end.
