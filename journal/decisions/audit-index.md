# Audit index

## Problem

An audit lists every version that includes a patient, with totals. Manifests answer the opposite
question. A study with 3-minute rounds has 175,000 versions after a year, and the first page must
take at most 50 ms at the 99th percentile, whatever the study's age.

## Options

Only the chosen layout was built. The other figures are computed for one `chronic` study of
`workloads/commons.json`: 80,000 mandates, and 15,400 contributors per version.

| Layout | Written per version | Read for a first page after a year |
| --- | --- | --- |
| No index | Nothing | 175,000 manifests, 2.4 GB, for the totals |
| A row per contribution | 15,400 rows; 270 million a day for all studies | 1,000 rows, and one more for the totals if that is rewritten per contribution |
| A bitmap of versions per mandate | 15,400 rewritten values, which grow with age | One row |
| **Tiles of 64 versions by 256 mandates, with a summary per 256 mandates** | 5 tiles and 5 summaries, on average | One summary, about 80 tiles, at most 63 manifests |

Each tile links to the mandate's previous tile with a contribution, so a patient who revoked long ago
costs no reads for the time since. The index is built in the background, outside `ApplyEntry`, so it never
delays a revocation. An audit reads the manifests that it lacks, so no answer depends on its progress.

## Measurement

    go test ./internal/ledger -run '^$' -bench FirstAuditPage -benchtime 5000x -timeout 30m

It applies a year of that study through the state machine. Manifests are uniformly random, which
compresses worst. One patient revokes and another joins after every third version, so there are 138,000
mandates in the end. It stops at 175,039 versions, where the index lacks the most: 63. It then reopens the
ledger and reads the default page, of 1,000 contributions, for 5,000 uniformly drawn patients.

One run, on 2 cores of a shared 32-vCPU AMD EPYC guest:

| First page: p50, p99, maximum | Contributions per patient | Ledger on disk | Go heap | Time to open |
| --- | --- | --- | --- | --- |
| 9.3 ms, 14.9 ms, 26.4 ms | 19,277 on average | 4.87 GB | 24 MB | 0.72 s |

This is the ledger's read alone, without TLS, the signature and the quorum round. Pebble's cache starts
empty, but the operating system's page cache holds the files. A disk that must deliver each tile was not measured.
