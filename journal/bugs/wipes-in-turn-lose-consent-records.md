# Disks that were wiped in turn lost archived consent records

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Hundreds of record segments were missing on all three replicas, so audits, exports and backups failed.
- **Cause:** A learner was promoted before it had fetched the segments.
- **Fix:** Promotion needs a check of the files, and every segment of records, manifests, versions and rounds, except those that all peers report as absent. Fetching earlier, as 03b5111 does, passed one run of the case but left the race.
- **Test:** `TestWipedReplicaVotesOnlyWithTheSegmentsOfRecords`, which fails without the fix, and `TestPromotionWaitsOnlyForSegmentsThatAPeerMayHold`.
- **Cost:** A cluster of three tolerates no further failure until those segments are copied. With 600,000 archived records (585 segments, 93 MB), a wiped follower voted 3.4 to 4.1 s after its start. A build without the wait took 1.4 to 1.7 s, and then lacked 533 to 557 segments. These are four alternating wipes each, on loopback, with 32 cores at a load average of about 200. The time grows with the history, and no larger one was measured.
