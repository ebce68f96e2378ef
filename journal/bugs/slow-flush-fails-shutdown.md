# A slow flush makes a clean shutdown report an error

- **Status:** fixed
- **Found by:** `TestSlowReadersOfTheCatalogDoNotBlockOthers` under the race detector. It took 162 s instead of 9, and stopping its replicas gave `flush ledger: context deadline exceeded`. The replica simulation gave the same error once on an overloaded machine.
- **Cause:** `Ledger.Close` gave its flush 5 s, because Pebble repeats a flush forever on a full disk. A healthy but slow flush also exceeded that. Pebble's own `Close` then waited for it, so the data was stored and the error was false. 1716145b has the same limit.
  The first guess, a stall in the write queue, was wrong: the error arises after the queue is committed. That run's slowness was not traced. Later the host took up to 45% of the machine's CPU time.
- **Fix:** After 5 s, `Close` gives up only when a flush or compaction fails, and returns that failure.
- **Test:** `TestCloseWaitsForASlowFlush` and `TestCloseReportsWhyAFlushKeepsFailing` both failed without the fix.
- **Cost:** On a full disk, `Close` ends up to one retry of 0.5 s later.
