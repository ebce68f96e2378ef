# With a bucket, a replica that crashed during a publication keeps a revoked update

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With `local_days: 0` and a model above 8 MiB, a follower still held the sum with a revoked update 75 s after its recovery. By the code, it stays for good.
- **Cause:** `cleanRounds` keeps all derivations of a round until the published model is on the local disk. `repairModel` never fetches that model, because the bucket has it.
- **Fix:** The cleanup keeps a round's derivations only if one of them defines the published model. It then counts that model as missing, and the repair fetches it even if the bucket has it.
  That also frees replicas whose repair had already passed the version. An eviction first cleans its round, because it could otherwise remove the model before any cleanup had seen it.
- **Test:** `TestReplicaWithABucketDeletesTheDerivationsOfAnEndedRound`. The case passes.
- **Cost:** One listing of a directory for each repair, scrub or eviction of a model that the bucket has. A replica keeps the derivation of a published model that it cannot compute and that no other source has.
