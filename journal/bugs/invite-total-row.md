# A Vietnamese row of totals is invited, and the surname Sum is refused

- **Status:** fixed
- **Found by:** an earlier review of public bug reports, by a model.
- **Symptom:** `Tổng cộng` got an invitation, and a list that ended with the surname Sum was refused.
- **Cause:** the labels were English, and any last row that began with one counted as totals.
- **Fix:** see [totals-row-read-as-record](totals-row-read-as-record.md). The labels include Vietnamese ones, and a last row with other words is a record.
- **Test:** `TestRowOfTotalsIsRefusedAndAValueIsNot`.
  It fails without the Vietnamese labels.
- **Cost:** none.
