# `study amend` does not say that the patients of a private study must sign again

- **Status:** fixed. It was a regression from [withholding exact counts](count-discloses-absent-records.md).
- **Found by:** An independent tester, a model.
- **Symptom:** The preview of a changed title ended like that of a harmless change. After the approval, every round aborted.
- **Cause:** Only the counts of mandates showed the consequence, and they are withheld.
- **Fix:** Every preview says whether patients must sign again, and whether `--editorial` avoids it. That comes from `protocol.KeepsConsent`, which the ledger applies at the approval.
- **Test:** `TestAmendmentOfAPrivateStudySaysWhetherPatientsMustSignAgain`.
- **Cost:** One more line of output.
