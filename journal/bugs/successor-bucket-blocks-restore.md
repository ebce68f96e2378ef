# An earlier successor's full or silent bucket blocked a second restore

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** With a full bucket, the restore failed after 65 s, and no flag omitted it. With a silent one, it waited for 305 s.
- **Cause:** A regression of [the fence in a successor's archive](replaced-successor-is-not-fenced.md). Only a failure to open that archive was a warning, and requests had the retries of a source.
- **Fix:** Every failure of a recorded archive that is no source is a warning. Its first listing and its fences get two attempts of 10 s, so that one pause of the process fails neither. The restored cluster's fence is no longer written there.
- **Tests:** `TestSecondRestoreOfALogReadsButDoesNotNeedTheArchiveOfAServedSuccessor` and `TestSuccessorRequestIsBoundedAndOutlastsOnePause`.
- **Cost:** That successor stays unfenced. In one run each, the restore took 26 s with a full bucket, 44 s with a silent one, and 6 s with a healthy one.
- **Later:** A bucket that failed only after its first listing was read with the retries of a source, for minutes. Every step now has those two attempts. No test has such a bucket.
