# The device's side of sessions

## Problem

The library had one goroutine and one `Pacer` for each study, and all state but the budget was in memory. A phone's process ends between
windows, so each window began with a full handshake, a signature, a read of the ledger and a random wait of up to one round.
A linked device also polled the ledger every 15 s, and lost a revocation that it could not send.

## Design

| Layer | Job | Users |
| --- | --- | --- |
| `Schedule` | Appointments, backoff and the time of the next read. Plain data. | All |
| `Session` | Which request to make, and when. No goroutine, no consent. | `bench`, `Participant` |
| `Participant` | Consent, training, files, and the loop. | `device run`, `fleet`, `mobile` |

A blocking `RunSession` for `bench` too was considered, and not built. The Commons has 800,000 updates in flight, which would be as many
goroutines, and two million devices would each hold signed grants that the benchmark must ignore.

| Choice | Alternative | Reason |
| --- | --- | --- |
| Three files | One | `FILE.spent` is a released format that Python shares. A damaged `FILE.session` can be discarded, and a damaged `FILE.mandates` must not be. |
| Each change locks, reads and replaces its file | Write the state in memory | `device revoke` runs beside `device run`, which would overwrite its revocation. |
| Store the intent to revoke, beside the signed writes | Only the writes | An offline device cannot sign for a mandate that it has not read. The price: a grant that the patient makes before the device is online again ends too. |
| Store wall times, and the time of the save | Ledger time | A process that starts offline has no ledger time. The save time bounds the effect of a step back. |
| A turn needs twice the latest turn's time, but at most half the window | A fixed margin | Windows range from 5 s to 10 minutes. A recorded time above the whole window shrinks by an eighth per session, or one slow turn would end the participation. |
| Records cross the binding one cell at a time | CSV text | The app never passes an unsigned column, and no decimal separator is guessed. |

`mobile` imports `internal/training`, although public packages otherwise import only `base` and `consent`. The alternatives were a second
copy of the built-in models, or making them public API.

`golang.org/x/mobile` is not in `go.mod`. Only the generated code needs it, so `.ci/check-mobile` builds in a module of its own, as an app would.

## What failed

- The first version recorded only the time until the upload. A private turn that the window cut short uploads zeros in time, so it seemed to fit, and
  every window spent budget on zeros. The second version counted such a turn twice, and tried again in about one of six equal windows.
  That was a leak: a model that is slow on certain records changed attendance, which manifests and counts show without noise.
  A private turn now records no time. The price is that windows too short for training spend budget on zeros.
- A device whose own count had reached the budget asked the ledger after every `not_covered`. It now asks once.
- Every device with a window came at once, so the 125,000 that are awake at the start of `phones.json` arrived together, and 190,000 check-ins timed out.
  One without an appointment and with more than a round left now waits a random time, within a third of its window.

## Result

One run of `phones.json --key-algorithm p256 --scale 0.1` with this library and the earlier scheduler, on an overloaded 32-vCPU guest:
1,452 ledger calls for 104,289 updates, or 0.014 each, and 1.59 connections per update. The 5 s and 30 s windows got only 0.33 and 0.46 of
their fair shares, so sessions alone do not make selection fair.

`TestKilledDeviceKeepsItsBudgetTicketAndRevocation` kills `device run` at each transfer, and 1 and 5 ms after it. It failed as expected
with each of three mutations: no restored ticket, no charge, and no resending of revocations.
