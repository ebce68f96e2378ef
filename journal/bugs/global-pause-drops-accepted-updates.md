# A pause of all processes around a round's deadline dropped accepted updates

- **Status:** fixed
- **Found by:** a tester, a model, with the case of this name, at 1716145b.
- **Symptom:** After a pause of 1.5 to 6 s of every process, about half of the rounds were aborted or lacked a share.
- **With mirrors:** The case passed in its one run before this fix, because a late round waited 2 s for a known loss. The simulation still lost 7 of 30 updates if two aggregators resumed 4 s after the coordinator.
- **Cause:** The coordinator took timeouts that had expired during its own pause as its peers' silence. It dropped their shares, and resigned if two had expired. A probe across the pause could also mark a link as broken.
- **Fix:** The view records each **stall**, a gap of 750 ms between heartbeat replies. Calls that overlap one cause no resignation, a probe that outlasts its own timeout reports no link, and a holder's [silence](saturated-link-loses-updates.md#the-lost-updates) counts from its end.
- **What failed:** At first every probe that overlapped a stall was ignored. A second tester paused the replicas for 0.8 s in every 3 s beside a broken link, which then was never reported, and every round waited 21 s. `TestRecurringStallsOfTheLedgerHideNoBrokenLink` shows that.
- **Cost:** While stalls recur, the round in which two holders fail waits until shortly before its publication deadline. A stall beyond the publication deadline still aborts the round.
- **Test:** `TestDelayAtTheCloseLosesNoUpdate`, two of whose six delays failed before. `TestPauseOfAllServersDuringACollectionMovesNoStudy` also passed before.
