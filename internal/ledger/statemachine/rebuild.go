package statemachine

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// ReplayTerm is the Raft term of the entries that ReplayRecords applies.
const ReplayTerm = 1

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
		l.options.PreviousClusters = l.options.listClusters()
		l.options.Cluster = protocol.ClusterID(restore.GetClusterId())
	}
	return results, nil
}
