# The portal under storage, upgrade and network failures

Each failure below has a browser test that failed at 116244a. The tests run in Chromium and inject Safari's
behavior, so they show that the page handles it, and not that Safari has no other failure. Options without a number were rejected by reasoning.

## Storage

A read that returned `null` was taken for a first visit, and the empty state overwrote the only copy of the key. One
error also switched the page to memory for good, so a pending revocation was lost with the tab.

| Option | Verdict |
| --- | --- |
| The key in a record of its own, written once | Needs a migration that a tab of the earlier release cannot read, and leaves pending writes exposed. |
| **Count the record in the same transaction, and create it only with `add`** | Chosen. The format stays, so tabs of both releases share it. |
| Reopen the connection on its `close` event | Depends on an event that may not come. |
| **One connection per transaction, and replay of unsaved changes** | Chosen. It passes the test in which one connection closes. |
| **A copy of each pending revocation in `localStorage`** | Added for the test in which IndexedDB fails until the reload, where no reopening can help. |

## Rolling upgrades

The service worker fetched each file by a path that both releases served, and cached a mix that could not load.

| Option | Verdict |
| --- | --- |
| The worker checks each file's hash | Protects the cache, but a first visit still mixes files. |
| One bundled document | Atomic, but needs a bundler in the build or in the server's binary. |
| **The release's hash in every path, immutable caching, and a reload after a failed file** | Chosen. The other release answers 404, and each reload needs only the files that are still missing. |

One trial put 116244a's server and the new one behind a proxy that chose at random for each request. An enrolled browser
loaded at all nine reloads, changed release, and then signed a grant at 116244a's ledger. A first visit that received the new
page loaded in 6.4 s. A first visit that received 116244a's page stayed blank, because that page does not reload itself.

## Timeouts

The guess that the released page fails at a 3 s round trip and 64 kbit/s was wrong for one study: enrolling, granting and
revoking passed there before any change. What failed was a response that takes over 15 s while making progress, which is
120 KB at that rate. It never loaded. A write on a silent connection also waited 15 s for its second attempt.

One timeout cannot be both long enough for any link and short enough to notice the end of an outage, so a write has two
attempts open: one whose timeout doubles, and one that is replaced after five round trips. The relay's fixed 5 s now follows
the page's timeout, through `Connect-Timeout-Ms`.

## Expiry

The page corrected the device's clock only when an audit was refused. With the clock moved a year ahead while offline, a
grant for 30 days lasted 395. Expiries now count from the last ledger time plus monotonic time. That is a lower bound, so
an error can only shorten a mandate, and the patient sees the date that is signed.

## A WebKit session that stopped answering

In one CI run, WebKitWebDriver answered no command for four minutes after a test's first navigation. 598 further starts, 40 at a time, did not reproduce it, so the cause is unknown.
Replacing such a session would also hide a portal that sometimes hangs while it loads, so [the test fails](../measurements/fault-test-review.md).
