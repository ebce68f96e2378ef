# Unrecorded violations of `overload.json` on one core might have concerned consent

- **Status:** not reproduced
- **Found by:** a model that [reviewed the fault tests](../measurements/fault-test-review.md), at `ae4f5aa`.
- **Symptom:** `fedfence bench workloads/overload.json --server-cores 1` had 15 violations on a busy machine. Their kind was not recorded.
- **Cause:** Probably short cohorts. The aggregator needs about 13.5 s of CPU time in 21 s, and cohorts shrink if it gets less. Invariant 10 has no exemption for overload.
  There were 36 further runs, at load averages of 53 to 168 on 32 cores: 12 at `ae4f5aa` and 24 at `a341b74`. Eight were confined to 2 to 10 cores, and three of those had 5,000 revocations by patients with an upload in an open round.

  | Runs | Aggregator's CPU time, s | Violations |
  | --- | --- | --- |
  | 8 | 13.5 to 14.0 | None |
  | 27 | 4.1 to 13.1 | 10 to 38 short cohorts. Every round was on time |
  | 1, on two cores beside four busy loops | 1.8 | 37 short cohorts, and five studies without a version. The generators lagged by 8.7 s, and a round lasts 4 s |

  No run violated another invariant or exceeded a cohort. All 57,900 revocations were acknowledged within 0.66 s, and no later version included their mandates.
  **Revocation p99 missed its 50 ms in 21 runs**, with at most 472 ms, and only 7 runs passed. Of three runs with four cores, none had a violation and two missed the p99. None of those had an idle machine. One idle run at `ba4dccf` passed.
- **Fix:** none.
- **Test:** none.
- **Cost:** none.
