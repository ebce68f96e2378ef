# Review of the log archive and `restore`

The tester is a model that wrote none of this code. It ran f21aed71 unchanged, as separate processes on one shared machine: three replicas, one aggregator,
and SeaweedFS behind a proxy that injected the faults. Clients granted and revoked continually, and a checker looked for each receipt's position in the patients' audits.
Each row is one run unless it gives a count.

## The bucket is cut off

The proxy accepted requests and answered none. All three ledger disks were then destroyed.

| Check | Result |
| --- | --- |
| Writes continue within 4 s | Yes. The longest took 2.04 to 2.12 s in three runs. |
| The alert's metric | The leader's `fedfence_ledger_archive_attached` was 0 after 2.1 to 2.2 s, and `status` exited with 1. Prometheus was not run. |
| An aggregator saw the ledger continue | `--confirm-complete` was refused, also after a restart of that aggregator. |
| Only a gateway saw it, and the aggregator was cut off with the bucket | Refused: "gateway-0 saw position 409". |
| No node survives | Refused. |
| `--confirm-incomplete` after each refusal | No mandate was active. |
| The disks are destroyed 1.5, 1.9 and 2.05 s after the cut | Complete with all 81 and all 76 receipts. Refused at 2.05 s. |

## A faulty bucket

| Fault | Result |
| --- | --- |
| During writes: delays of 1.2 and 3 s, a full bucket, a proxy's 404, a proxy's 200 | The ledger detached, and attached again within 12 s of the repair. No write took over 2.2 s. The later complete restore had all 10,667 receipts. |
| During a restore: absent, damaged or truncated records, a damaged model | It failed, and named the position or the model. |
| An absent or damaged heartbeat | Not complete. |
| A proxy's 404 for everything, or for one object with `--accept-damage` | It failed as unreachable, and reported no loss. |
| A proxy's page with status 200 in place of objects, for 1 s | It retried. With a `Last-Modified` header it failed as unreachable, though the message also said "damaged". |
| That page in place of listings, for 1 s | **Wrong:** it counts as an empty listing. At 3 of 11 starting points, in both runs, an intact archive had "no records" or was not complete. With status 503, all 11 were right. |

No fault gave a wrong "complete".

## Plaintext

Neither the names nor the contents of 2,446 objects and backup files, from three runs, had a patient's ID in binary, hexadecimal or base64, or a patient's public key.
The same search found them on a replica's disk. No training round ran, so the archives had no manifests.

## Attempts to revive a revoked mandate

| Attempt | Result |
| --- | --- |
| Three simultaneous restores | One succeeded. |
| A rehearsal into the live cluster's bucket, in three runs | It had no active mandate, and the live cluster stayed healthy. Both confirmations were refused beside that cluster. |
| A second restore after the first result had served | Not complete, and refused while that result ran. Afterwards its replica exited at the fence. |
| The same with a mistaken `--discard`, and one bucket | Refused. |
| The same with a mistaken `--discard`, and another bucket for the first result | **Revived** in both runs. The command reads that archive to fence it, but does not count it as evidence. |

If the first result's bucket is readable but full, **the second restore fails**, and no flag overrides that (three attempts in two runs). If it never answers, the restore succeeds after a wait of 305 s.

## Bugs of other archivers

| Lead | Result |
| --- | --- |
| The writer dies during its first copy | With a successor's archive that had only its description and a model, `restore` chose the predecessor, refused to call it complete, and restored all 178 records. |
| 503 for 30% of the uploads | The archive stayed attached, and lost nothing. |
| A new leader writes a range again | Four leader crashes, with 503s and lost responses: nothing was lost. |
| More than 1,000 objects | 1,455 objects of records gave all 4,197 receipts. |
| The first object is absent | `archive verify` and `restore` name position 1. The leader wrote it again after 59 s. |
| A connection closes within a body | The restore repeated 58 such reads, and was complete. One run failed before any change, because the check of `--archive` does not repeat a listing that was cut. |
| An upload on a slow link | A model of 6 MiB needed 94 s for each upload. Three of six uploads ended early, for a cause that was not determined. The archive was attached and verified after 200 s. |

In one further run the proxy hid records along with the heartbeat, by mistake. It was repeated.

## After the fixes

The author of the fixes repeated the tester's scripts, once each.

| Case | Result |
| --- | --- |
| [A proxy's page in place of listings](../bugs/proxy-page-is-empty-listing.md) | The whole log was restored at every starting point, with and without `--accept-damage`, as with status 503. |
| [A mistaken `--discard`](../bugs/discard-ignores-served-successor.md), with another bucket and with the same one | Refused. |
| [The first result's bucket is full](../bugs/successor-bucket-blocks-restore.md) | The second restore warned, and succeeded in 26 s. |
| That bucket never answers | It warned, and succeeded in 44 s. |
| That bucket is healthy | It was refused while the first result ran. Otherwise it succeeded in 6 s, and that result's replica exited. |
