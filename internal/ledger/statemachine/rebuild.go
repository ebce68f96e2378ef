package statemachine

import (
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// ReplayTerm is the Raft term of the entries that ReplayRecords applies.
	ReplayTerm   = 1
	restoreActor = "restore"
)

// ReplayRecords applies the records of a backup, and fails unless each command
// has its recorded effect again. Options.Cluster must be that of the first
// record. The ledger must have no other user.
func (l *Ledger) ReplayRecords(records []*fedfencev1.Record) error {
	for len(records) > 0 {
		count := 1
		for count < len(records) && canShareEntry(records[count-1], records[count]) {
			count++
		}
		commands := make([]*fedfencev1.Command, count)
		for i, record := range records[:count] {
			commands[i] = record.GetCommand()
		}
		results, err := l.applyOffline(records[0].GetFormatVersion(), records[0].GetTimeMs(), commands...)
		if err != nil {
			return err
		}
		for i, result := range results {
			if rejection := result.GetRejection(); rejection != nil {
				return fmt.Errorf("record at position %d is rejected on replay: %s", records[i].GetPosition(), rejection.GetMessage())
			}
			if !proto.Equal(result.GetRecord(), records[i]) {
				return fmt.Errorf("record at position %d has another effect on replay", records[i].GetPosition())
			}
		}
		records = records[count:]
	}
	return nil
}

// canShareEntry reports whether two consecutive records need the same time, membership, cluster ID and cluster version.
func canShareEntry(previous, next *fedfencev1.Record) bool {
	return previous.GetTimeMs() == next.GetTimeMs() && previous.GetFormatVersion() == next.GetFormatVersion() &&
		previous.GetCommand().GetRestore() == nil && listModelHolders(next.GetCommand()) == nil
}

func listModelHolders(message *fedfencev1.Command) []*fedfencev1.ModelHolder {
	if create := message.GetCreateStudy(); create != nil {
		return create.GetModelHolders()
	}
	return message.GetPublish().GetModelHolders()
}

// AppendRestore ends a replay with the record that suspends every mandate and
// continues the ledger as cluster. The ledger must have no other user.
func (l *Ledger) AppendRestore(cluster protocol.ClusterID, restoreTimeMs int64) error {
	requestID, previous := protocol.NewID(), l.options.Cluster
	results, err := l.applyOffline(MaxClusterVersion, 0, &fedfencev1.Command{RequestId: requestID[:], Actor: restoreActor, Kind: &fedfencev1.Command_Restore{
		Restore: &fedfencev1.Restore{PreviousClusterId: previous[:], ClusterId: cluster[:], RestoreTimeMs: restoreTimeMs},
	}})
	if err == nil && results[0].GetRejection() != nil {
		err = fmt.Errorf("restore record is rejected: %s", results[0].GetRejection().GetMessage())
	}
	return err
}

// applyOffline applies one entry without Raft. Membership is not recorded, so the
// holders of the first command's model stand in for the voters.
func (l *Ledger) applyOffline(clusterVersion uint32, timeMs int64, commands ...*fedfencev1.Command) ([]*fedfencev1.Result, error) {
	entry := Entry{Index: l.GetState().AppliedIndex + 1, Term: ReplayTerm, TimeMs: timeMs, ClockConfirmed: true, Commands: commands, ClusterVersion: clusterVersion}
	if holders := listModelHolders(commands[0]); holders != nil {
		entry.Membership = new(fedfencev1.Membership)
		for _, holder := range holders {
			entry.Membership.Members = append(entry.Membership.Members, &fedfencev1.Member{RaftId: holder.GetRaftId(), Incarnation: holder.GetIncarnation(), Voter: true})
		}
	}
	results, err := l.ApplyEntry(entry)
	if err != nil {
		return nil, err
	}
	if restore := results[len(results)-1].GetRecord().GetCommand().GetRestore(); restore != nil {
		l.options.Cluster = protocol.ClusterID(restore.GetClusterId())
	}
	return results, nil
}

func validateRestore(cluster protocol.ClusterID, restore *fedfencev1.Restore) error {
	previous, previousErr := protocol.IDFromBytes(restore.GetPreviousClusterId())
	next, nextErr := protocol.IDFromBytes(restore.GetClusterId())
	if previousErr != nil || nextErr != nil || previous != cluster || next == cluster {
		return fmt.Errorf("restore leads from cluster %x to %x, expected from %v to another", restore.GetPreviousClusterId(), restore.GetClusterId(), cluster)
	}
	return nil
}

// suspendMandates adds a revocation of all studies to every patient's history.
// The record does not list the mandates, because there can be millions.
func (t *transaction) suspendMandates() {
	for patient := range t.store.keys.iteratePatients() {
		t.changeConsent(&command{patient: patient, consentStudy: protocol.AllStudies}, new(fedfencev1.Record))
	}
	t.store.restorePosition = t.Position
	t.setRow(schema.RestoreTable.NewKey(), binary.BigEndian.AppendUint64(t.buffer[:0], t.Position))
}

// isFirstAfterRestore reports whether a grant that names no previous write may follow
// the one at lastPosition. Its cluster ID proves that it was signed after the restore.
func (r rules) isFirstAfterRestore(grant *protocol.Grant, lastPosition uint64) bool {
	return grant.PreviousPosition == 0 && lastPosition == r.store.restorePosition
}

func (s *store) loadRestorePosition() error {
	err := schema.ReadRow(s.db, schema.RestoreTable.NewKey(), func(value []byte) error {
		if len(value) != 8 {
			return schema.NewMalformedRowError(schema.RestoreTable)
		}
		s.restorePosition = binary.BigEndian.Uint64(value)
		return nil
	})
	if errors.Is(err, schema.ErrNotFound) {
		return nil
	}
	return err
}

// GetRestorePosition returns the position of the last restore from a backup, or 0.
func (l *Ledger) GetRestorePosition() uint64 {
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	return r.store.restorePosition
}
