# Training continues while revocations are late on saturated servers

- **Status:** fixed
- **Found by:** a model's measurement of release 1f132b5 on three full 4-core servers.
- **Symptom:** Revocations took 3.0 s at p99 while 88% of the devices were still selected. One failed replica caused 74,000 `stale_view` refusals.
- **Cause:** That release had no signal from replicas to aggregators. [Yielding](../decisions/yielding.md) added one, but left two gaps:
  - Training kept 200 selections per second and core however late the revocations were.
  - A declined device soon has no token left. With random bytes instead, it got a whole handshake and then a refusal, which the limit did not cover. Aggregators then used as much CPU time as before.

  An aggregator's lower process priority hid both, but one that listens on loopback keeps its priority.
- **Fix:** While consent writes wait more than 250 ms for shared cores, the minimum share is a tenth. The limit also applies to handshakes without a valid token.

  Three replicas and three aggregators shared one core, with 2,000 selections, 375 revocations and 112 audits offered per second, and the leader killed.
  Generators had four other cores. Other work loaded the machine, at a load average of 40 to 200. Each figure is one run.

  | Build | Revocation p99, s | Selected devices, thousands | `stale_view` refusals |
  | --- | --- | --- | --- |
  | 1f132b5 | 9.5 | 87 | 0 |
  | Before the fix | 41, 35, 39, 31 | 64, 64, 63, 65 | 473, 357, 365, 0 |
  | Before the fix, not on loopback | 0.20 | 26 | 0 |
  | Only the smaller share | 42, 43, 44, 31 | 40, 42, 21, 43 | 2,404, 1,952, 4,022, 1,449 |
  | Only the limit on handshakes | 43 | 63 | 0 |
  | **Both** | **0.89, 0.61** | 64, 68 | 0, 0 |
  | Also charging refused connections to the limit, which was undone | 1.2 | 54 | 0 |

  With both changes every round was on time. The 74,000 refusals were not reproduced with any build.
- **Test:** `TestLateConsentWritesTakeTheMinimumShareOfTraining`, which fails without the fix. `TestViewStaysFreshWhileHeartbeatsTakeOverHalfTheBound` covers the earlier fix of the heartbeats.
- **Cost:** While revocations are late, a round may select only three times its `min_contributors`.
