# Reviews of privacy, invariant 10 and changed fault tests

The reviewer is a model that wrote none of this code.

## Sensitivity and accounting

**Sensitivity holds.** In a private round the aggregator requires the weight 1, the scale exponent 0 and an integer squared norm of
at most 32767², and the payload has no unclipped part. A patient has one active mandate, and shares are disjoint.
The divisor is the manifest's size, which zeros do not change. The ledger checks the budget in the fence, and charges the patient's first mandate index.

**Conversion.** A separate NumPy program solved the paper's bound on δ for ε, over a grid of 400,001 orders, for 67 values of ρ from 10⁻⁹ to 1,000.

| Check | Result |
| --- | --- |
| Go against that program; the Python library against Go | Relative differences of at most 6·10⁻¹⁰ and 3·10⁻¹⁶ |
| The default budget, ρ = 0.26631395 | ε = 3.9999998 for removal, 8.70545 for a change |
| The continuous Gaussian's exact ε, up to ρ = 100 | Never above the stated ε. It is 3.767 at the default |
| σ is the least sufficient integer, in exact arithmetic | For all 67 charges |

**Sampler.** 10 million values for each σ, from fresh seeds. The reference is the exact mass function, or for the last two the normal distribution.

| σ | 1 | 2 | 3 | 10 | 733 | 265,619 (default) | 732,692,395 (largest) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| χ² | 6.8 | 9.8 | 23.6 | 81.8 | 170.4 | 219.2 | 241.9 |
| Degrees of freedom | 9 | 19 | 29 | 91 | 201 | 201 | 201 |

The lowest p is about 0.03, among seven tests. Variances are within 0.06% of σ², and serial correlations within 1.9 standard errors of 0.
For the three largest σ, residues modulo 64 have χ² of 59 to 71 with 63 degrees of freedom.

**Other releases.** None was found through a retry, a failover, an abort or its reason: one candidate of a round is readable, values saturate,
and a researcher's own optimizer state is replaced by zeros, so no NaN arises. These were found:

| Finding | Evidence | State |
| --- | --- | --- |
| Training that outlasts the round sent no upload. The researcher chooses the epochs, so the manifest revealed which patients have many rows | A trainer of 1.5 s in a round of 1 s. Python had no deadline | Fixed: zeros at the deadline |
| `GetRoundProgress` showed the owner when each update arrived, also in rounds that abort at no charge | Code | Fixed: withheld until the round ends |
| The ledger accepted a private study with ρ = 1,000, which is ε = 1,251 | Code | Fixed: at most ε = 100 |
| After a restore, a device cannot tell its lost charges from another device's recorded ones, and a new device knows of none | Code | A limit: only the device's own count survives |

## Invariant 10

The rule matches the benchmark contract. It is stricter than before in three ways: `supply` does not depend on whom the servers invite,
only the first half counts, and there is an upper bound. `TestEachFaultIsCaught` has a case for each.

| Reading | Verdict |
| --- | --- |
| A selection is timed at the end of its download, less the link's allowance | Later than the true time on a fast link. On a slow one it is never before the request was sent |
| No minimum for a round whose first half outlasts the timed phase | The only case that was checked before and is not now. Devices have stopped by then, and it is never an expected round |
| Histories without a `CohortRule` keep the old rule | Unchanged, with the upper bound added. `bench` always sets one |
| `WasReachable` also holds without check-ins if the supply is 0 | Sound: the supply is known only outside recovery windows, and does not depend on the servers' invitations |

The generator left out the ledger read with which the library confirms an exhausted budget. It now sends it.
A lagging generator gives a warning and does not fail the run, so read `generator_warnings` beside any figure.

## Fault tests changed since 116244a

| Test | Change | Verdict |
| --- | --- | --- |
| `client: TestWriteFailsOverFromStalledAndUnavailableReplicas` | Lost the least delay of 100 ms between attempts | **Weaker.** With no delay at all between a write's attempts, the package's tests passed. A new test requires the delay again |
| `simulation: TestMandateExpiresWithoutLedgerTraffic` | Allows records in the first tenth of the round | As strict: the mandates expire at nine tenths |
| Other tests of `simulation`, `replicasim` and `replica` | Signed terms, reviews, and a durability check of every entry | Stricter. Seeds, limits and the existing fault list are the same, though a seed now gives another history |
| `acceptance: TestBadWriteIsRejectedAndChangesNothing` | Ignores the audit's new field with the current time | As strict |
| `operations: requireRevoked` | Requires the rejection's reason in place of the status code | As strict |
| `poller: TestLongListenQueueDropsConnectionsThatWaitedTooLong` | Waits 1.5 times the limit, not 2 | Stricter |
| `deviceapi: TestTruncatedBodyGetsARetryableRefusal` | Expects `unavailable`, not `malformed` | An intended change of behavior |

The tests that were deleted or rewritten with the ledger's fast path, connection limiter and vector signatures were not compared.
