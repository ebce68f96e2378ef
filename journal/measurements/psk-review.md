# Review of `tlspsk` against RFC 8446

A model that wrote none of the package reviewed `internal/base/tlspsk` at 6d4dc28d, with its use in `client/internal/transport`, `internal/aggregation/deviceapi` and the mirror streams. This is not an outside audit.

## Verdict

**The review found no flaw in confidentiality, authentication, integrity or replay protection.** The key schedule, binders, early data, ticket age, record protection and key updates conform.

The package is a subset of TLS 1.3, and is not fully conformant. It has eight deviations from a MUST, marked **No** below. None lets a peer or the network read, forge or replay data.
Most only end a connection that the RFC would continue, or omit a closing message. The package comment listed three, and now lists all.

## Method

- **The RFC's text was available,** from public repositories. The sections below were read in the authors' last draft of July 2018. Its sentences with MUST or SHOULD were compared with the published text of August 2018, and differ only in wording in these sections.
  The errata were not reviewed.
- **The OpenSSL tests ran, and were not skipped.** `TestOpenSSLClientResumes` and `TestOpenSSLServerResumes` passed against OpenSSL 3.0.19, once plainly and three times with the race detector and `CI` set, which turns a skip into a failure.
  All other tests of the package passed, and cover 95.3% of its statements. Each of the three fuzz targets ran for 15 s without a find.
- **An independent client** was written in Python from the RFC, and run against an unchanged aggregator. It covers an external key with early data, which every chain begins with and the OpenSSL tests omit.
- **An unchanged device** ran through a proxy that altered, copied or withheld its first flight.

"Run" marks a row that was seen on real processes. "Test" marks one that rests on the package's tests and the code. Other rows were only read.

## Comparison

