# A copy of a single replica's node directory from before the cluster grew leads alone

- **Status:** fixed if a log archive answers and has a later record. Otherwise open, only on loopback and for the single replica of an earlier release.
- **Found by:** a model that reviewed the manual's limits, on real processes.
- **Symptom:** One of three replicas returned from such a copy while the others were paused, and acknowledged a revocation that the majority never had.
- **Cause:** The copy has the old `members.json`, so its files equal those of a single replica that was moved, which must serve.
- **Fix:** A single voter that starts from a copy asks the log archive, as a [cold start without all replicas](volume-snapshot-loses-acknowledged-write.md) does, and does not lead if that has later records.
  Without that evidence, [no fix is sound](unmarked-original-leads-alone.md).
- **Test:** `TestCopyOfASingleVoterLeadsOnlyIfTheArchiveHasNoLaterRecord`. `test/knownbugs/pre_growth_copy_leads_alone.py` is the expected failure without an archive.
- **Cost:** An outdated copy of a single replica needs a restore from the archive, where it used to serve without the later records.
