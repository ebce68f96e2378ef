# An aggregator on a narrow link restarts its consent snapshot forever

- **Status:** open. Its case failed on 1716145b, and was not run on cluster version 4. No fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** Three aggregators restarted beside 150,000 mandates on 10 Mbit/s. None was ready after five times the transfer's duration.
- **Cause:** A heartbeat's reply waits behind the snapshot on one connection. Another replica answers the hedged heartbeat first, and the aggregator then cancels the snapshot.
- **Test:** None yet.
