# Tests of cohorts, links and accuracy had become less strict

- **Status:** fixed
- **Found by:** reviewers, who are models.
- **Symptom:** Each check in the table had been removed or relaxed.
- **Cause:** See the table.
- **Fix:** Two changes are not only assertions. `cohorts.json` has a cohort of 120, not 60. A link's limit probes after 5 s, not 6 s, and accelerates faster.
- **Test:** See the table.
- **Cost:** The simulated link's delay and utilization at a constant capacity are the same. No real narrow link was measured.

| Weakened check | Now |
| --- | --- |
| `cohorts.json` was exempt from its included fraction | No workload is. Its revocations left about 24 contributors against a minimum of 20, so rounds aborted by chance: 15 runs included 54% to 97%. With twice the cohort, 21 runs included 92% to 97% |
| A link recovered in 20 s, `d352df9` | 15 s, which failed before the change of the probe |
| The fallback time was unchecked, `3cb04c2` | It must be exact. One declined handshake still suffices, because the next round may need a standby device |
| A large model's weights within 1/125, `a034e76` | Also within 1/10,000 with exact transfer. Eight bits cannot meet that |
| The accuracy of only two versions, `c65ecee` | `TestEveryVersionOfAFleetWithoutNoiseIsAccurate` checks every version. No permitted budget makes the noise negligible |
| A long queue needed losses, `720cd69` | A growing queue without losses must stop downloads too. A constant delay without losses [is a distance](round-trip-difference-read-as-congestion.md) |
| A turn beyond the bound needed no proof, `bf1c19e` | Unless the round needs the patient, it must be refused with and without the proof. Requiring the proof [left rounds short](devices-without-proofs-leave-rounds-short.md) |
