# One researcher exhausted every replica's memory or disk

- **Status:** fixed
- **Found by:** an earlier report or review.
- **Symptom:** Unlimited studies and amendments. `CreateStudy` is now refused after 62 large studies, and `AmendTerms` is throttled to 1.7 calls a second.
- **Cause:** No quota applied to a researcher's commands.
- **Fix:** Quotas per credential holder, and a limit on unapproved studies in the ledger (03b5111).
- **Test:** `TestCommandsAreChargedBeforeTheyAreProposed` and `TestUnapprovedStudiesOfOneOwnerAreBounded`. The case passes.
  Both tests fail without the researcher's quota and the limit on unapproved studies.
- **Cost:** The quotas in `docs/reference/limits.md`.
