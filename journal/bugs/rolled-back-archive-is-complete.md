# An archive that lost only writes that no survivor saw counts as complete

- **Status:** open, and no change of `restore` can fix it
- **Found by:** an independent tester, a model.
- **Symptom:** The ledger acknowledges a revocation and loses every disk. The archive is then rolled back in place to just before that write. `restore` finds no missing write, and the mandate is active until the patient's client resends the revocation.
  That needs a write in the ledger's last 50 ms or so, or survivors that were cut off first.
- **Cause:** A receipt waits for a majority and the archive, and for no other node. Compare two executions. In the first, the ledger ends at time t. In the second, it archives and acknowledges one more write,
  its messages after t reach no survivor, it ends, and the store returns to its state at t. The archive and every survivor are bit for bit the same in both. A restore that keeps the mandates in the first, as P11 requires, therefore keeps them in the second.
- **Fix:** None. `restore` prints this as an assumption, with the time of the last authenticated heartbeat, before which nothing can be missing. It asks the operator to confirm it.
  The proof leaves only a receipt that waits for a third holder:

  | Option | Why not |
  | --- | --- |
  | Wait for one aggregator | It may end with the ledger, on whose machines aggregators usually run. A complete log would then need every aggregator to survive. |
  | Wait for every aggregator | Each revocation would wait for the most distant site, and for every paused aggregator. Consent writes must not depend on aggregators. |
  | Announce a bound to the survivors in advance | Nearly every log ends below its bound, so nearly every restore would suspend all mandates. |
  | Send records to the survivors sooner | It shortens the 50 ms, and does nothing against a partition. |
- **Test:** `TestKnownBugArchiveRolledBackByUnseenWritesIsComplete`, which also requires the printed assumption.
