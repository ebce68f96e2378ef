# A linked device never resends its acknowledged revocation after a restore

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** After a restore from an archive that had lost the revocations, the mandates of linked devices stayed active, and a Go device that had revoked trained for 14 versions.
- **Cause:** A linked device stored its success with position 0, which also means a rejection, and only an answer with a position was sent again.
- **Fix:** The answered request keeps `last_ended_grant`: the cluster ID and the position of the latest grant that it ended. Under a successor, the device revokes each listed mandate of the request's studies
  whose grant signs that cluster or an earlier one, up to that position. It never adopts such a mandate. A grant that signs the successor is a later decision, and stays.
- **Rejected:** Resending by study name, which ends a later grant. Storing only the ended grants' nonces, which misses an earlier grant that the restore revives with them.
- **Related:** [Suspended mandates](portal-renews-device-revoked-mandate.md) were left out at first.
- **Test:** `TestLinkedDeviceResendsAnAcknowledgedRevocationAfterARestore`, which fails without the fix, and `test_linked_device_resends_what_only_a_predecessor_has_answered`.
- **Cost:** A new optional key in the revocation file, and at least one read of the mandates for each answered revocation after a restore.