| Section | Requirement | What the code does | Conforms |
| --- | --- | --- | --- |
| 4.1.2, 4.1.3 | Fresh random values, null compression, an echoed session ID, an offered cipher suite | Both sides generate and check them. | Yes |
| 4.1.4, 4.2.2 | A client answers a HelloRetryRequest, and implements `cookie` | It abandons the connection, and repeats the request through crypto/tls. Aggregators send none in this mode. Run. | **No** (1) |
| 4.2 | No extension type occurs twice | A duplicate is refused below type 64. Above that it is ignored, as that extension is. Run. | **No** (2) |
| 4.2, 4.3.1 | An unsolicited extension gets `unsupported_extension`, and a misplaced one `illegal_parameter` | Both are fatal, always with the first alert. | **No** (3) |
| 4.2.1 | With `supported_versions`, a client ignores `legacy_version` | It requires 0x0303, which the server must send. | **No** (4) |
| 4.2.9 | Modes accompany a PSK. No key share in `psk_ke` | The server requires `psk_ke`, and sends no share. The client refuses a share. Run. | Yes |
| 4.2.10 | Early data use the first PSK, and its version, cipher suite and ALPN | Only the first identity counts. There is one version, one suite and no ALPN. Run. | Yes |
| 4.2.10, 8.3 | The server validates a ticket's age. After a mismatch it continues without early data | The tolerance is 10 s. An error of 9 s was accepted. With 11 s the handshake finished without early data. Run. | Yes |
| 4.2.10 | Rejected early data are skipped, up to the limit | They are, but more than 32 short records in a row are fatal. Run. | **No** (5) |
| 4.2.10 | Accepted early data that fail decryption are fatal | The alert is `bad_record_mac`. Run, without decrypting the alert. | Yes |
| 4.2.10, E.5 | TLS does not resend rejected early data by itself | It returns `ErrEarlyDataRejected`. The transport resends on a new connection. Run. | Yes |
| 4.2.11 | `pre_shared_key` is last. The client checks the selected identity | Both are checked. | Yes |
| 4.2.11, 8.1 | An unknown PSK should lead to a full handshake | It gets `unknown_psk_identity`, which section 6.2 permits. The client's hello has no key share, so it opens another connection. Run. | Yes, but not the SHOULD |
| 4.2.11 | An external key's age is 0, and is ignored | It is. So a chain's first flight has no freshness check. | Yes |
| 4.2.11.1 | The age is masked modulo 2^32. No ticket is used after its lifetime | The client stores the expiry, and `TicketChain.isUsable` enforces it. Run. | Yes |
| 4.2.11.2 | The binder covers the truncated hello, and is verified before the PSK is accepted | One binder is verified, in constant time, before the ticket is deleted. The label is `ext binder` or `res binder`. Run. | Yes |
| 4.2.11.3 | The server answers without waiting for EndOfEarlyData | It does. Run. | Yes |
| 4.4.4 | Finished is verified. A wrong one gets `decrypt_error` | The client returns no data before that. Run at the server, test at the client. | Yes |
| 4.5 | After accepted early data, the client sends EndOfEarlyData | It sends that and Finished only before a further request. A connection with one request never finishes its handshake. | **No** (6) |
| 4.6.1 | A ticket may precede the client's Finished if there is no client certificate | The server computes the rest of the transcript. Run. | Yes |
| 4.6.1 | At most 7 days, a fresh `ticket_age_add`, a unique nonce. Lifetime 0 means discard | The lifetime is the rest of the chain's 24 hours. The client caps it too. Run for the lifetime. | Yes |
| 4.6.1 | Early data beyond `max_early_data_size` end the connection | Beyond 128 MiB the alert is `unexpected_message`. A client sends a request above its ticket's limit after the handshake. Run. | Yes |
| 4.6.1 | Chains should be limited, with regard to the certificate's lifetime and revocation | Both sides end one after 24 hours or 32 assignments. The client also does at a revoked node or a new statement. A chain can outlast its certificate by up to a day. | Yes, except that day |
| 4.6.3, 7.2 | KeyUpdate only after Finished, with a valid value. A request is answered before the next data | The answer has the old key. Invalid and early ones get the prescribed alerts. Run. | Yes |
| 5 | ChangeCipherSpec is dropped during the handshake, and fatal otherwise | A protected or late one is fatal. So is a second one. Run. | **No** (5) |
| 5.1 | Handshake messages are not interleaved, and end their record before a key change | Both are checked. A message above 16 KiB is refused. Run. | Yes |
| 5.1, 5.2, 5.4 | Limits of 2^14, 2^14 + 1 and 2^14 + 256 bytes give `record_overflow` | They do. Run for the last two. | Yes |
| 5.2, 5.3 | The header is the additional data. The nonce is the IV XOR a sequence number that restarts with each key | A repeated record gets `bad_record_mac`. Run. | Yes |
| 5.4 | Padding is removed. A record of only zeros is fatal. Empty data records are allowed | So it is, but 33 empty records in a row are fatal. Run. | **No** (5) |
| 5.4, 6 | An empty alert record gets `unexpected_message`, and a wrong length `decode_error` | The first gets `decode_error`, and a short Finished `decrypt_error`. Run. | **No** (3) |
| 5.5 | Keys should be updated before 2^24.5 records | Writes fail at 2^24 records. A mirror stream then reconnects. Test. | Yes, without an update |
| 6, 6.2 | An error alert is fatal, and nothing follows it | Later reads and writes fail. The device's own alerts stay in its write buffer, so it only closes. Run. | Yes, but not the SHOULD to send one |
| 6, 7.1 | Secrets of a failed connection are forgotten. Used ones should be erased | Some are zeroed. The others remain in memory until it is reused. An expired ticket stays until its entry is replaced. | **No** (7) |
| 6.1 | Only `close_notify` ends the data | A bare close gives `io.ErrUnexpectedEOF`. | Yes |
| 6.1 | Each side sends `close_notify` before it closes | An aggregator does after its last response. Devices and mirror streams never do. Their messages have lengths, so truncation is detected. | **No** (8) |
| 7.1, 7.3 | The key schedule, with zeros for the missing (EC)DHE secret | It agrees with RFC 8448's trace, with OpenSSL, and with the independent client. Run. | Yes |
| 7.5 | Exporters | The first key of a chain and the keys of a mirror stream come from crypto/tls, under different labels. Each direction has its own key. | Yes |
| 8, 8.1 | A server accepts a first flight at most once | Deletion is atomic. Of 32 concurrent copies, one was accepted. A restart loses all tickets. Run. | Yes |
| 9.1, 9.2 | Certificates and P-256 are mandatory, unless a profile says otherwise | crypto/tls serves them on the same port. The device protocol is the profile for this mode. | Yes, together |
| D.4 | Middlebox compatibility mode | Both sides send a session ID and ChangeCipherSpec at the prescribed points. Run. | Yes |
| E.5 | Early data need an application profile, and must be safe to repeat | Only check-ins and uploads use them. No consent write does. | Yes |

