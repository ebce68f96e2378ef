# `safe-to-stop` counted a voter without the latest model

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** It exited with 0 directly after a paused follower had resumed.
- **Cause:** The count omitted heads, and the status was read before the linearizable read.
- **Fix:** Heads count. `CheckHistory` first passes a read barrier, and then waits up to 3 s for the models through that point, so a healthy replica under load is still complete.
- **Test:** `TestMissingHeadModelIsCounted`. It fails without the fix.
- **Cost:** `status` and `member` commands take 3 s longer while a replica lacks history.
