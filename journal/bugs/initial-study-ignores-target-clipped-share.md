# A study of cluster version 1 accepted `target_clipped_share`, and never adapted

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** The amendment was accepted, but such a study's rounds count no clipped updates.
- **Cause:** Validation did not consider the study's update format.
- **Fix:** From cluster version 3, the ledger rejects the amendment.
- **Test:** `TestStudyOfTheInitialVersionRefusesATargetClippedShare`, which fails without the fix.
- **Cost:** A study that already has the setting still does not adapt, and its next amendment of the configuration must remove it.
