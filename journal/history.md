# History

## Problem

A wiped replica voted only after it had copied the whole ledger and every model. Until then one more crash stopped all
revocations. The default audit page listed up to 1,000 contributions, so its cost grew with age too.

## Measurement

`internal/bench/aging` has a tenth of the Commons' patients, mandates and versions: 200,000 patients in four studies of 80,000, without
privacy, with 1 KiB models. Consent does not change while the ledger ages. Three replica processes with `GOMAXPROCS=4` share one disk and
loopback. A follower is wiped under 1,000 revocations a second. Other work ran on the machine.

| Each run | 1 day | 30 days |
| --- | --- | --- |
| Snapshot without segments, MB | 161 / 156 / 158 | 1,552 / 1,553 / 1,552 |
| Snapshot, MB | 154 / 154 / 156 | 240 / 242 / 250 |
| Migration, s | 0.4 / 0.6 / 0.4 | 26 / 24 / 23 |
| Wiped replica votes, s | 1.6 / 8.2 / 2.4 | 1.4 / 1.9 / 1.7 |
| Its history is complete, s | 2.6 / 20 / 4.6 | 38 / 44 / 45 |
| Revocation p99 until then, ms | 16 / 1,148 / 127 | 15 / 25 / 41 |
| Start, s | 0.40 / 0.51 / 0.26 | 0.30 / 0.41 / 0.35 |
| Peak memory after the start, MB | 116 / 119 / 93 | 169 / 115 / 92 |
| Median first audit page, µs | 142 / 176 / 122 | 120 / 116 / 131 |
| Median audit page of 1,000, µs | 713 / 611 / 661 | 5,464 / 5,126 / 5,420 |

The first run had priority on 12 cores. The other 1-day runs shared 32 cores at load averages of about 280 and 45, and missed the p99 of 50 ms.
A trial with 1 day, at a load average of about 35, voted after 2.2 s, with a p99 of 79 ms and 169 MB.

## Decisions

- **Head models gate the promotion.** Rounds need no other model. The older ones have their own loop, so that hours of copying delay no cleanup.
  This alone moves the vote from "complete" to "votes" above.
- **A first page of 20.** The totals already came from the audit index's summaries. The cost was the list, so no new summary was built.
- **A segment is one block of 64 versions of one study**: its `Publish` records and its audit tiles. Those grow with both size and age.
  Consent records stay live, because a retry of any write must return its original record at apply.
- **A stub replaces each archived record**, with its leaf hash and its manifest's hash. A repeated `Publish` brings its own manifest,
  so apply rebuilds the original record without the segment. Roots, proofs and the consent stream need no segment either.
- **Replicas archive independently**, with no Raft command. The format uses no compression library, so equal content has equal bytes in every
  build. The migration is the same code: write and sync the file, then replace the rows in one batch.
- **An explicit compaction** follows every 32 MiB of archived records, since Pebble picks compactions by the size of the new rows.
- **Models stay one file each.** They were already immutable and named by their hash. Packing them would save inodes and fsyncs, and was not built.
- **A snapshot resumes by file.** The sender hashes only files that the recipient already has, so a first attempt reads nothing twice.
- **The object store is never trusted.** A local copy is deleted only directly after its object was read back.

No alternative to these was built or measured.

## What still grows

The live state gains about 1.5 KB per version, including space that compaction has yet to free: the stub, the version, the round, its
events and two request IDs. For the Commons that is about 11 GB a year. Merkle hashes and consent records stay live too.
Moving the version and round rows needs the model store to find files without them.

## Failures

- The first eviction of a model did not sync its directory. After a crash the file returned, behind a cursor that had passed it.
- A review found that cleanup deleted a large model's derivation when its parent was unreadable, which could be the only copy.
