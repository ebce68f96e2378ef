package storage

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The log's identity names its cluster, which raftlog.Open checks. A log of an earlier release names none, so its content is the evidence.

// checkLoggedWrites returns an error if a signed write names another cluster, because a replay would reject it.
// If the log has a cluster ID, it checks only the entries after appliedIndex.
func (s *Storage) checkLoggedWrites(identity *peerv1.Identity, entries []*peerv1.LogEntry, appliedIndex uint64) error {
	cluster := protocol.Cluster{ID: s.options.Cluster, PreviousIDs: s.options.PreviousClusters}
	for _, entry := range entries {
		if len(identity.GetClusterId()) > 0 && entry.Index <= appliedIndex {
			continue
		}
		decoded, _ := core.DecodeEntry(entry) // RunApplyTask reports the error if the entry commits.
		for _, command := range decoded.Commands {
			signed := statemachine.GetSignedWrite(command)
			if signed == nil {
				continue
			}
			payload, err := protocol.ParsePayload(signed.GetPayload())
			if err != nil {
				continue
			}
			expectedID := cluster.ID
			if protocol.NamesExchange(payload) {
				expectedID = cluster.GetExchangeID()
			}
			if actualID := payload.GetHeader().Cluster; actualID != expectedID {
				return fmt.Errorf("entry %d in %s names cluster %v, expected %v: %w", entry.Index, s.options.Directory, actualID, expectedID, raftlog.ErrOtherCluster)
			}
		}
	}
	return nil
}

// checkLastRestore returns an error unless the last restore of an earlier release's ledger created this cluster.
// In those releases, GetRestorePosition covers every restore.
func (s *Storage) checkLastRestore() error {
	state, position, previousIDs := s.ledger.GetState(), s.ledger.GetRestorePosition(), s.options.PreviousClusters
	if state.AppliedIndex == 0 || state.ClusterVersion >= statemachine.ArchiveClusterVersion {
		return nil
	}
	if position == 0 && len(previousIDs) > 0 {
		return fmt.Errorf("%s has no record of a restore, but cluster %v is a restore of cluster %v: %w", s.options.Directory, s.options.Cluster, previousIDs[0], raftlog.ErrOtherCluster)
	}
	records, _ := s.ledger.ListRecords(max(position, 1)-1, position, 1) // A missing segment is no evidence.
	for _, record := range records {
		if actualID := record.GetCommand().GetRestore().GetClusterId(); !bytes.Equal(actualID, s.options.Cluster[:]) {
			return fmt.Errorf("the last restore in %s created cluster %x, expected %v: %w", s.options.Directory, actualID, s.options.Cluster, raftlog.ErrOtherCluster)
		}
	}
	return nil
}

// storeClusterID adds the cluster ID to a log that has none.
func (s *Storage) storeClusterID(content *raftlog.Content) error {
	if len(content.Identity.GetClusterId()) > 0 {
		return nil
	}
	if err := s.checkLastRestore(); err != nil {
		return err
	}
	content.Identity = proto.CloneOf(content.Identity)
	content.Identity.ClusterId = s.options.Cluster[:]
	return s.log.AppendRecord(&peerv1.LogRecord{Identity: content.Identity})
}
