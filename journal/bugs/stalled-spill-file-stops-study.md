# An aggregator whose retained updates wait for the disk stays ready, and stops its studies

- **Status:** fixed
- **Found by:** A developer, a model, who stalled each dependency in turn: see the [measurements](../measurements/server-dependencies.md).
- **Symptom:** With the coordinator's `pwrite` blocked, three aggregators published nothing in 24 s, and `/readyz` answered 200.
- **Cause:** The write holds the round's lock, the coordinator's call for its own share has no timeout, and heartbeats depend on neither.
- **Fix:** Package `watchdog` tracks those operations. After 2 s of running time the aggregator stops confirming its view, so it refuses devices, and loses its studies and its role as a mirror like a dead one. It returns with the operation. It does not exit, because aggregators may share a disk, and would lose their updates together. The longest gap between versions was then 7.4 s, with rounds of 3 s.
- **Failed attempt:** At first nobody probed such an aggregator, so after 6 s it counted as failed. With two or three stalled disks, 3 of 34 stalls lost 1 to 3 accepted updates, and the earlier code lost none in 21. Now an aggregator that is not ready is probed for as long as it answers, so a round that lacks its updates waits. None of 29 stalls then lost one.
- **Test:** `TestAggregatorIsOutOfServiceWhileAnOperationIsBlocked` and `TestAggregatorThatIsNotReadyIsProbedWhileItAnswers` failed without the fix. Only the measurements block the spill file itself.
- **Cost:** If an origin and its mirror both stall for good, one round waits until shortly before its publication deadline. A dead aggregator is probed for 6 s longer.
