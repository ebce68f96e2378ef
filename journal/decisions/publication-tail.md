# The tail of publication

## Problem

The time from a round's close to its readable version had a p99 of 1.35 s in `commons_sites.json`, and of 5.4 s at ten times the Commons, against 1 s. Neither was traced,
and no server recorded the phases. A coordinator now logs them as `round ended`, at the info level from 500 ms on. A model did this work, on cores that six other jobs shared.

## Ten times the Commons

A patched build timed 45 publications on separate machines, with 60 aggregators of one core, before the changes below. Their p50 was 1.0 s, their p90 3.0 s, and the slowest took 7.3 s. 23 needed a retry.

| Phase of the slowest, with 600,000 selected, in ms | Total | Half of the aggregators | 90% | The last |
| --- | --- | --- | --- | --- |
| Bitmaps | 955 | 91 | 104 | 820 |
| Sums | 3,325 | 53 | 66 | 3,273 |
| Compute, stage, rejected `Publish` | 556 | | | |
| Hold and first retry, rejected | 1,789 | 30 | 44 | 1,016 |
| Hold and second retry | 632 | 42 | 60 | 249 |

The coordinator mostly waited for one aggregator. In about three quarters of the first passes for the sums, that was one of two whose hosts took 36 and 53% of their CPU time.
Their sums took up to 3.9 s, and their bitmaps at most 1.05 s, although both replies had about the same size. **Each subtraction called `runtime.Gosched`,** which on a saturated core waits for all other runnable work.
A duplicate is kept by the lowest name, and both names are among the last six, so each subtracted about 140 updates for a large study. That cause follows from the code and the benchmark below: no trace of the run shows the yields.

**The limit** is about 140 ms at 1 Gbit/s: 3.2 MB of selected, surplus and accepted mandates into the coordinator take 26 ms, and a `Publish` of 0.85 MB from the leader to 15 members 102 ms.
The apply takes another 9 to 22 ms with 3 million mandates and 420,000 contributors, of which the fence's check is 2.4 to 3.8 ms. So the check was left alone.

| Change | Without it | With it |
| --- | --- | --- |
| A yield after 2 MiB of subtractions | 734 / 714 / 737 ms | 8 / 12 / 13 ms |
| A reply omits the bitmaps that the coordinator has, and the tallies and copies of processes that answer themselves | 21.8 MB; 77 / 60 / 96 ms | 5.3 MB; 45 / 47 / 57 ms |
| The duration of the first pass decides the early hold | 3 passes, 4.3 MB to the ledger; 103 / 72 / 79 ms | 2 passes, 2.4 MB; 45 / 47 / 57 ms |
| The turn update locks the view once, and reads no coverage | 110 / 67 / 95 ms | 45 / 47 / 57 ms |
| Overlaps and the manifest through dense bit sets, and one union of the accepted sets per pass | Not measured alone. Merges in pairs were 45% of a profile | |
| The last four together | 34.0 MB; 257 / 171 / 190 ms | 5.3 MB; 45 / 47 / 57 ms |
| The poll of a slow collection's progress omits the bitmaps | 51 KB per aggregator every 250 ms, with 50,000 mandates for each of 4 | A few bytes |

The first row is `BenchmarkCollectionOnSaturatedCore`, whose competing goroutine runs for 5 ms at a time. The next five are the collected bytes and the coordinator's CPU time in `BenchmarkPublicationOfTenCommons`,
each against the build with all changes, without TLS. Variants alternated, and the host stole under 0.1%. **These figures do not show the p99 on separate machines.**

## Three sites

The copy of `commons_sites.json` has a fifth of all times, `--scale 0.04`, pooled connections and links of 20 Mbit/s. So updates load the links as at full size, a model takes five times as long, and a round has a 25th of the exclusions.

| Phase of a chronic study, in ms | Round trips | Usually | In the 14 s after the site's loss |
| --- | --- | --- | --- |
| Bitmaps | 1 | 35 | 105 |
| Sums | 1 | 40 | 120 |
| Stage | 1 | 40 | 135 |
| `Publish` | 1 to 2 | 35 | 95 |
| After a rejection: hold, changes, stage, `Publish` | 4 to 5 | 130 | 380 |

The limit is four round trips of 20 ms. After the loss, the survivors mirror the lost site's updates again, which is the likely load on their link, and every phase takes three times as long.
The slowest publications were those of that period with a rejection: eight phases. A held first attempt has five.

The early hold had two faults. It assumed the base round trip, which is a fifth of that under load, and under 1 ms within a site. And it averaged the exclusions over the whole round, although the storm began 10 s before the first close.
It now assumes three times the duration of the first pass, and averages over at most 10 s.

| Alternating, in ms | Before | After |
| --- | --- | --- |
| Publish p99 | 1,009 / 1,303 / 1,004 | 821 / 866 / 781 |
| Publish p50 | 214 / 340 / 235 | 210 / 247 / 202 |
| Rounds with a retry, of about 105 | 8 / 14 / 12 | 1 / 5 / 2 |
| Revocation p99 | 252 / 312 / 275 | 271 / 275 / 256 |

The host stole 1.8% in the third run before, and under 0.1% in the others. Only the third run after has the longer first hold below, and none has the rarer yields.
**All six runs failed.** They missed the revocation limit of 250 ms, and the rounds on time: the copy's two rare studies lose most of their 34 contributors to revocations, and abort.
In the last run that also ended one such study's first round, with 15 of 16, so it published no version, which violates invariant 11. A first copy at `--scale 0.2` starved on the shared cores, and was discarded.

One more pair had `--scale 0.1`, 50 Mbit/s and all changes, among other work on the main branch. The publish p99 was 841 ms before and 630 after, with 12 and 5 retries, and the revocation p99 222 and 216.
The run before passed. The run after **missed the rounds on time,** with 97.75%: two rounds of the rare studies had 16 and 19 of 20 contributors. Neither had a violation. The full size was not run.

`hot_study_storm.json --scale 0.15`, pooled, checks the cost of more holds within one site. The revocation p99 was 22 / 20 / 21 ms before and 20 / 18 / 16 after,
the publish p50 16 / 15 / 12 and 9 / 11 / 7, and the slowest publication 38 / 60 / 38 and **55** / 32 / 27.

## Costs

- An aggregator that fails after the first pass costs one more pass, because its mirror reports its copies only then.
- More first attempts are held, for one more round trip each. [Overlapping holds](../bugs/overlapping-holds-reject-publications.md) had to be fixed first.
  A hold's reply lists the mandates that expire before its timeout, so a first attempt ignores those.
- A round's surplus count is that of the first pass.

## What failed

- **The first guess for ten times the Commons was the coordinator's 34 MB.** They are real, but 90% of the aggregators had answered after about 0.1 s. The trace showed the stragglers.
- A first hold of 50 ms plus six times the first pass ended before a slow staging once, so it now has twelve times.

## What stands in the way

- Two passes still wait for the slowest of 60 aggregators. Its first pass alone took up to 1.05 s on a host with 36% steal time. Asking its mirror would need an adoption of 7,000 updates, and was not tried.
- In a storm, applying the consent stream takes 17 to 39% of such an aggregator's profile.
- The leader returns the whole `Publish` record to the replica that forwarded it, and the record exceeds the log's limit of unapplied cost. Neither was measured.
- Between sites, a publication's calls have no priority over mirror traffic.
