package protocol

// NewInvitedID returns the random ID of a patient who is invited. It ends with a checksum,
// because the ledger does not know the ID until its enrollment code is used.
func NewInvitedID() PatientID {
	id := NewID()
	return PatientID(appendChecksum(id[:len(id)-checksumSize]))
}

// IsInvitedID tells a result of NewInvitedID from a mistyped ID.
func IsInvitedID(id PatientID) bool { return hasChecksum(id[:]) }
