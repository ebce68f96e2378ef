# Audits under load

## Problem

At [ten times the load](scale.md#ten-times-the-load), the replicas saturated in the storm, and audits took 31 to 39% of their CPU time.
Revocations have a deadline and audits do not, so audits must not delay them.

## The cost of an audit

An audit decoded every manifest that the [index](../decisions/audit-index.md) lacked: up to 63 per study, each as large as the study.
Benchmarks hid that, because they have at most four versions. Manifests and version rows are now cached per study, which takes up to
8 bytes per mandate and 0.5 MB per study.

    go test ./internal/ledger -run '^$' -bench LargeStudyAudit -benchtime 5000x -benchmem -cpu 2

| One run each, on a busy machine | Per audit of a study of 300,000 | Allocated |
| --- | --- | --- |
| Before | 1,146 µs | 3.2 MB |
| With the caches | 168 µs | 8 KB |

A larger block cache was a wrong guess: with 4 million patients and 40, 160, 400 or 1,000 MB, audits took 163 to 217, 104 to 189, 191 to 211 and 174 to 208 µs.

## Saturation

Three replicas had `--server-cores 2`, 500,000 patients and 12 generators. 110,000 revocations and 48,000 audits arrived in 32 s, front-loaded:
17,000 and 7,500 a second at the peak, which is more than such replicas serve. Per-device runs had 45,000 and 30,000. Two variants ran side by side on 32 vCPUs.

In a similar run, a goroutine dump showed 6,075 audits queued for a core at a replica with 3,072 connections. They waited up to 5 s, and their clients gave up after 1 s.
Delayed audits also held the pooled connections that revocations needed.

| Design, each with the caches | Pooled p99, ms: revocation | Audit | Per-device p99, ms: revocation |
| --- | --- | --- | --- |
| Before | 2,578 / 2,130 | 5,034 / 3,508 | 6,537 / 6,492 / 5,026 |
| Refuse audits while 256 writes await their commit (`2db339d`) | 9,036 | 32,703 | |
| Admit 16 audits per core, and refuse after 50 ms | 1,169 | 41,288 | |
| The same after 500 ms | 1,289 | 10,388 | 17,302 |
| That, and a pooled client gives audits an eighth of its connections | 661 / 711 | 5,579 / 4,702 | |
| Only that share | 326 / 426 | 785 / 1,290 | |
| Only a wait of at most 500 ms for a core | 749 / 868 | 1,330 / 1,565 | 6,910 / 3,772 |
| **The share and that wait** | 666 | 1,314 | As the row above |

**Making audits yield made things worse.** A refused client retries within 500 ms, and on a new connection the handshake costs more than the audit.
Serving an audit is the cheapest way to end it, so only those whose clients are about to leave are dropped. The share alone measured best, but in
one run against two, and only the project's own client has it, so both are kept. Per-device overload is bound by handshakes, and no design improved it.

An earlier pooled series, one run at a time, had 5,000 audits a second at the peak and showed no clear gain. Revocation p99 was 571 / 525 ms without the caches,
415 / 639 ms with them, and 511 / 349 ms with `2db339d`, which was committed before the harder test above rejected it.

No run had a violation or an election, nor did one with one core per replica and a revocation p99 of 23 s. The elections on separate machines were therefore **not reproduced**.
With eight cores, 4 million patients and the leader killed, 17,000 revocations and 5,000 audits a second had a revocation p99 of 8 ms before any of these changes.
