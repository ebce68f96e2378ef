# Hedged writes, lagging replicas and audits in a storm

A model designed, built and measured this, on a guest with 32 vCPUs that others loaded, at load averages of 30 to 200. Variants ran side by side unless stated.

## The problem

[At ten times the Commons](../measurements/tenfold-latency.md), one slow gateway decided the revocation p99, because a write tried a second server only after 750 ms. The audit p99 was 27 s.
A hedge usually has a retry budget in the client. A phone sends one write, so it has no history from which to earn one.

## The design

| Delay | Hedge | What bounds its cost |
| --- | --- | --- |
| A handshake is 20 ms late | A handshake at another server. The first to finish cancels the other. | Only one request is sent, and a server skips a closed connection in its queue. |
| An answer is 40 ms late | The request again, on a connection with the ALPN name `fedfence-hedge`. | The server declines those beyond a tenth of its handshakes, before any cryptography. |
| A pool's answer is later than 20 ms and twice its mean | The request again. The portal's server does this for its browsers. | The pool hedges one write in ten. |

Three round trips are added to the first two delays. A hedge does not advance the third attempt, so a backlog reaches the voters no sooner.
A replica whose apply lags by 50 ms leaves new handshakes pending for 250 ms, which makes its clients hedge. That now applies [only to reads](../bugs/lagging-gateway-defers-revocations.md). A refusal was rejected on paper: if all replicas lag, each write would pay for two handshakes.

## Each step

[gateway-storm.json](../variants/gateway-storm.json) at `--scale 0.25`, with four gateways, one of which is paused for 100 of every 200 ms. Revocation p99 in ms:

| Step | Without | With |
| --- | --- | --- |
| The hedge of a handshake alone | 120 / 120 / 120 | 110 / 110 / 113 |
| That and the hedge of an answer | 563 / 129 / 133 | 700 / 61 / 70 |
| The pool's hedge | 111 / 112 / 111 | 66 / 65 / 65 |

We expected the handshake to be enough. But about 1.6% of the writes have passed it when the pause begins, and those decide a p99. In the first pair of the second row, both runs were short of CPU time.
The deferral at a lagging replica has a unit test and no figure of its own.

The same workload at `--scale 0.7` to 0.75 saturates two gateways of one core. There the hedges did no harm: 10.2 s against 11.6 s, in one pair of runs.

| At saturation, p99 in s | Audit | Revocation |
| --- | --- | --- |
| Reads have a weight of 4 at the CPU gate | 6.4 / 19.8 / 7.6 | 1.6 / 18.3 / 2.0 |
| A weight of 16, not kept | 7.5 / 19.9 / 7.6 | 1.6 / 18.3 / 1.8 |
| An audit times out, and backs off | 7.7 / 7.7 / 7.9 | 1.8 / 1.7 / 1.8 |
| **An audit waits in the queues as a write does** | 1.9 / 1.8 / 2.2 | 1.8 / 1.8 / 2.6 |

So audits starved before their handshake, and in the Go client's own delays, not at the gate. Python's audits still back off.

## The portal

The page never waited for an audit before a revocation: it shows its stored one, and `TestRevocationWaitsForNoAudit` now holds it to that. Only the benchmark sent them in sequence.
The portal compressed every file for every request, and held a compressor of 1 MB during each write, which was 17% of its profile. It now compresses files once, and responses at the fastest level before it writes. It also has a ballast.
A replica reuses the public part of a study across audits, which was 6% of its profile.

`go test ./test/callers -bench Portal -benchtime 1x`, at 1,700 returning patients a second, one run each, at different times:

| Build | Visit p99, ms | Revocation p99, ms | Portal, ms per visit | Replicas, ms per visit | Bytes |
| --- | --- | --- | --- | --- | --- |
| Before, with the sequential benchmark | 391 | | 3.7 | 2.5 | 3,249 |
| After | 95 | 45 | 3.4 | 2.9 | 3,415 |

**The 13 s of the earlier measurement did not recur with the old code**, so these changes are not what met the limit of 1 s. The CPU figures are within this guest's noise.

## Stateless gateways again

The [patch](../variants/stateless-gateway.patch) was ported. Six gateways took 3,000 revocations and 750 audits a second for 12 s, in alternating runs.

| Design | Voters, CPU s | Gateways, CPU s | Revocation p99, ms |
| --- | --- | --- | --- |
| **Replica** | 12.1 / 12.1 / 13.0 | 55 / 56 / 60 | 696 / 1,401 / 44 |
| Stateless | 31.3 / 25.9 / 34.7 | 49 / 41 / 51 | 257 / 877 / 30 |

The stateless design had the lower latency in each pair, although the guest's load changed between runs. It costs the voters 0.3 to 0.5 ms more per call, which would be 7 to 11 further cores on three machines at ten times the Commons, and more gateways cannot take that over.
A follower spends about 85 µs on each write, so a replica gateway there spends 1.4 cores before its own patients. The replica stays. In total CPU time the designs would be equal at about ten gateways, by extrapolation.

## A patient's call outside Raft

At 350 calls a second, calls are 44% of the replicas' profile: the handshake 21%, of which 10% are its public-key operations, the signature 4%, Connect and HTTP about 7%, and the last packet 3%.
The only part that could simply go is the session ticket, with 1.5%, which a following call uses. **Nothing was changed, and nothing gained.**

## Independent test

A model that wrote none of this tested it. It found that [a write could stall after its hedge had ended](../bugs/ended-hedge-stalls-a-write.md).

Hedging is not the cause of [the slow drain](../bugs/slow-drain-after-majority-outage.md). The three builds ran side by side, each on 8 cores, which rotated between the runs.
Other work shared those cores, at load averages of 125 to 208, and the generators lagged by 1.6 to 8.4 s at p99. Every outage run missed its expectations, and one, one and three of them had violations: short cohorts or no version, and at 1716145b one unexplained refusal.

| | With hedges | Without | 1716145b |
| --- | --- | --- | --- |
| `majority_outage.json` cut to 62 s: longest write, s | 23.8 / 16.5 / 18.6 | 23.5 / 17.3 / 16.8 | 24.3 / 17.3 / 19.2 |
| `revocation_flood.json` cut to 45 s, one run: revocation p99, ms | 22.9 | 22.6 | 19.6 |

On an emulated link of 64 kbit/s, a revocation took 414 ms and 3,652 bytes at a round trip of 10 ms, against 361 ms and 2,265 bytes without hedges, in the mean of five.
At 50 ms the hedge added only a TCP connection, and at 300 ms none started. The Go tests of hedges, audits and lagging replicas passed 20 times, and fail without their mechanisms.
The expected dial times of 20 ms are as exact as those that they replaced.
