# Under terms of 1f132b5, `hour = 6` does not select `06`

- **Status:** open
- **Found by:** a tester, a model, as part of [another bug](numeric-column-compared-as-code.md).
- **Symptom:** An upgraded device compares the cell `06` as a code, where 1f132b5 compared it as a number.
- **Cause:** Those terms do not say whether a column holds numbers or codes, and `01882` must differ from `1882`.
- **Fix:** None was attempted. An amendment to `hour >= 6` and `hour <= 6` selects the cell.
- **Test:** None.
- **Cost:** None.
