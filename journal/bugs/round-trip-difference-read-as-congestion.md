# Distant devices counted as congestion of an idle link

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Beside a study with round trips of 20 to 50 ms, one with 80 to 160 ms selected a mean of 90 of 600 devices. It now selects 603.
- **Cause:** Any rise of all round trips above one shared baseline counted as a queue.
- **Fix:** A delay counts only once it has grown twice more or come with losses, and no longer after six decisions with neither. Yielding to delayed consent writes still uses the delay alone.
- **Test:** `TestStudiesWithDifferentRoundTripsAreNotCongestion` failed without the fix. `TestLongQueueStopsDownloadsUntilOneFastRoundTrip` described a queue as one lossless step, which is this bug; its queue now drops packets, with the same assertions. The original script stops in its set-up, because only a loopback cluster approves its own studies. It ran with `study approve` added.
- **Cost:** A queue without losses may be detected a sample later. `link_overload.json` at scale 0.4 on 40 Mbit/s passed before and after, with 40,777 and 43,636 updates and a revocation p99 of 430 and 401 ms, in one run each on a busy machine.
- **The case's set-up:** `init` beyond loopback needs an archive. A copy with `--no-archive` selected 603 of 600 devices at a load average of 28, but failed with 495 and a link reported as saturated at a load above 100. The tests above replace the case, as checked by another tester, a model.
