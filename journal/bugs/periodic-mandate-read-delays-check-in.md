# A newly linked device keeps missing rounds while the ledger does not respond

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** In the 15 minutes after their linking, four devices whose ledger connections discarded data made 18 contributions, against 24 in the control. The aggregators were reachable. A Python `ParticipantGroup` also stopped checking in during each read.
- **Cause:** The session's loop finished each periodic read and each retry before it checked in, and four attempts outlast an appointment.
- **Fix:** With `AllStudies` or in a `ParticipantGroup`, a read that an earlier read of the same session scheduled runs in the background, one at a time, unless it is 30 s overdue. Like an app's `SyncMandates`, it cancels the turn of a mandate that has ended. The checks of terms, columns and budgets are unchanged. [Other reads](mandate-read-delays-check-in.md) still precede the check-in.
  With 5 s rounds and `--sync-interval 5s`, two Go devices whose dialer used a discarding proxy made 18 contributions each in 90 s, as did the control. Without the fix they made 6.
- **Test:** `TestPeriodicMandateReadDelaysNoCheckIn`, `TestPeriodicMandateReadCancelsTheTurnOfARevokedMandate` and `test_group_checks_in_during_a_periodic_read_only`.
- **Cost:** A turn can start during a periodic read, as it could just before one.
