# History

## Problem

A wiped replica voted only after it had copied the whole ledger and every model. Until then one more crash stopped all
revocations. The default audit page listed up to 1,000 contributions, so its cost grew with age too.

## First design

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

No alternative to these was built or measured. The next section replaces the choices about consent records and model files.

## Records, rows and models

The first design left 1.5 KB per version and every consent record in the live state, and 7 million model files a year.

- **A result row replaces an old record**: the record without its command, and a digest of the command. A repetition brings its own command, so apply still reads no segment.
- **A grant stays live until its mandate ends.** Linked devices read it every minute, and it grows with the population, not with age.
- **`Get` falls back to the segment**, for records, Merkle hashes, versions and rounds. A separate reader type would have let any new query take a result row for a record.
- **These segments keep their local copies** despite an object store, so receipts and the lists of mandates never wait for it.
- **A segment's bytes do not depend on the order of archiving.** A `Publish` record always enters a record segment as its stub.
- **Small models are segments too**, 64 each, and so share their repair, scrub and upload. A replica keeps its references to them across a snapshot, whose sender may have archived fewer.
- Deleting the request IDs of old rounds was rejected: whether a reused ID is accepted would depend on each replica's schedule.
- Discarding the old state before a snapshot arrives was rejected: it may hold the last copy of an entry. The second copy is live state only.

`internal/harness/bench/aging` now has three tenths of the Commons: 600,000 patients, 12 studies of 80,000 and models of 16 KiB. Each day 1% of the patients revoke and grant again.
Ages alternated, with priority on 6 of 32 busy vCPUs, under 1,000 revocations a second. The first four rows are from one run without priority.

| | 1 day | 30 days | Ratio of the medians |
| --- | --- | --- | --- |
| Snapshot without segments, MB | 474 | 4,873 | |
| Snapshot, MB | 384 | 536 | 1.40 |
| Segments | 1,668 | 7,962, with 171,000 models | |
| Migration without the models, s | 25 | 121 | |
| Wiped replica votes, s | 3.4 / 4.7 / 3.4 | 4.2 / 4.9 / 4.6 | **1.36** (means: 1.19) |
| Revocation p99 until then, ms | 26 / 32 / 43 | 34 / 33 / 35 | 1.05 |
| Start, s | 0.55 / 0.46 / 0.50 | 0.51 / 0.61 / 0.56 | 1.11 |
| Peak memory, MB | 157 / 340 / 337 | 336 / 337 / 181 | 1.00 |
| Median first audit page, µs | 135 / 147 / 143 | 175 / 186 / 177 | 1.24 |
| Median audit page of up to 1,000, µs | 769 / 698 / 686 | 5,801 / 6,279 / 6,813 | The page is full only at 30 days |

**The time to vote misses the bound of 25% by its median.** It follows the snapshot, which 167,000 more versions and 430,000 more consent records enlarge by 152 MB:
write IDs, result rows and each patient's list of events still grow. Memory has two levels at both ages, whose cause was not found.

In earlier runs history was complete after 15 s and 101 to 111 s, with a revocation p99 of 23 to 24 ms. Those reused their clusters, so the longer storms aged the older one further:
its start took 1.5 times as long. Without priority, at load averages of about 60, revocation p99 was 35 to 471 ms.
`backup extend` and `restore` of the 1-day cluster replayed all 1.6 million records from its segments.

With an object store that accepts requests and answers none, 1,000 revocations a second had a p99 of 13 / 12 / 10 ms, against 12 / 11 / 16 ms without a store.

## Deleted rows in the snapshot

Write IDs were the wrong guess. Of the 147 MB between the two snapshots, they were 18 MB. The audit index was 85 MB and rounds were 12 MB, nearly all
of it archived rows that Pebble had not compacted. The archiver now compacts those tables once the archived tiles are a quarter of the audit index.

Both ledgers were generated without that compaction, and then got further versions with it: 256 per study for the young one, and 1,216 for the old one.
Their snapshots went from 361 to 352 MB, and from 508 to 410 MB. Ages alternated, with priority, at load averages of 70 to 100 on 32 vCPUs.

| | 1 day | 30 days | 30 days, one segment at a time |
| --- | --- | --- | --- |
| Wiped replica votes, s | 3.1 / 3.2 / 3.2 | 3.7 / 3.2 / 2.9 | 2.9 |
| Its history is complete, s | 8.4 / 8.4 / 9.1 | 50 / 56 / 52 | 141 |
| Revocation p99 until the vote, ms | 25 / 23 / 28 | 34 / 23 / 20 | 23 |
| Revocation p99 until history is complete, ms | 25 / 33 / 32 | 47 / 40 / 35 | 34 |

The last column is one run of the previous release on the compacted ledger. Four fetches at once leave little room below the p99 of 50 ms, so more were not tried.

## Failures

- The first eviction of a model did not sync its directory. After a crash the file returned, behind a cursor that had passed it.
- A review found that cleanup deleted a large model's derivation when its parent was unreadable, which could be the only copy.
- A review found that the record of a query's version left the database before its block was archived. The archiver then reported corruption, which would have
  stopped every replica at once. No archiving error stops a replica now.
