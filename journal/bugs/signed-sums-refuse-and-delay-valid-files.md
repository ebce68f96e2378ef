# Valid files with negative numbers were refused, or read ten times slower

- **Status:** fixed
- **Found by:** a tester (a model) of [the fix for signed totals](totals-of-signed-column-read-as-record.md), of which both were regressions.
- **Symptom:** 86 of 300 weekly files of -1, 0, 1 and the code -999 were refused. A file of 400,000 rows labelled `walking` missed every round of 10 s.
- **Cause:** -999 + 1 - 1 equals a later -999. Each of the last six rows took a whole scan.
- **Fix:** A signed sum must differ from every addend. Beside a label that resembles the records', it is computed only if that label is a word that no record has.
- **Test:** `TestRecordWithACoincidentalSumIsRead` failed without the fix. The tester's script passes in both variants.
- **Cost:** A real total that equals one of its signed addends is no evidence.
