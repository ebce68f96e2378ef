# The access log, and invitations from a file

## Where the log lives

Only the last option was built.

| Option | Fault |
| --- | --- |
| A ledger record per read | 5,000 audits a second would be 15 times a storm's writes, for ever, and every export would grow the next |
| The process log | It must name no patient, and has no access control |
| One bounded file set per node | Anybody with a patient key could displace the entries of staff |
| **One bounded file set per node and role** | Lost with the disk. A person can displace their own role's entries, with 1.4 million reads, and the command then warns |

JSON lines take about 120 bytes for a patient and 190 for staff. A binary format would be smaller, but no log shipper could follow it.

One run each, on 8 cores of a loaded 32-vCPU machine, with pooled connections to one gateway:

| Measure | Result |
| --- | --- |
| 5,000 audits a second for 20 s, by patients | p99 6.9 ms. The log takes 3.7% of the gateway's CPU time |
| The same by a registrar, with a write before each response | p99 5.5 ms |
| `BenchmarkAppendEntry`, three runs | 3.8 to 3.9 µs for a patient, 5.7 to 6.3 µs for staff |
| `access-log` with no entry; with 100,000 | 39 ms; 2.1 s as text, 1.2 s as JSON |
| `access-log --patient`, 400 of 200,000 entries | 87 ms |

## Invitations

Codes are stateless, so the output file is the only state, and resuming means appending the rows that it lacks. A separate progress file could disagree with it.
Rows are matched by the registrar's identifier, not by number, so a sorted or extended list gives nobody a second account.

| `patient invite-all` | Time |
| --- | --- |
| 10 rows | 38 ms |
| 100,000 rows, three runs | 1.4 to 1.6 s |
| The last 82,000, after a SIGKILL | 1.6 s |
| 1,000,000 rows | 15.6 s |

`patient close` took 29 ms. It is a registrar's revocation with one more field, so holds, receipts and backups needed no change.
