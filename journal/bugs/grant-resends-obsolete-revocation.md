# Granting one study revokes a later mandate for another

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** A grant first sent a revocation that the patient had already repeated with success.
- **Cause:** A receipt removed only its own write from the pending ones.
- **Fix:** A revocation lists the nonces of the pending ones that it covers, and replaces them. The order of the stored writes would not do, because a save can be late. A replaced revocation whose own call is still retrying can still commit later, and then wins.
- **Test:** the scenarios `repeated_revocation_also_sends_the_first`, `revocation_of_all_also_sends_that_of_one_study` of `test/decisions`. Python's run fails without the fix.
  Go's run of both fails if a revocation replaces no pending one.
- **Cost:** None.
