# An aggregator whose retained updates wait for the disk stops the studies that spill

- **Status:** open. Only the detection is fixed.
- **Found by:** A developer, a model, who stalled each dependency in turn: see the [measurements](../measurements/server-dependencies.md).
- **Symptom:** With the coordinator's `pwrite` blocked, three aggregators published nothing in 24 s, and `/readyz` answered 200.
- **Cause:** The write holds the round's lock, the coordinator's call for its own share has no timeout, and heartbeats depend on neither.
- **Partial fix:** Package `watchdog` tracks those operations. After 2 s of running time the aggregator logs an error and fails `/readyz`. The round is published once the disk returns, or from the mirror's copies once the aggregator is killed.
- **Failed attempts:**
  1. The aggregator stopped confirming its view, and lost its studies like a dead one. The longest gap between versions was then 7.4 s, with rounds of 3 s. It was [undone, because it lost acknowledged updates](spill-stall-aborts-other-studies.md).
  2. In that design nobody probed such an aggregator at first, and 3 of 34 stalls of two or three disks lost 1 to 3 updates. The remedy stays: an aggregator that is not ready is probed for as long as it answers (`TestAggregatorThatIsNotReadyIsProbedWhileItAnswers`).
  3. The view stayed fresh, and the aggregator declined coordination, and refused devices while it had a successor. One stalled disk then delayed no version by more than 2 s in three runs. With two, the third aggregator had only blocked mirrors, and a study without spills had seven empty rounds. A field in the presence excluded those mirrors, and that study still paused for 15 s in three of three runs. The design was dropped, because by the code it keeps one loss of the first: a healthy successor ends the round at its deadline without the updates whose origin and mirror have both stalled, where a blocked coordinator publishes them late.
- **Next to try:** Move the study only if the other aggregators can supply every update of the blocked one.
- **Test:** `TestKnownBugAggregatorWithAStalledSpillFileKeepsItsStudies` and `TestBlockedOperationFailsReadinessAndStopsNoOtherStudy`. Only the measurements block the spill file itself.
