package core

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger"
)

// MaxProposalBytes limits the encoded commands of one proposal.
const MaxProposalBytes = 8 << 20

// NewProposal returns the request that commits commands in one entry.
func NewProposal(commands []*v1.Command) (*peerv1.Request, error) {
	proposal := &peerv1.Proposal{Commands: make([][]byte, len(commands))}
	sizeBytes := 0
	for i, command := range commands {
		data, err := proto.Marshal(command)
		if err != nil {
			return nil, fmt.Errorf("encode command %d: %w", i, err)
		}
		proposal.Commands[i] = data
		sizeBytes += len(data)
	}
	if sizeBytes > MaxProposalBytes {
		return nil, fmt.Errorf("proposal has %d bytes, above the limit of %d", sizeBytes, MaxProposalBytes)
	}
	return &peerv1.Request{Kind: &peerv1.Request_Proposal{Proposal: proposal}}, nil
}

// DecodeEntry converts a committed entry to the ledger's input.
func DecodeEntry(entry *peerv1.LogEntry) (ledger.Entry, error) {
	decoded := ledger.Entry{Index: entry.Index, Term: entry.Term}
	if entry.MembershipChange {
		change := new(raftpb.ConfChange)
		decoded.Membership = new(v1.Membership)
		decoded.Metadata = mustMarshalMessage(getEntryID(entry))
		err := proto.Unmarshal(entry.Data, change)
		if err == nil {
			err = proto.Unmarshal(change.GetContext(), decoded.Membership)
		}
		return decoded, wrapDecodeError(entry, err)
	}
	batch := new(peerv1.Batch)
	if err := proto.Unmarshal(entry.Data, batch); err != nil {
		return decoded, wrapDecodeError(entry, err)
	}
	decoded.TimeMs, decoded.ClockConfirmed = batch.TimeMs, batch.TimeMs != 0
	decoded.Commands = make([]*v1.Command, len(batch.Commands))
	for i, data := range batch.Commands {
		decoded.Commands[i] = new(v1.Command)
		if err := proto.Unmarshal(data, decoded.Commands[i]); err != nil {
			return decoded, wrapDecodeError(entry, err)
		}
	}
	return decoded, nil
}

func wrapDecodeError(entry *peerv1.LogEntry, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("decode raft entry %d: %w", entry.Index, err)
}

// GetMembershipEntry returns the entry that set the membership of state.
func GetMembershipEntry(state ledger.State) (*peerv1.EntryID, error) {
	entry := new(peerv1.EntryID)
	if err := proto.Unmarshal(state.Metadata, entry); err != nil {
		return nil, fmt.Errorf("decode the ledger's membership entry: %w", err)
	}
	return entry, nil
}

// NewBootstrapRecord returns the first log record of the replica name in a new
// cluster: one committed entry that makes every member a voter.
func NewBootstrapRecord(name string, members []*v1.Member) (*peerv1.LogRecord, error) {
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
	return &peerv1.LogRecord{
		Identity:  &peerv1.Identity{Name: name, RaftId: self.RaftId},
		Entries:   []*peerv1.LogEntry{{Term: 1, Index: 1, MembershipChange: true, Data: mustMarshalMessage(newConfChange(voters.members))}},
		HardState: &peerv1.HardState{Term: 1, Commit: 1},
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
