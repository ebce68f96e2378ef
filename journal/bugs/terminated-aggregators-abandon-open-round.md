# Aggregators that got SIGTERM before a round's first upload exited at once

- **Status:** fixed
- **Found by:** a tester, a model, with the case of this name.
- **Symptom:** Six devices were selected, and all aggregators got SIGTERM. No upload found a server, and the round stayed open.
- **Cause:** A drain without a successor waited only for accepted updates, and not for issued tickets.
- **Fix:** It also waits for each round in which the aggregator has selected a device, until that round's collection.
- **Cost:** The last aggregator can take a round to stop, also if its selected devices never upload. A second signal still stops it at once.
- **Test:** `TestSelectedDeviceDelaysADrainUntilTheCollection`.
