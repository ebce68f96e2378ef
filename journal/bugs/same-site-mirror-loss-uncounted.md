# With two aggregators in a site, a partition lost acknowledged updates, and counted no loss

- **Status:** fixed, except on links that are too slow for the copies
- **Found by:** a tester, a model, who partitioned a site, and in another run only the aggregators' links between two sites.
- **Symptom:** Versions lacked up to 43 of 118 updates, which were acknowledged in the seconds after the partition began.
- **Cause:** When all links to other sites were silent, the neighbour in the own site became the mirror. That is the case in which both holders are about to be lost.
- **Fix:** The neighbour replaces only a link that answers slowly, or remote aggregators that the ledger shows as not ready or cut off. In the last case, [only the coordinator's side](accepts-alone-while-cut-off.md) acknowledges.
- **What failed:** With only that rule, a remote aggregator that answered probes and took no copies, for a full disk or a wrong MTU, stopped every acknowledgement, as a second tester showed.
  An answer between two failed batches now counts like a slow link. `TestMirrorInTheOwnSiteReplacesARemoteOneThatAnswersAndTakesNoCopies` shows that.
- **What remains:** A site whose links were slow, or took no copies, before the partition holds both copies of its updates.
- **Cost:** Until the ledger shows the fault, a site without a remote mirror refuses uploads with a retryable error: about 1 s after a crash, and 4 to 6 s after a cut.
- **Test:** `TestMirrorInTheOwnSiteReplacesOnlyASlowLink`.
