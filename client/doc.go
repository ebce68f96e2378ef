// Package client is the Go library for a fedfence exchange.
//
// A process makes one [Client] per credential. Its methods are the calls of
// researchers, registrars, auditors and operators. A [Patient] grants, revokes
// and audits consent. A [Participant] trains in the rounds that its patient's
// mandates cover: with [Participant.RunSession] in an app's execution windows, or
// with [Participant.Run] on a device that is always on. Both keep the device's state
// on disk. Below them, a [Session] decides when to check in, and a [Device] exposes
// check-in and upload as separate steps.
//
// # Retries
//
// Every call is idempotent, and is retried on another server until it gets a
// final answer or its context ends, so give the context a deadline. An attempt
// times out only if it makes no progress. The timeout allows for the link's
// round trip and for 64 kbit/s, and doubles after each expiry. A slow consent
// write stays open while other replicas are tried. Check-ins and uploads back
// off within a retry budget, and a [Session] keeps the exchange's appointments.
// A [CallOption] selects servers or observes attempts.
//
// # Errors
//
// After a [*RejectionError] from the ledger or a [*protocol.Refusal] from an
// aggregator, the request has changed nothing. After an [*UnavailableError]
// its outcome is unknown: send the same signed bytes again.
package client
