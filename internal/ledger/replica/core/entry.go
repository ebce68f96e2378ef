package core

import (
	"bytes"
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// DecodeEntry converts a committed entry to the ledger's input. Any error wraps ledger.ErrUnsupported:
// the entry passed the log's checksum, so a newer build wrote it.
func DecodeEntry(entry *peerv1.LogEntry) (statemachine.Entry, error) {
	decoded, decode := statemachine.Entry{Index: entry.Index, Term: entry.Term}, decodeBatch
	if entry.MembershipChange {
		decoded.Metadata, decode = mustMarshalMessage(getEntryID(entry)), decodeMembership
	}
	if err := decode(entry.Data, &decoded); err != nil {
		return decoded, fmt.Errorf("%w: decode raft entry %d: %w", statemachine.ErrUnsupported, entry.Index, err)
	}
	return decoded, nil
}

func decodeMembership(data []byte, decoded *statemachine.Entry) error {
	change := new(raftpb.ConfChange)
	decoded.Membership = new(v1.Membership)
	err := proto.Unmarshal(data, change)
	if err == nil {
		err = proto.Unmarshal(change.GetContext(), decoded.Membership)
	}
	for _, member := range decoded.Membership.Members {
		err = cmp.Or(err, checkFieldsKnown(member))
	}
	return cmp.Or(err, checkFieldsKnown(decoded.Membership))
}

func decodeBatch(data []byte, decoded *statemachine.Entry) error {
	batch := new(peerv1.Batch)
	if err := proto.Unmarshal(bytes.TrimPrefix(data, []byte(versionEntryPrefix)), batch); err != nil {
		return err
	}
	decoded.TimeMs, decoded.ClockConfirmed, decoded.ClusterVersion = batch.TimeMs, batch.TimeMs != 0, batch.ClusterVersion
	decoded.Commands = make([]*v1.Command, len(batch.Commands))
	for i, data := range batch.Commands {
		decoded.Commands[i] = new(v1.Command)
		if err := proto.Unmarshal(data, decoded.Commands[i]); err != nil {
			return err
		}
	}
	return checkFieldsKnown(batch)
}

// countCommands counts the commands of an entry without copying them. A raise of the cluster version counts as one.
func countCommands(entry *raftpb.Entry) (count uint64) {
	const commandsFieldNumber = 2
	for data := entry.GetData(); len(data) > 0 && entry.GetType() == raftpb.EntryNormal; {
		number, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return count + 1
		}
		if data = data[size:]; number == commandsFieldNumber {
			count++
		}
	}
	return count
}

func checkFieldsKnown(message proto.Message) error {
	if unknown := message.ProtoReflect().GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return fmt.Errorf("%s has the unknown field %d", proto.MessageName(message), number)
	}
	return nil
}

// GetMembershipEntry returns the entry that set the membership of state.
func GetMembershipEntry(state statemachine.State) (*peerv1.EntryID, error) {
	entry := new(peerv1.EntryID)
	if err := proto.Unmarshal(state.Metadata, entry); err != nil {
		return nil, fmt.Errorf("decode the ledger's membership entry: %w", err)
	}
	return entry, nil
}

// NewBootstrapRecord returns the first log record of the replica name in a new
// cluster: committed entries that make every member a voter, and that set clusterVersion.
func NewBootstrapRecord(name string, members []*v1.Member, clusterVersion uint32) (*peerv1.LogRecord, error) {
	var voters committedMembership
	for i, member := range members {
		if refusal := voters.checkNewMember(member); refusal != "" {
			return nil, fmt.Errorf("member %d: %s", i, refusal)
		}
		voters.members = append(voters.members, &v1.Member{Name: member.Name, Address: member.Address, RaftId: uint64(i + 1), Voter: true})
	}
	self := voters.findByName(name)
	if self == nil {
		return nil, fmt.Errorf("replica %q is not among the %d members", name, len(members))
	}
	entries := []*peerv1.LogEntry{{Term: 1, Index: 1, MembershipChange: true, Data: mustMarshalMessage(newConfChange(voters.members))}}
	if clusterVersion > 1 {
		entries = append(entries, &peerv1.LogEntry{Term: 1, Index: 2, Data: encodeVersionEntry(clusterVersion)})
	}
	return &peerv1.LogRecord{
		Identity:  &peerv1.Identity{Name: name, RaftId: self.RaftId},
		Entries:   entries,
		HardState: &peerv1.HardState{Term: 1, Commit: uint64(len(entries))},
	}, nil
}

// newConfChange wraps a whole membership. Raft serializes such entries; the
// changes to its configuration are derived when the entry commits.
func newConfChange(members []*v1.Member) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: mustMarshalMessage(&v1.Membership{Members: members})}
}

func getEntryID(entry *peerv1.LogEntry) *peerv1.EntryID {
	return &peerv1.EntryID{Term: entry.Term, Index: entry.Index}
}

// isBefore reports whether a log that ends with a is less up to date than one that ends with b.
func isBefore(a, b *peerv1.EntryID) bool {
	return a.GetTerm() < b.GetTerm() || a.GetTerm() == b.GetTerm() && a.GetIndex() < b.GetIndex()
}

func convertToLogEntries(entries []*raftpb.Entry) []*peerv1.LogEntry {
	converted := make([]*peerv1.LogEntry, len(entries))
	for i, entry := range entries {
		converted[i] = &peerv1.LogEntry{
			Term:             entry.GetTerm(),
			Index:            entry.GetIndex(),
			MembershipChange: entry.GetType() == raftpb.EntryConfChange,
			Data:             entry.GetData(),
		}
	}
	return converted
}

func convertToRaftEntries(entries []*peerv1.LogEntry) []*raftpb.Entry {
	converted := make([]*raftpb.Entry, len(entries))
	for i, entry := range entries {
		converted[i] = &raftpb.Entry{Term: new(entry.Term), Index: new(entry.Index), Data: entry.Data}
		if entry.MembershipChange {
			converted[i].Type = raftpb.EntryConfChange.Enum()
		}
	}
	return converted
}

// mustMarshalMessage encodes a message whose strings are known to be valid UTF-8.
func mustMarshalMessage(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	requireNoError(err)
	return data
}

// requireNoError stops the replica on an error that only a broken invariant can cause.
func requireNoError(err error) {
	if err != nil {
		panic(fmt.Errorf("replica invariant violated: %w", err))
	}
}
