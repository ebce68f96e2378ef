# One aggregator's blocked log stops its studies

- **Status:** fixed, except for a panic
- **Found by:** An independent tester, a model.
- **Symptom:** The coordinator's standard error was a full pipe. Its study published nothing in 60 s, while `status` and `/readyz` reported it as ready.
- **Cause:** Logging is synchronous, and `abortRound` logs before it commits. Heartbeats continue, so no other aggregator takes over.
- **Fix:** Every server writes its output through a bounded queue, package `ioqueue`. A call waits at most 10 ms, so that a record precedes a crash, and after one timeout no call waits until the queue is empty. An exit flushes the queue for 2 s, and then writes its cause.
- **Test:** `TestServerServesAndStopsWithAFullOrClosedLogPipe` failed without the fix. `TestAggregatorWithAFullLogPipeAbortsAndPublishesRounds` checks the end of a round. Also `TestFailedServerExitsAndPrintsItsCauseIfThePipeWorks` and the tests of `ioqueue`. They replace the expected failure in package `coordinator`, whose logger can no longer block. The case and its control pass.
- **Cost:** Records beyond 4,096 are dropped and counted. A blocked output delays an exit by up to 6 s. The Go runtime prints a panic directly, so by the code such a process stays stopped, and answers nothing, until the pipe is read or closed.
- **Expected failure:** `TestKnownBugServerThatPanicsDoesNotExitWhileItsLogPipeIsFull`.
