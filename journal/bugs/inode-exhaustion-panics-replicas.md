# Models take the last inodes, and every replica then panics at its start

- **Status:** partly fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With no inode and 95% of the bytes free, `status` exited with 0. All three replicas panicked at a restart, and a revocation failed.
- **Cause:** The disk reserve, the ballast and the alerts count only bytes.
- **Fix:** The reserve also has 1,024 inodes, or a quarter of a smaller volume. A start with fewer than 8 exits with a message. Both also cover a `state/` on its own volume. `FedfenceInodesLow` watches the new gauge `disk_free_inodes`.
  If Pebble still cannot write its MANIFEST for lack of space or inodes, the process prints that and exits with 1.
- **Test:** `TestInodesAreReservedForConsentWrites` failed without the fix. The case passes, and `status` exits with 1. `TestAlertRulesPassTheirUnitTests` covers the alert.
- **Failed attempt:** The first fix only asked `statfs`, and deleted the test in which a creation really fails. A tester, a model, found that it still panicked. It is now `TestStartWithoutFreeInodesExitsAndSucceedsOnceSomeAreFree`.
- **Cost:** The ballast still counts only bytes. If another program takes the last inodes, the operator must free some.
- **Expected failure:** `TestKnownBugBallastStaysOnAVolumeWithoutInodes`.
