# After a restore that lost the log's end, a Python linked device ignores a later grant

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** The ledger had the new mandate as active, and `sync_mandates` returned none.
- **Cause:** After a restore that counts as complete, Python inherits the predecessor's positions, and the successor reused the lost ones. An inherited revocation's position overrode the new grant, and a lost grant's position became `last_ended_grant`.
- **Fix:** The device inherits only grants, which the first list replaces. A request forgets a mandate for which the ledger answers `bad_signature`, since it has no such grant of that key.
- **Cost:** None.
- **Test:** `test_position_that_a_restore_has_lost_hides_no_later_grant`.
