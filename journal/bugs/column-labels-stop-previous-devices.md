# Column labels and exact codes stop the devices of 1f132b5

- **Status:** fixed
- **Found by:** a tester (a model), before the change was released.
- **Symptom:** after an editorial amendment with `column_labels`, such a device refused every round. After a grant of those terms, its Python library could revoke no study.
- **Cause:** labels, and criteria such as `site != 1`, selected a second terms format, which that release cannot parse.
- **Fix:** the format is removed. Labels are lines of the description. Exact codes are declared by an ordinary criterion, `COLUMN != ∅`, so replicas of both releases judge an amendment alike. An amendment keeps the meaning of an unchanged criterion. Rejected: omitting such mandates from `ListDeviceMandates`, because "revoke all" would then miss them silently.
- **Test:** `TestColumnLabelsAndCodesKeepTheReleasedTermsFormat`, `TestAmendmentKeepsTheMeaningOfAnUnchangedCriterion`, `TestSignedCriterionIsExactOnlyForAColumnOfCodes` and its Python equivalent.
  The first and third fail with another format tag, and the second if an amendment ignores the signed criteria. The removed format itself was not restored for this.
- **Cost:** a device of 1f132b5 still compares the code of `!=` as a number. For `=`, see `previous-devices-read-other-code`. Patients see one more criterion for a column of codes.
