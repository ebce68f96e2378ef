# What one caller can cost

## Problem

An independent check of 1f132b5 stopped the ledger with one researcher's studies, with one researcher's amendments on small disks,
and with anonymous lists of studies. A receipt could also declare a healthy replica corrupt.

All figures are from `test/callers`, with three replicas of four threads each. The machine, a 32-core AMD EPYC, was saturated
by other work (load average 70 to 290), so latencies and CPU times are high and noisy. Figures are single runs. Memory is
a replica's peak resident set, compared with 1.5 GiB. No cgroup enforced that limit.

## Reads

A receipt combined a Pebble snapshot with a later head. A test with concurrent amendments stopped the store within 30 ms in three
of three runs. A snapshot now opens under a lock that apply holds until it has published its head. Retrying until both agree needs no lock, but
could starve under continuous apply, and was not built. `statemachine` imports `reader`, so the reader has no means to stop the store.

## Lanes and quotas

Each procedure names a lane in the policy table, and each role has a pool of slots and memory in each lane. That replaced the slots per
procedure, for public reads, for scans and for audits, the three memory budgets and the limit on a patient's audits.

- Reserving each procedure's largest response was rejected on paper: an audit has 3 KB to tens of megabytes. A slot instead
  includes 256 KiB. A read that looks up more ends, reserves four times as much, and begins again.
- A caller's storage is a token bucket in each replica's memory. That alone would let a restart refill what stays in memory
  forever, so the state machine also bounds unapproved studies.
- A quota's refusal is `unavailable`. A final error would be wrong, because another replica may have admitted an earlier attempt.
- Deleting old rejections would let a delayed write apply, and neither a grant nor a request ID has a time. A key's rejected grants
  beyond 64 first became one range of expiries, which was [a fault](#rejected-grants). Locking the key instead, as a certificate is after 10,000 rejections, would
  punish an app that signs again during a suspension.

| Flood of 30 s | Longest of 240 revocations, ms | Replica MiB | 1f132b5 |
| --- | --- | --- | --- |
| None | 21, 32 | 73 | |
| Studies with 250 KB of terms | 264, 467 | 247 | 503 ms, and 1,224 MiB after 1,947 studies, with no bound |
| Amendments | 280 | 309 | |
| Amendments, on 256 MiB disks | 151 | 290 | Revocations failed after 1,001 amendments |
| Whole lists of 500 studies, now refused | 140, 578 | 156 | 2,128 ms, and ended at 1,657 MiB |
| Whole lists of 240 studies | 334 | 270 | |
| Pages of studies | 202 | 252 | |
| Uploads of 64 MB models | 445, 633 | 1,195, 1,248 | |
| Downloads of such a model | 182 | 555 | |
| Forged batches | 255 | 212 | |
| A replaced key's grants | **1,232**, 427, 354, 454, 251, 297, 648 | 104 | |
| Rejected grants | 337 | 99 | |
| Audits of 10 MB | 219, 532 | 285 | |
| Device reads of 10 MB | 297 | 281 | |
| Rejected reviews | 348 | 112 | |
| Enrollments, 2.2 million | 110 | 638 | |
| Receipts of versions | 319 | 158 | |
| Registrations of credentials | 184 | 126 | |

One run missed 1 s, and did not record which revocation did. In the three runs of that flood that recorded it, the slowest was among the first four, while
the flood opened its 600 connections. The cause of the miss is not proven. Uploads of the largest model leave the least memory. A lane for their staging on peers did not lower the peak.

## Rejected grants

The range of expiries also matched new grants, so a quota refused valid consent writes. No bounded summary can tell every rejected grant from a new one.

| Option | Decision |
| --- | --- |
| A Bloom filter | It refuses fewer valid grants, but still some. |
| Store every rejection, at the rate of the patient's byte quota | The rows have no bound. |
| **Beyond 1,000 rows, give no final answer** | The grant gets `unavailable`, and its client keeps it. Only invalid grants wait, and a revocation still supersedes them. Failing a whole batch withheld the receipts of other patients, so there the grant gets `QUOTA_EXCEEDED`. |

## Slow readers

Twelve anonymous readers at 20 KB a second held the memory of the catalog's lane, and the calls that waited for it held the slots. The portal's buffers had the same fault.

| Option | Decision |
| --- | --- |
| A share for each address | Every browser arrives from the portal's address. |
| Share the encoded bytes among readers | It needs an encoder of our own for each of Connect's protocols. Not built. |
| Evict at once | A burst of ordinary readers would evict each other. Not built. |
| **A lease of 1 s, enforced only while others wait** | The largest responses go first, and small waiters pass large ones. Pages shrink once half of the memory is used, so ordinary readers rarely reach an eviction. |

A call now gives up its slot while it waits for memory. Slow uploads of `WriteBatch` have no lease, and can still delay other large batches. Single writes need none of that memory.

Afterwards 15 of the 16 floods passed, with at most 891 ms and 1,422 MiB. Registrations of credentials **missed** with 1,267 ms, while the leader
logged a stall of the shared disk. Three further runs of that flood had 230 to 296 ms.

## The portal

Every refresh downloaded all studies. The audit now carries the patient's own, and omits the terms that the page has. A list by IDs was
rejected, because it would be an unsigned call that names a patient's studies, in the lane that anonymous lists can fill.

One visit is a TLS handshake, two reads of the configuration, two audits and the revocation. The patient has three studies, of 3,400.

| Browser | Patients a second | Response bytes | All replicas, µs | Portal, µs | p99 of a visit |
| --- | --- | --- | --- | --- | --- |
| Returning | 1,700 offered | 3,120 | 2,603 | 3,507 | 10.1 s |
| Without the terms | 1,700 offered | 25,015 | 2,747 | 4,537 | 10.3 s |
| Returning | 400 | 3,143 | 3,658 | 3,649 | 1.1 s |

By these figures the peak needs 4.5 cores of replicas, and 6 to 8 of portals. The rate of 1,700 was not sustained: two further runs lost connections.
In one of those the portal got only 3 to 5 cores of the busy machine. Its profile is flat: 19% handshakes, 15% relay and 11% gzip. Static files are not included.

## A device's mandates

Replicas' CPU time for one read of three mandates, in µs, at 2,000 reads a second:

| Build | Own connection: first, repeated | Pooled: first, repeated |
| --- | --- | --- |
| 1f132b5 | 1,042, 1,139 | 928, 761 |
| Known terms omitted | 1,040, 1,090 | 944, 863 |
| And overlapping reads share a barrier every 50 ms | 855, 815 | 601, 507 |

An earlier run of 1f132b5 gave 948, 813, 516 and 732, so the gain is within this machine's noise. Omitting terms saves about 48 KB of each
reply, and no measurable CPU time. Before the shared barrier, a profile had 17% in handshakes, 14% in rows, 11% in the signature and 19% in the peers' messages.
