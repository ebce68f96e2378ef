# An exclusion selects a spreadsheet error, or its own answer in capitals

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** Under `pregnant != yes`, the cells `#VALUE!`, `#REF!`, `Yes` and `YES` were eligible: statistics had 60 records instead of 40.
- **Cause:** Only `#N/A` among the errors was unknown, and any other spelling differed from the value.
- **Fix:** In Go and Python, spreadsheet errors are unknown values. `yes`, `no`, `có` and `không` do not differ from themselves in another letter case. [Other words still do](exclusion-reads-other-spelling.md).
  The first attempt read a row of totals that began with `#VALUE!` as a record. Another tester, a model, found that, and `TestFooterWithSumsIsRefused` covers it.
- **Test:** The comparisons in `model/cells/testdata/vectors.json`, which both libraries run.
- **Cost:** A row whose compared label is a spreadsheet error has no label, as with `#N/A`. `= yes` still omits `Yes`, because selecting it would widen signed terms.
