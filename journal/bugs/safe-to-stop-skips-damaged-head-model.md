# With 40 studies, `safe-to-stop` hashed no model above 3.2 MiB

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** It counted a voter whose head model was damaged.
- **Cause:** Each study got an equal share of the 128 MiB, and a larger file was skipped.
- **Fix:** The check hashes every head model, and the newest 128 MiB of the other models of all studies.
- **Test:** `TestCheckHashesEveryHeadModelAndTheNewestBytesOfAllStudies`. It fails without the fix.
- **Cost:** Each check, also that before a promotion, reads all head models. That time was not measured.
