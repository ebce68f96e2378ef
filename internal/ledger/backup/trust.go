package backup

import (
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// recordedTrust collects the rotations since the last restore, which a cluster file may be too old to have.
type recordedTrust struct {
	revokedNames   []string
	checkpointKeys []*fedfencev1.CheckpointKey
}

func isRotation(record *fedfencev1.Record) bool { return record.GetCommand().GetRotateSecret() != nil }

func (t *recordedTrust) addRecords(records []*fedfencev1.Record) error {
	for _, record := range records {
		if record.GetCommand().GetRestore() != nil {
			*t = recordedTrust{}
		}
		rotation := record.GetCommand().GetRotateSecret()
		if revocation := rotation.GetRevocation(); revocation != nil {
			t.revokedNames = append(t.revokedNames, revocation.GetName())
		}
		if certificate := rotation.GetCheckpointCertificate(); len(certificate) > 0 {
			t.checkpointKeys = append(t.checkpointKeys, &fedfencev1.CheckpointKey{Position: record.GetPosition(), Certificate: certificate})
		}
	}
	return nil
}

// updateCluster requires all records of the backup. It keeps the later rotations that cluster may have.
func (t *recordedTrust) updateCluster(cluster *protocol.Cluster) error {
	addRevokedNodes(cluster, t.revokedNames)
	if len(t.checkpointKeys) <= len(cluster.RetiredCheckpointKeys) {
		return nil
	}
	return audit.UpdateCheckpointKeys(cluster, t.checkpointKeys)
}

// addRevokedNodes keeps the servers listed, because a cluster file with an empty list is invalid.
func addRevokedNodes(cluster *protocol.Cluster, names []string) {
	for _, name := range names {
		if !slices.Contains(cluster.RevokedNodes, name) {
			cluster.RevokedNodes = append(slices.Clip(cluster.RevokedNodes), name)
		}
	}
}

// mergeTrust returns a copy of cluster that trusts no node and no key that previous has revoked.
func mergeTrust(cluster, previous *protocol.Cluster) *protocol.Cluster {
	merged := *cluster
	addRevokedNodes(&merged, previous.RevokedNodes)
	if len(previous.RetiredCheckpointKeys) > len(merged.RetiredCheckpointKeys) {
		merged.CheckpointKey, merged.RetiredCheckpointKeys = previous.CheckpointKey, previous.RetiredCheckpointKeys
	}
	return &merged
}
