# A brief stall of the link reduced cohorts for good if some devices were distant

- **Status:** fixed
- **Found by:** a developer, a model. The case of [distant devices](round-trip-difference-read-as-congestion.md) failed once on a busy machine, with 70 of 600 devices selected. That run was not traced.
- **Symptom:** The case's packet forwarder was paused repeatedly during 12 s, for up to 0.8 s each time. Cohorts of 300 fell to about 90, and stayed there for the rest of 14 rounds. With equal round trips in both studies, every round selected 301.
- **Cause:** The stall's retransmissions showed a queue, and that conclusion ended only after six more decisions within one delay. A reduced cohort has too few handshakes for them, so each window of the distant study counted as congestion and renewed the limit. Old retransmissions also restarted that count.
- **Fix:** Only a decision with a retransmission restarts the count. A delay of over 1.5 s also ends the conclusion, if nothing has shown a queue for 5 s. An expiry by age alone failed `TestLinkLimitFollowsTheLinksCapacity`, with a mean delay of 90 ms.
- **Test:** `TestOneStallDoesNotMakeDistantDevicesCountAsCongestion` failed without the fix. With such pauses, the case then selected 301 in every round. Cohorts of 600 were short for two rounds, against four. Each is one run, with random pauses.
- **Cost:** A queue without losses that outlasts 1.5 s may have to grow again before it counts. In one of three simulations of a narrow link, the mean delay rose from 9 to 16 ms. On a lossless link of 8 Mbit/s with deep buffers, a tester measured a rise of the mean queue delay from 59 to 152 ms. `link_overload.json` at scale 0.4 on 40 Mbit/s passed with 8629912 and after the fix, with 43,675 and 42,992 updates and a revocation p99 of 264 and 301 ms, in one run each on a busy machine.
