# After a grant with new criteria, a Python participant uses records that they exclude

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** statistics under `age >= 18` counted 5 records, for 2.
- **Cause:** the participant adopted the mandate, although the app had selected its records once, and no function that supplies data receives criteria. Go passes them in each task.
- **Fix:** a participant serves only the criteria of its `Study`, or of its first mandate.
- **Test:** `test_participant_serves_only_the_criteria_for_which_it_was_built`.
  It fails if the participant adopts each mandate's criteria.
- **Cost:** an app that selected its records again in `is_eligible` must build a new participant instead.
