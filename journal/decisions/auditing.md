# Receipts, exports and audit pages

Only the chosen designs were built. The rejected ones have reasons, not measurements.

## Where a revocation's last version is signed

A receipt must name the last version that includes the patient, and the record does not.

| Option | Verdict |
| --- | --- |
| Write it into the record | `ApplyEntry` would read the audit index and up to 63 manifests before each acknowledgement. |
| Attach the `Publish` record and its proof | Gives the patient the manifest, and still does not prove that no later version includes them. |
| A note under the checkpoint key, in the proof's `extra` line | Chosen. It costs a write nothing, and `verify EXPORT --since RECEIPT` refutes a false one. |

## Naming an altered record

The root detects any change but does not locate it, and a signature covers only a patient's payload.
The export therefore stores each leaf hash: 39 MB of the 270 MB below. That names corruption and plain edits.
An edit that keeps the record valid and recomputes its hash can only be located against a second copy.

`ExportRecords` used to send parsed records. Protobuf does not promise the same bytes when another build
serializes them again, so it now sends the stored leaves.

## Replay

The ledger's own `ApplyEntry` could replay an export, but would repeat its own bugs, and writes rows that nobody reads.
The verifier keeps its state in memory. Per batch of 16,384 records it parses in parallel, applies in order, and
verifies signatures in parallel, 128 per Ed25519 batch.

An export of a `reference.json` run has 1,213,110 records with 712,591 signatures. On 8 cores of a busy AMD EPYC:

| Run | Wall time | CPU time | Records per second |
| --- | --- | --- | --- |
| 1 | 7.99 s | 39.0 s | 152,000 |
| 2 | 7.57 s | 37.5 s | 160,000 |
| 3 | 7.22 s | 35.4 s | 168,000 |

Peak memory was 344 MiB. About 5 of the 8 cores are busy, because the three stages do not overlap. A pipeline could
gain up to 60%, and was not built: the target is 100,000.

## Paging a patient's history

A patient can write 100 records a second, and each audit page used to read and return all of them.
A page now covers a window of 1,000. A mandate's end can lie in a later window, so the read continues over
the 8-byte history rows until the window's mandates have ended. The token carries the first page's position, and later
pages subtract newer contributions, so the merged audit is one state.

With 100,000 grants of one patient, a page took 37 ms, and a revocation's receipt 1.2 s, because it reads every window.
A receipt will time out at some hundreds of thousands. The revocation itself is not affected.

## Terms and budgets in the replay

The ledger derives a scope, a budget and a consent position from each terms document, and lists retired mandates in its records. The verifier could have read those fields,
but would then accept a ledger that derived them wrongly. It parses the document that patients sign, and keeps its own sum of charges on each patient's first mandate in a study.

## A statement beyond its source

A statement for January, from an export of the 8th, had a header, lines and exit status 0. A warning would be lost in a script that pays from the CSV, so it is an error.
An export proves completeness only up to its last record's time. A signed time in the checkpoint would also cover an idle ledger, but would change a format that stored receipts and
other verifiers use. The error names the exact `--to` that works instead, and periods still add up.

## FHIR

The first mapping was `OPTIN` with one permit, whose purposes included `HRESCH`. Repeated values in a provision are alternatives, so that permitted all health research by the
study's owner, and the study was only in an extension that a consumer may ignore. The permit now has one purpose, a code for the study, and a modifier extension.
R4's prose reserves `provision.type` for nested rules, and no invariant enforces that. The root has `deny` anyway, beside `OPTOUT`: a consumer that ignores either still denies. No FHIR server was tried.
