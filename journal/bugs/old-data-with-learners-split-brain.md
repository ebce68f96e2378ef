# Old data whose log had the later voters as learners elected itself

- **Status:** fixed
- **Found by:** a model, from the code, while it checked the documented limits of [a related bug](original-with-learners-split-brain.md).
- **Symptom:** A single replica's `data/` was moved after `member add`, before the new members started. Started on the old `data/` after they had become voters, it served alone, although `members.json` named three voters.
- **Cause:** A suspected copy waited for the stored names that its membership lacked, but never for a learner that had not started in its log.
- **Fix:** It waits for such a learner if `members.json` names it as a voter.
- **Test:** `TestDataWithUnstartedLearnersWaitsForKnownVoters` failed without the fix.
- **Cost:** None without evidence of a rollback.
