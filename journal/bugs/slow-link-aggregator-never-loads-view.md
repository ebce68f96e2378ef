# An aggregator on a narrow link restarts its consent snapshot forever

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Three aggregators restarted beside 150,000 mandates on 10 Mbit/s. None was ready after five times the transfer's duration.
- **Cause:** A heartbeat's reply waits behind the snapshot on one connection. Another replica answers the hedged heartbeat first, and the aggregator then cancels the snapshot.
- **Fix:** At `dade5696` the case passed, because a snapshot was no longer cancelled after its first message. A copy of the case with 2 Mbit/s still failed: none was ready after 123 s and 252 restarts of the stream.
  A change of the current replica now ends the stream only while the view can resume from its last message, and the timeout of 5 s counts bytes instead of messages. All three were then ready after 65 s.
- **Test:** `TestTransferThatProgressesSurvivesAChangeOfTheCurrentReplica`.
- **Cost:** An aggregator whose replica is paused during a transfer leaves it after the ping timeout of 1.5 s, and not at the next heartbeat.
