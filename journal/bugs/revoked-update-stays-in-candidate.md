# Replicas held candidates with a revoked patient's update until the round ended

- **Status:** fixed
- **Found by:** the review of the promises, by a model.
- **Symptom:** If the coordinator stopped after a rejected publication, the candidate stayed on the replicas' disks for as long as the round was open.
- **Cause:** A replica did not know whose updates a candidate held.
- **Fix:** The coordinator sends the manifest with each candidate. Once a second, a replica deletes those for which every manifest has a mandate that no longer covers the round.
  Rejected on paper: deleting the file of a rejected `Publish`. A retry can give the same model, so a lagging replica would delete a file that it had just confirmed again.
  A retry of a model above 8 MiB extends the earlier sums, so those go only after a minute without a publishable candidate. Candidates from before a replica's restart, or from a coordinator of an earlier release, stay until the round ends.
- **Test:** `TestCandidateWithRevokedUpdateIsDeletedWhileItsRoundIsOpen` failed without the fix. `TestDerivationsAreDeletedOnceNoRetryExtendsThem` covers large models.
- **Cost:** Each staging request carries the manifest.
