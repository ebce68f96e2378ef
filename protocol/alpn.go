package protocol

// CredentialALPN is an ALPN name that a client with a certificate offers beside its protocols, and that is never selected.
// A busy server answers such a handshake before those of patients, and closes the connection if no certificate follows.
const CredentialALPN = "fedfence-node"

// HedgeALPN is an ALPN name that is never selected. A client offers it when it sends a write again only because the
// answer is late. A replica declines such handshakes beyond a tenth of its others.
const HedgeALPN = "fedfence-hedge"

// ProbeALPN is an ALPN name that is never selected. A client whose write is slow offers only this name to a gateway, which
// answers ahead of its queue: with the alert internal_error if it reaches a leader, and otherwise with no_application_protocol.
const ProbeALPN = "fedfence-probe"

// RevocationALPN and ReadALPN are ALPN names that are never selected. They tell a busy replica the purpose of a connection
// before its handshake, which is the scarce work. A connection with neither name ranks between them.
const (
	RevocationALPN = "fedfence-revocation"
	ReadALPN       = "fedfence-read"
)
