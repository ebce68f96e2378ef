# A study published nothing for 30 s while a site was partitioned

- **Status:** not reproduced
- **Found by:** one run of the promise check, whose logs were not kept.
- **Suspected causes:** A blocked coordinator that keeps its open round; a wait for the lost site's share at every close; or a cut between aggregators that refuses every upload.
- **Tried:** `promisecheck local --ledgers 5 --site-round-trip 20ms --patients 100`, with four partitions of a site, before and after the [new wait for shares](saturated-link-loses-updates.md#the-lost-updates): no violation.
  On real processes after it, each of three sites was partitioned for 20 s at ten offsets from a close. No update was lost in 1,364 rounds, and the longest gap was one round plus 4.2 s.
- **Found instead:** A partial partition [stalled studies for up to 22 s](resigned-coordinator-ties-with-unable.md), which is fixed. It is unknown whether the run had that cause.
- **Not built:** A general timeout for a publication without progress. An open round moves after silence, a resignation, 3 s of failed fetches or stagings, or a staging beyond the publication deadline. No trial showed another way to be blocked.
- **Test:** `TestStudyPublishesWhileAnySiteIsPartitioned`, which also passed before.
