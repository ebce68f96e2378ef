# A CareLink export was refused at its second section

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** "row has 5 cells, but line 5 has 7".
- **Cause:** The reader skipped a repeated header, but not the title above it.
- **Fix:** Rows directly above a repeated header are skipped if they have the form of those above the first one. Skipping every short row there would drop a truncated record.
- **Test:** `TestTitlesOfLaterSectionsAreSkippedAndTruncatedRowsAreNot`.
- **Cost:** None.
