package node

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// replicaListFileName is in an aggregator's node directory, because its data directory may be deleted.
const (
	replicaListFileName      = "replicas.json"
	replicaListFormatVersion = 1
)

type replicaList struct {
	FormatVersion int               `json:"format_version"`
	Ledgers       []protocol.Server `json:"ledgers"`
}

// SaveReplicaList stores the ledger's current replicas, which may have replaced all those of the cluster file.
func (c *Config) SaveReplicaList(ledgers []protocol.Server) error {
	return jsonfile.WriteValue(filepath.Join(c.trust.directory, replicaListFileName), replicaList{replicaListFormatVersion, ledgers}, 0o600)
}

// LoadReplicaList returns the replicas that the cluster file has now, and the saved ones. With an error it returns those that it could read.
func (c *Config) LoadReplicaList() ([]protocol.Server, error) {
	var saved replicaList
	savedErr := jsonfile.ReadValue(filepath.Join(c.trust.directory, replicaListFileName), replicaListFormatVersion, &saved)
	if errors.Is(savedErr, fs.ErrNotExist) {
		savedErr = nil
	}
	cluster, err := protocol.LoadCluster(filepath.Join(c.trust.directory, ClusterFileName))
	if err != nil {
		return saved.Ledgers, errors.Join(err, savedErr)
	}
	return append(cluster.Ledgers, saved.Ledgers...), savedErr
}
