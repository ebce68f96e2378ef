# Recovery codes, second browsers and device revocations

Safari deletes a site's data after seven days without a visit. The patient's only key was in that data, so they could
neither see nor revoke their consent without the registrar, while their device trained on. A second browser needed a key
rotation, which ends every mandate. Options without a number were rejected by reasoning.

## What recovers an account

| Option | Verdict |
| --- | --- |
| Derive the patient key itself from a code | No ledger change, but the keys of enrolled patients cannot be exported, so they would have to rotate. |
| A revocation of all studies, signed in advance | Shows nothing, works once, and names a cluster ID, which a restore changes. |
| A certificate inside the code, with no ledger state | 160 characters, and the patient's history would not show that a code exists. |
| Passkeys | Another signature format in every verifier, bound to the portal's origin and to a vendor's account. No use on the command line. |
| **A record that authorizes a second key, which the code holds** | Chosen. 192 characters. |

A second browser imports the code's key and signs with it, so one mechanism serves both needs, and recovery makes no write.
A key per browser would pay only if keys could be removed one by one. They cannot, by design: a thief with the phone could
remove the patient's means to revoke. Only the registrar's rotation ends keys, all at once, and with every mandate that the thief may have signed.

The first code had 64 characters: a secret from which the key derived. WebCrypto cannot compute a public point from a scalar, so that took
curve arithmetic of our own, which a review removed. Safari's PKCS#8 import (`CryptoKeyECMac.cpp`) refuses a key without its point, and Ed25519 needs Safari 17.
The code therefore holds the whole key pair. A wrapped key in the ledger would shorten it again, at the price of a new public procedure.

## Cost

A write names its signer, so one by the patient key reads nothing new. Authorized keys are rows on disk, at most 32 per key
generation, and no table in memory has a new field. Applying 2,000 revocations took 16 allocations each before and after, and
1,885 and 1,917 transient bytes. An auditor's replay keeps 40 more bytes per mandate, for the device keys.

One run on three local replicas, on a machine with a load average of 3 per core:

| Command | 1 mandate | 200 mandates, 32 codes |
| --- | --- | --- |
| `patient recovery-code` | 49 ms | 77 ms |
| `patient recover` | 60 ms | 150 ms |
| `patient invite --patient` | 211 ms | 49 ms |
| `device revoke --all`, one write per mandate | 789 ms | 3.5 s |

## Device revocations

A device revocation is a revocation command, so holds, priorities and the write limiter treat it as one. It names the grant's
position. Checking "the active mandate names this device" before the proposal would race with a regrant without the device, and
the auditor's replay would then refuse the record. A past grant never changes, so any replica can check the signer, and apply compares one integer.

## Lost phones

Disabling a key is a rotation to a point whose private key nobody knows, so it needs no new record kind. The command line
does it, and not `IssueEnrollmentCode`: that call has no request ID, so a late attempt would cancel the code that an earlier one returned.

## Three browsers

The tests moved from the DevTools protocol to W3C WebDriver, which all three engines serve. A TLS proxy inserts the startup
scripts that WebDriver lacks. WebKit keeps nothing on disk under WebDriver, so the restart test runs its browser without the driver.

The move found two faults in rolling upgrades:

- WebKit kept a failed `modulepreload` across 14 reloads without requesting it again, so the page stayed blank. A `fetch` of the URL replaces that entry.
- Without an HTTP cache, one 404 failed the service worker's installation. Chromium's cache had hidden that. Each file is now retried.
