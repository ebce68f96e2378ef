# `member remove` and `node revoke` could halt all training

- **Status:** fixed in the command line
- **Found by:** A model, by reading the fixes of `safe-to-stop`.
- **Symptom:** Both removed a healthy voter beside a replica with a wrong clock or a full disk. The rest then had no ledger time, or no majority that stores models.
- **Cause:** They checked only the others' history.
- **Fix:** They apply `listMajorityBlockingReasons` of `safe-to-stop` to the remaining members. An unhealthy voter stays removable beside any such fault. `node revoke` does not ask its target, and so takes it for healthy. `--accept-outage` revokes it regardless, and keeps the check of history.
- **Tests:** `TestRemovalOfAHealthyVoterRequiresRemainingClocksThatAgree`, `TestStolenVoterCanBeRevokedBesideAWrongClock` and `TestRemovalOfAHealthyVoterRequiresAMajorityWithDiskSpace`.
- **Cost:** A script that must always revoke needs the flag.
- **Remains:** The procedure `RemoveMember` itself checks only the quorum and the history: `TestKnownBugRemovalLeavesNoMajorityWithDiskSpace`. The check needs the status of every other replica, and an override of its own in the request.
