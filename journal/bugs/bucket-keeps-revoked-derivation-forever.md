# With a bucket, a replica that crashed during a publication keeps a revoked update

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** With `local_days: 0` and a model above 8 MiB, a follower still held the sum with a revoked update 75 s after its recovery. By the code, it stays for good.
- **Cause:** `cleanRounds` keeps all derivations of a round until the published model is on the local disk. `repairModel` never fetches that model, because the bucket has it.
- **Test:** `TestKnownBugReplicaWithABucketKeepsADerivationWithARevokedUpdate`, an expected failure.
