# Benchmark runs missed expectations, had unrecorded violations, or lacked accepted updates

- **Status:** not reproduced
- **Found by:** earlier benchmark and fault runs, by models.
- **Symptom:** Nine of 20 generated fault schedules missed expectations. One reference run had 32 violations of an unrecorded kind. In a run of 66 minutes, 123 accepted updates outside the fault windows were in no version.
- **Cause:** Unknown. Three runs shared a machine with a load average of up to 178, and their generators lagged by 1.0 to 2.6 s at p99. They therefore do not separate the exchange from the machine. No run had an idle one.
- **Fix:** None.
- **Test:** Schedules 1 and 16 of `faults.json --scale 0.25` had no violation. Both missed p99 limits, and schedule 16 took 4.3 s to recover, against 4 s. Only 12 of their rounds were clear of every fault. Those had 2,652 eligible updates, and none had fewer contributors than eligible updates, which is too small a sample to exclude the loss. `reference.json --scale 0.1` had two violations, both first rounds with 49 of 50 devices. They were not analyzed.
  A later run of `faults.json --scale 0.2`, lengthened to 320 s with five faults a minute apart, had a generator lag of 3.7 ms at p99. It met every expectation, with a revocation p99 of 24 ms and no violation.
  In 579 of its 600 rounds, all 88,700 eligible updates were published. Each of the other 21 was open when an aggregator crashed or was partitioned, and had opened up to 8 s before. A fault window that begins at the fault would count such updates as lost outside it.
- **Cost:** None.
