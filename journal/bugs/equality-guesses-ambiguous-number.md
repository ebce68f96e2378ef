# `=` and `!=` read `1.000` as 1 without evidence

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** `dose != 1000` selected 4 records, for 2.
- **Cause:** only ordered columns took part in finding the decimal separator.
- **Fix:** a column also takes part if the result of its equality depends on the reading of a cell. The compared value is its magnitude.
- **Test:** `TestEqualityNeedsEvidenceForAnAmbiguousNumber`.
  It fails if only ordered columns take part.
- **Cost:** one more pass over the file for each such equality.
