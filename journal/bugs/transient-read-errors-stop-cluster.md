# Brief read errors on two replicas stopped the cluster for good

- **Status:** fixed
- **Found by:** the tester of the storage fixes, a model.
- **Symptom:** Both set intact data aside.
- **Cause:** The [fix for unreadable files](read-error-never-quarantined.md) took two failed reads in a row for damage.
- **Fix:** A replica sets unreadable data aside only after another has completed a linearizable read without it. Otherwise it exits and changes nothing.
- **Test:** `TestOnlyPersistentReadFailureAtStartIsQuarantined` and `TestStoppedReplicaDetectsWhetherTheOthersAreAMajority`.
  The first fails if `Open` ignores `DetectOtherMajority`.
- **Cost:** Such a start takes up to 5 s. If the others need the unreadable replica for a majority, it keeps exiting until its disk is repaired or emptied.
