# Consent writes against etcd

## Problem

The target is twice etcd's puts per second at no worse p99. **It is missed: the ledger reaches 0.77 times
etcd's rate, at a higher p99.**

## Method

    go build -o /tmp/fedfence ./cmd/fedfence
    cd benchmarks/writes
    go run . -fedfence /tmp/fedfence -etcd PATH_TO_ETCD -writes 100000

Each run starts three new replicas with GOMAXPROCS 4 and fsync, and 1,024 closed-loop writers spread over all
three. The ledger gets one pre-signed revocation per request, of a distinct patient, and each receipt must end
one mandate. Each writer has its own HTTP/1.1 connection over TLS; HTTP/2 was not measured. etcd gets 256-byte
puts with sequential keys over one gRPC connection per member, with no TLS and no signatures.

etcd is 3.7.5, built from the Go module `go.etcd.io/etcd/server/v3` (conda-forge offered only 3.4.16).
The 32-vCPU guest was shared, with a load average near 14. Runs last only 2 to 4 s, so they understate
compaction in both systems. The rows alternated, each with `-runs 1`.

## Results

| Variant | Writes/s | p50 ms | p99 ms |
| --- | --- | --- | --- |
| etcd | 43,569 / 43,597 / 42,203 | 23.1 / 22.8 / 23.3 | 44.8 / 45.2 / 48.3 |
| Ledger, a lookup for every revocation | 26,966 / 28,907 / 29,066 | 36.2 / 34.1 / 33.6 | 74.8 / 69.1 / 71.6 |
| **Ledger, no lookup for a first revocation** | 33,523 / 32,503 / 35,256 | 28.4 / 29.7 / 27.4 | 67.8 / 70.5 / 58.2 |

## Choice

The serial apply read Pebble for every revocation, to detect a repeated one. A revocation can be a repetition only
if the patient has an earlier revocation that names the same study. The patient table keeps that flag in existing
padding, and rebuilds it from the history at a start. The median rate rose by 16%. The benchmark has only first
revocations; a patient's later revocations of a study still pay for the lookup.

## Measured, not adopted

A second alternating series, during a concurrent build. Every row has the lookup for every revocation.
Neither change was combined with the choice above, and the memory cost of GOGC=400 was not measured.

| Variant | Writes/s | p50 ms | p99 ms |
| --- | --- | --- | --- |
| Unchanged | 27,144 / 27,191 / 30,031 | 36.7 / 36.3 / 32.3 | 75.6 / 73.9 / 64.4 |
| GOGC=400 | 29,428 / 28,994 / 29,272 | 33.5 / 33.7 / 33.1 | 69.2 / 74.4 / 71.0 |
| Two signature verification slots instead of one | 27,020 / 26,590 / 25,914 | 36.8 / 38.1 / 38.1 | 76.4 / 75.6 / 84.4 |

## Not tried

No profile was taken under this benchmark, so the remaining bottleneck is unknown. Candidates: a cheaper path than
net/http and Connect for `Write`, patient keys in memory, and parsing each payload once.
