# The portal's outbox, devices and renewal

## Problem

A revocation named a cluster ID and a study ID, so the page and the Python library signed it again after a restore, and let a later revocation replace an earlier one.
Each such step had caused a bug (`portal-revocation-dropped-after-restore`, `portal-obsolete-revocation`, `replaced-revocation-retry-ends-later-grant`).
The list of devices was in each browser, so a removal in one did not reach another (`portal-removed-device-returns`).

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When is an entry signed? | The page signs both encodings once, at the click. Python signs when it sends. | Signing at each attempt in the page: it must send when its key is unreadable, and from the service worker. |
| How do tabs of earlier releases coexist? | Each load moves their revocations into the outbox, and `outboxOwnerId` reveals that such a tab changed the patient. Nothing is written for them. | A new IndexedDB version: an open tab of an earlier release would lose its key, and could not revoke. |
| When is a grant signed? | At the click, with an expiry of 23 to 24 hours. It is sent only while the outbox is empty. | Signing once the outbox is empty: a decision that was weeks old would then apply without the patient. |
| How does the page recognize a complete restore? | The audit has no new restore event, and lacks nothing that the page had seen. | `logComplete` of the configuration: it describes only the last of several restores. |
| A restore loses a removal | Every browser that has seen it signs one. A removal is permanent, so that cannot undo a later decision. | Only the outbox: the browser that removed the device may never return. |
| A restore loses a link | The device is listed, but not selected. | Linking again: this browser may have missed a removal that was lost too. |
| Which stored devices get a link? | Those that the patient enters, and those of an active mandate. | All that the audit lists: an expired mandate can name a device that an earlier page removed. |
| What does one confirmation renew? | The same terms and expiry, for the remaining devices. | Changed terms, which the patient must read, and a mandate whose lost successor may have been narrower. |

One conversion remains. A pending revocation of an earlier release has only format 1. If a successor refuses it, the page signs format 2 with the same nonce.

## Costs

- A resent revocation that a restore had lost also ends a mandate that the patient has granted since, elsewhere. That fails safe, and the page reports it.
- A browser that never saw a lost revocation selects that study for renewal. The dialog names the time after which records were lost.

## The generated suite

`test/decisions/generator.go` has a reference model of the ledger and the outbox. It derives steps and expectations from a seed, and Go, Python and the page run the same steps.
Clients differ in when they resend, so a generated client goes online only in a step that sends its whole outbox.
Writing the model showed that the page deleted the `localStorage` copy of an acknowledged revocation while IndexedDB was failing, so no successor would have received it.
Seeds 21, 26 and 38 failed in Python only. The runner's second device kept its outbox, and correctly resent it after the restore. It now starts from a fresh file each time, as in the other runners.
With resending to a successor disabled in Python, both written scenarios for it failed, but only 1 of the 10 default seeds did.
