# After a restart, a candidate with a revoked patient's update stays on the replicas

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** The only aggregator crashed between staging and publishing, the replicas restarted, and a contributor revoked. 45 s later, two replicas held a file from which that update can be recovered exactly.
- **Cause:** `openCandidates` keeps manifests only in memory, so `DeleteObsoleteCandidates` ignores an earlier process's files. `DeleteEndedCandidates` waits for the round's end, which only a coordinator proposes.
- **Fix:** Once the ledger has applied a replica's new incarnation, no `Publish` can count its earlier files. It then registers those of open rounds without a manifest, so the existing cleanup deletes them unless they are staged again.
  Derivations keep their minute, because a retry may extend them.
- **Test:** `TestInheritedCandidateIsDeletedUnlessItIsStagedAgain` and `TestInheritedDerivationsStayOnlyForARetryThatExtendsThem`. The case passes.
- **Cost:** If the other replicas publish such a candidate, the restarted one fetches it again.
