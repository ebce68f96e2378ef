package node

import (
	"errors"
	"io/fs"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const knownMembersFormatVersion = 1

// KnownMembers is the content of a ledger's members.json. That file is outside the
// data directory, so it is still right when the data is damaged or an older copy.
type KnownMembers struct {
	FormatVersion int                `json:"format_version"`
	ClusterID     protocol.ClusterID `json:"cluster_id"`
	// VoterNames are the members that vote, or did before they rejoined as learners. They are empty until the replica has run.
	VoterNames []string `json:"voter_names,omitempty"`
	// VoterAddresses are theirs, as of AppliedIndex. A log that ends before that Raft index is an older one.
	VoterAddresses []string `json:"voter_addresses,omitempty"`
	AppliedIndex   uint64   `json:"applied_index,omitempty"`
	// AddedNames are the ledgers that were provisioned since the replica last served. They may have become members.
	AddedNames []string `json:"added_names,omitempty"`
	// Incarnation is the replica's when `member add` last ran, wherever the replica served. A directory that never had it is superseded.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// IsLowerBound is set if an earlier release had that Incarnation. Its restart keeps no record of it, so only a lower one is superseded.
	IsLowerBound bool `json:"lower_bound,omitempty"`
}

// NewKnownMembers returns the content of the file in a new node directory.
func NewKnownMembers(clusterID protocol.ClusterID) KnownMembers {
	return KnownMembers{FormatVersion: knownMembersFormatVersion, ClusterID: clusterID}
}

// LoadKnownMembers returns the zero value if the file at path is missing, or belongs to the cluster before a restore.
func LoadKnownMembers(path string, clusterID protocol.ClusterID) (known KnownMembers, err error) {
	err = jsonfile.ReadValue(path, knownMembersFormatVersion, &known)
	if errors.Is(err, fs.ErrNotExist) || err == nil && known.ClusterID != clusterID {
		return KnownMembers{}, nil
	}
	return known, err
}

// UpdateKnownMembers changes or creates the file at path.
func UpdateKnownMembers(path string, clusterID protocol.ClusterID, update func(*KnownMembers)) error {
	var known KnownMembers
	return jsonfile.UpdateValue(path, knownMembersFormatVersion, &known, func() error {
		if known.FormatVersion == 0 || known.ClusterID != clusterID {
			known = NewKnownMembers(clusterID)
		}
		update(&known)
		return nil
	})
}