The eight deviations are: (1) no HelloRetryRequest; (2) duplicates of unknown extensions; (3) three wrong alert codes; (4) the check of `legacy_version`; (5) limits on records without data;
(6) no EndOfEarlyData and Finished on a connection with one request; (7) incomplete erasure; (8) no `close_notify` from devices and mirror streams.

## Properties that the RFC leaves to the application

- **A stolen ticket exposes the rest of its chain,** because `psk_ke` has no new key exchange. It does not expose earlier connections.
- **An attacker can delay early data.** The age check covers only the ClientHello, and a chain's first flight has none. A withheld flight became invalid once the device had got a new ticket from that aggregator. Each request checks its round and mandate on arrival.
- **A device learns of a revoked aggregator only from another server.** It prefers the aggregator of its latest ticket, so a thief at that address can keep it until the device next calls the ledger, as the manual says.
- **A ClientHello must arrive in the server's first read.** One in two segments went to crypto/tls, and failed. The device then succeeded without its ticket.
- **Mirror streams** use only the record layer, with exported keys. That is the project's own construction, which RFC 8446 does not describe. One goroutine at a time uses each stream, as `Conn` requires.

## Suspected faults of ticket chains

| Suspicion | How it was tried | Result |
| --- | --- | --- |
| A chain outlives a restore | Both old aggregators kept running. The device learned of the successor from the ledger's address, or from the old aggregator | Does not repeat. Once it had the statement, it sent them no ticket and no request. |
| A chain outlives an authority | `authority rotate`, and then `retire` | Does not repeat. Each statement ended the chain. |
| A chain outlives a revoked node | `node revoke`, with the node still running | Not within sessions. **It repeats if only `device revoke` has received the list,** because that command stores none. |
| The client ignores the lifetime | The stored expiry, and then the chain's start, were moved into the past | Does not repeat. No ticket was offered. |
| A decline consumes the ticket | 200 devices for a cohort of 30, with and without pauses of the aggregator of 0.7 s | Does not repeat. All 6,397 resumed connections got a reply, and no device needed a second full handshake. The aggregator was not saturated. |
| A timeout consumes the ticket | The proxy withheld a first flight | Repeats, as single use requires. It cost one crypto/tls handshake, and rounds of 1 s were missed meanwhile. |
| An age mismatch aborts the handshake | See section 4.2.10 above | Does not repeat at the server. The device chooses to reconnect. |
| `Close` frees buffers during a `Read` | 60 devices and two aggregators with the race detector, for 100 s. A proxy cut or stalled 160 of 1,840 resumed connections at a random byte | Does not repeat. No race was reported. `Close` only closes the socket. |

## Failures of other projects

| Failure | How it was tried | Result |
| --- | --- | --- |
| 1. The server declines the PSK and sends a key share | The proxy sent such a ServerHello | No key is derived. The update is accepted through a new connection. |
| 2. HelloRetryRequest after early data | The proxy sent one | The same. |
| 3. Early data are rejected | The stored ticket's age was wrong by 60 s | The same, without a hang. |
| 4. An unknown or used ticket is fatal | A restored session file, and a restarted aggregator | The alert is fatal, by design. The same attempt succeeds through a new connection, and starts a new chain. |
| 5. Two connections accept one flight | 32 concurrent copies | One was accepted, and 31 got `unknown_psk_identity`. |
| 6. Early data exceed the limit | A ticket with a limit of 100 bytes, and the independent client with more than 128 MiB | The device's request succeeds on the same connection. The server sends `unexpected_message`. |
