# A varying delay between aggregators cut cohorts to a tenth on an idle link

- **Status:** fixed. No release had it
- **Found by:** a tester, a model, in the changes for [saturated links](../decisions/saturated-link-throughput.md).
- **Symptom:** The round trip between aggregators alternated between 20 and 160 ms, and one study's devices were more distant than another's. Selections fell from 603 to 63 a round, and stayed there.
- **Cause:** Late calls to mirrors counted as proof of a queue on the devices' link, which they need not share. So [distant devices counted as congestion](round-trip-difference-read-as-congestion.md) again.
- **Fix:** That evidence is removed, with its test.
- **Rejected:** Requiring one late heartbeat too. Between sites, heartbeats and mirror calls share a path, so only the tester's set-up would have passed.
- **Cost:** A queue that fills within one sample, without losses, again shows only in the smoothed heartbeats, after about 2.5 s.
