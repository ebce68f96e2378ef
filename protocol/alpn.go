package protocol

// CredentialALPN is an ALPN name that a client with a certificate offers beside its protocols, and that is never selected.
// A busy server answers such a handshake before those of patients, and closes the connection if no certificate follows.
const CredentialALPN = "fedfence-node"
