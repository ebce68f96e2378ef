package protocol

import (
	"fmt"
	"regexp"
)

var studyNamePattern = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,63}$`)

// ValidateStudyName returns an error if no study can have name.
func ValidateStudyName(name string) error {
	if !studyNamePattern.MatchString(name) {
		return fmt.Errorf("name %.80q must begin with a lower-case letter and have 1 to 64 lower-case letters, digits, '-' or '_'", name)
	}
	return nil
}

// NamedRevocation is revocation format 2. Its Header.Cluster is the exchange ID, and
// it has no study ID, because a restore changes the cluster ID and can reuse study IDs.
type NamedRevocation struct {
	Header
	// StudyName is empty for all studies.
	StudyName string
}

func (r *NamedRevocation) validateName() error {
	if r.StudyName == "" {
		return nil
	}
	return ValidateStudyName(r.StudyName)
}

// Marshal implements Payload.
func (r *NamedRevocation) Marshal() ([]byte, error) {
	if err := r.validateName(); err != nil {
		return nil, err
	}
	return appendPrefixed(r.startPayload(namedRevocationTag), r.StudyName), nil
}

// NamesExchange reports whether the Header.Cluster of payload is the exchange ID.
func NamesExchange(payload Payload) bool {
	switch payload.(type) {
	case *NamedRevocation, *DeviceRemoval:
		return true
	}
	return false
}

// IsRevocation reports whether payload can only end consent: it is a revocation of any format, or a DeviceRemoval.
func IsRevocation(payload Payload) bool {
	_, isFormat1 := payload.(*Revocation)
	return isFormat1 || NamesExchange(payload)
}

// ListRevocationWriteIDs returns the IDs of all encodings of one revocation: format 2, and format 1 for each of
// clusters, which begins with the exchange ID. From ValidityClusterVersion, the ledger applies at most one of them.
func ListRevocationWriteIDs(header Header, clusters []ClusterID, studyID uint32, studyName string) []Hash {
	header.Cluster = clusters[0]
	writeIDs := []Hash{ComputeWriteID(appendPrefixed(header.startPayload(namedRevocationTag), studyName))}
	for _, header.Cluster = range clusters {
		writeIDs = append(writeIDs, ComputeWriteID(bigEndian.AppendUint32(header.startPayload(revocationTag), studyID)))
	}
	return writeIDs
}
