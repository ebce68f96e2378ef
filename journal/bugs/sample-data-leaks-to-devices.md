# Every device receives values of single rows of `sample_data`

- **Status:** fixed for single rows and extreme values
- **Found by:** An independent tester, a model.
- **Symptom:** In a private study, another patient's device received a diagnosis that one of 200 sample rows had, and a scale that gives that row's viral load within 7%.
- **Cause:** The model keeps categories that occur once. `Column.fitStandardization` rounds relative to the deviation, which one outlier determines.
- **Fix:** A new private study refuses an inferred word that one row has. Its statistics omit each value that changes the deviation by more than the rounding step, repeatedly, so two or three outliers cannot hide each other.
  The plausible range follows from the statistics, so if an omitted value would become implausible, the study is refused until the column has `ranges`. Omitting it silently would have made devices drop real measurements.
  An amendment accepts the statistics and categories that its study has.
  With `ranges`, the statistics depend only on the retained values and the range: the scale is their deviation, but at least 1/24 of the range. The model thus equals that of a sample without the extreme row.
  The first version [gave a sparse feature the scale 1](sparse-feature-gets-scale-1.md), and [missed mostly empty columns](sparse-column-discloses-rows.md).
- **Failed attempt:** Refusing every word that occurs once refused samples of two invented rows, one for each class. A column of two values is exempt below 20 rows.
  The second version used a sixth of the range only if an extreme value existed, which showed that. Using the retained deviation alone would bring back the sparse feature's tiny scale, and a sixth of every range would change ordinary studies.
- **Test:** `TestPrivateStudyRefusesASampleThatDisclosesOneRow`, `TestDominantSampleRowDoesNotChangeTheInitialModel` and `TestAmendmentAcceptsTheSampleOfAnEarlierRelease`. `TestScaleWithARangeDoesNotShowAnExtremeRow` covers `ranges`, and the second test again compares 740,000 with a typical row.
- **Cost:** Some study files need `categories`, `classes` or `ranges`. This is not differential privacy: a word of two rows is sent, and the rows may be one patient's.
  A range of more than 24 deviations gives a larger scale than the sample's, so that feature trains more slowly. A study that the second version created from such a column must be amended without the key `model`.
