# Private coefficients of correlated columns kept their start

- **Status:** fixed
- **Found by:** a model that tested the results, with `study simulate` and 3,000 patients.
- **Symptom:** at a correlation of 0.995, true slopes of 0.6 and -0.3 were shown in 35 of 60 studies, as about 0.15 each, with a coverage of 70%. With a total and its five parts, the parts had a coverage of 39% in 25 studies. At a correlation of 0.95 it was 96%.
- **Cause:** a direction whose eigenvalue is below the noise keeps much of its start, and the variance ignored the start's error.
- **Tried:** withholding a coefficient with a quarter in such directions, instead of half, hid the pair but not the five parts. An error of 0.8 in every such direction gave common hazards a coverage of 98.6%, because their intercepts are unresolved.
- **Fix:** the variance includes an error of 0.8 per scale in each slope of the start, projected onto those directions. The parts have a coverage of 92%, and common hazards of 97.2% in 1,000 seeds of the query alone.
- **Test:** `TestIntervalsOfCorrelatedColumnsAreWithheldOrCoverTheTruth`.
- **Cost:** the margins of common hazards are 7% wider. 0.8 was too low for [strong effects](strong-collinear-effect-narrows-intervals.md).
