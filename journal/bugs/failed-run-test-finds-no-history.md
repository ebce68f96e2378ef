# The test of a failed run found no history

`TestFailedRunKeepsItsHistoryAndLogs` failed once on a loaded machine, and discarded the output of `bench`.

**Cause.** The test expected no round to close, with a timed phase of 1 s and a round of 2 s. But a study runs until `bench` pauses it, after the generators exit.
If that takes over 1 s, the round is published, invariant 11 holds, and the run passes. A passing run keeps no history.

**Evidence.** With 1716145b, 60 of 60 undisturbed runs failed and kept their history. One run in which `bench` was stopped with SIGSTOP for 1.7 s
at the end of the timed phase passed, and kept none. The original failure left no output, so its cause is inferred from the equal symptom.

**Fix.** The test's round lasts 600 s. The test first requires the violation in the command's output, so any other failure shows its cause.
