# With `privacy: none`, two queries around an exclusion disclose a patient's values

- **Status:** open
- **Found by:** a review by a model.
- **Symptom:** The sums of 24 and 23 patients differed by 19.411, the excluded patient's value.
- **Cause:** Both results are exact, as promised for such a study, and a query needs no review.
- **Fix:** None was built. Reviewing exclusions would not help, because any absent device or revocation gives the same pair. Noise would break the promise of exact results. Only refusing a second query of overlapping patients would close it, and training rounds would still disclose updates. Patients sign this risk.
- **Test:** Reproduced with processes: `study statistics`, `study exclude`, `study statistics`. Without the exclusion the sums are equal. `test/knownbugs/exclusion_between_queries_discloses_values.py` shows it.
- **Cost:** None.
