// Package protocol defines the bytes that patients and devices sign and send:
// keys, consent payloads and the messages of the device API. It performs no
// network I/O. docs/reference/device-protocol.md specifies the same formats for other
// languages.
//
// Every format is canonical: a value has exactly one encoding, and parsers
// reject all others. Integers are big-endian, except the values of an update.
// Signed bytes begin with a domain tag, which includes the format version, and
// the cluster ID.
package protocol
