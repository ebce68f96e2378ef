# Test duration

At 1716145b the README's test command took 9 minutes on 20 shared cores. Its packages used about 2,400 CPU seconds
without `test/acceptance`, which is 75 s on 32 cores. The rest was waiting: the two acceptance packages ran nearly all tests one at a time.

| Change | Effect, at a load average of 30 to 120 on 32 cores |
| --- | --- |
| Four tests at a time in `test/acceptance/operations` | 228 s to 84 s |
| The same in `test/acceptance`, and three fault runs (174 s) only with `FEDFENCE_LONG_TESTS` | 164 s, against 510 s on the other machine |
| One binary in `go test`'s work directory, instead of one per package | Not measured alone |
| Firefox and WebKit only with `FEDFENCE_LONG_TESTS` | Not measured alone |

Tests that measure cohorts or timing still run one at a time. `.ci/run` sets `FEDFENCE_LONG_TESTS`, so it runs every test.
A plain `t.Parallel` was not tried: it would start 32 clusters at once beside the tests of other packages that depend on timing.

Once an unexpected pass failed CI, `slow_retry_starves_publication.py` passed in its first run, because one round published by chance.
It now requires a version for every 15 s of its run. `slow_drain_after_majority_outage.py` and
`first_rounds_of_many_studies_fill_late.py` depend on the speed of four cores, so a faster machine can make them pass.

## Browser tests that depended on their speed

Two browser tests failed on a busy machine. In one, the page's periodic refresh ran between two `study reinstate` commands,
and the test accepted that partial state. The other had rounds of 2 s, and needed one to be open at its backup.
Both causes applied to most browser tests, so the harness changed, and not the two tests:

- The periodic refresh runs only when a test calls it. One test covers it, and the refresh on becoming visible.
- `refreshUntil` runs at least one whole refresh and leaves none running.
- Rounds last an hour unless a device contributes in the test.
