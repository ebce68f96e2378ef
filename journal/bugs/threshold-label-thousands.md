# A label such as `platelets < 150000` reads `250,000` as 250

- **Status:** fixed
- **Found by:** the independent tester of the researcher's tools, a model.
- **Symptom:** all four records had the label true.
- **Cause:** the magnitude of a compared label was always 1, so every ambiguous number counted as a decimal. Such a guess in one column also counted as proof for the others.
- **Fix:** the model stores the label's rounded magnitude in the sample, or uses its range. Without either, the number is refused. A magnitude resolves only its own column.
- **Test:** `TestAmbiguousNumberFollowsOnlyTheMagnitudeOfItsOwnColumn`.
  It fails if the label's magnitude is 1.
- **Cost:** the optional key `label_magnitude` in `fedfence.spec`. In an earlier study, such a cell is refused unless the file or a range resolves it.
