# An idle ledger with slow disks refuses valid grants as expired

- **Status:** fixed
- **Found by:** a tester, a model, from the code, and then on real processes.
- **Symptom:** Three replicas restarted after 12 minutes, with 700 ms added to each fsync. Three grants and three account closures all got `REQUEST_EXPIRED`, against P4. Without the delay, all six succeeded.
- **Cause:** Ledger time advances only with entries. A read waits 500 ms for a new one, and then returns the old time. Clients added 10 minutes to that, and took the rejection as the end of the call.
- **Fix:** The Go and Python libraries send the write or command again, with an expiry from the rejection's time. A grant keeps its previous position, so it overrides nothing new. An expiry that the caller set is never extended.
  All six then succeeded with the delay. The portal already takes the later of the ledger's time and its own.
- **Test:** `TestWritesSucceedAfterAReadOfAStaleLedgerTime`, and the Python test of the same name.
- **Cost:** None without a rejection.
