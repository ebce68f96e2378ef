# Records that other replicas had not archived counted as lost

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** `status` reported a lost segment whose rows two databases held, and `backup extend` dropped its records in one order of the survivors.
- **Cause:** a missing file counted as an absence. Ledger time makes a span due without waking the archiver.
- **Fix:** a replica that is asked for an unknown segment first applies all writes and archives what is due. A failure of that is no absence. `backup extend` builds every complete segment from its copy of a survivor, and repairs earlier snapshots too. A restore replays the readable records of a snapshot, which rebuilds lost versions and rounds.
- **Test:** `TestSegmentIsNotLostWhileAPeerHasItsRows`, and `TestGeneratedSurvivorsGiveOneResultInEveryOrderAndRepetition`, which failed for 7 of 16 seeds without this fix and that of [the models](backup-extend-order-loses-head-model.md).
- **Cost:** a peer that cannot complete a read no longer confirms the loss of a segment that it does not know. A restore with lost segments replays up to the first lost record.
