# A partial total is published as complete

- **Status:** fixed
- **Found by:** An independent tester, a model, [against pandas](../measurements/reference-samples-and-graphs.md).
- **Symptom:** A week of 1,000 steps a day gave 3,000 beside a newer file of laboratory results. A device whose zone is ahead of its samples' gave 900 for 2,400. By the code, an app's commit of one reading also completed every total.
- **Cause:** The store had one first incomplete day for all codes, which the newest file or any commit set, in the device's zone.
- **Fix:** Each FHIR code ends with the newest file that has it, at the offset of its latest sample. A commit completes further days only after `ListRequests`.
- **Test:** `TestTotalEndsWithItsOwnFileAtItsOwnOffset`, `TestCommitWithoutRequestsCompletesNoFurtherDay`.
- **Cost:** A directory of increments whose last week lacks a code cannot be told from an outdated file. A sum or count of that code then asks for newer samples.
- **Regression:** The first fix applied the earliest end to every column, so one old file shortened another code's `daily_sum`. A second tester found that: `TestOutdatedFileDoesNotShortenTheWindowOfAnotherCode`.
