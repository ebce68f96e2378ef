# A copy from before the cluster grew elected itself

- **Status:** fixed
- **Found by:** the independent tester of the ledger, a model.
- **Symptom:** One of three replicas returned from a copy with one member, and acknowledged a revocation that was then lost.
- **Cause:** A copy waited for all members, but took the membership from the copy.
- **Fix:** The replica keeps the voters' names in `members.json`, outside `data/`, and `init add` adds to that file in the directories that it has. A copy waits for each of
  those names. A quorum that needs a copy also waits 0.5 s for peers and aggregators, and does not start behind a position that an aggregator has seen.
  The seeds were rejected on paper as evidence: they keep removed replicas, for which a moved cluster would wait forever.
  One limit has no local fix. A copy of the whole node directory from before `init add`, which nothing reaches, equals a single replica that was moved.
- **Test:** `TestCopyFromBeforeGrowthWaitsForLaterMembers` failed without the fix.
- **Cost:** The first start of copied directories takes 0.5 s longer. A copy also waits for a ledger that was provisioned since it last served. The node directory has a new file.
