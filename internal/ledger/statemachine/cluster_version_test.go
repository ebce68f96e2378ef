package statemachine

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var unknownField = protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), nil)

func (m *machine) newBenchmarkMark() operation {
	return m.newRequest(0, &fedfencev1.Command{Kind: &fedfencev1.Command_MarkBenchmarkCluster{MarkBenchmarkCluster: new(fedfencev1.MarkBenchmarkCluster)}})
}

// A field that is missing from fieldVersions would reach replicas that cannot apply it.
func TestEveryNewCommandFieldHasAClusterVersion(t *testing.T) {
	initialFields := make(map[protoreflect.FullName]bool)
	var visitMessage func(protoreflect.MessageDescriptor)
	visitMessage = func(message protoreflect.MessageDescriptor) {
		for i := range message.Fields().Len() {
			if field := message.Fields().Get(i); fieldVersions[field.FullName()] == 0 {
				if initialFields[field.FullName()] = true; field.Message() != nil {
					visitMessage(field.Message())
				}
			}
		}
	}
	visitMessage(new(fedfencev1.Command).ProtoReflect().Descriptor())
	require.Len(t, initialFields, 89)
}

func TestUnknownCommandOrVersionHaltsAndChangesNothing(t *testing.T) {
	s := newScript(t)
	unknownKind, nestedField := s.newCommand(new(fedfencev1.Command)), proto.CloneOf(s.newPublication(0).command)
	unknownKind.ProtoReflect().SetUnknown(unknownField)
	nestedField.GetPublish().ModelHolders[0].ProtoReflect().SetUnknown(unknownField)
	state, revocation := s.ledger.GetState(), s.newWrite(t, 1, 1, nil, 0).command
	for _, entry := range []Entry{
		{Commands: []*fedfencev1.Command{revocation, unknownKind}},
		{Commands: []*fedfencev1.Command{revocation, nestedField}},
		{Commands: []*fedfencev1.Command{revocation}, ClusterVersion: MaxClusterVersion + 1},
	} {
		entry.Index = state.AppliedIndex + 1
		_, err := s.ledger.ApplyEntry(entry)
		require.ErrorIs(t, err, ErrUnsupported)
		require.NotErrorIs(t, err, schema.ErrCorrupt)
		require.Equal(t, state, s.ledger.GetState())
	}
	require.Contains(t, s.ledger.CheckProposal(nestedField).GetMessage(), "fedfence.v1.ModelHolder has an unknown field")
}

func TestCommandIsProposedOnlyAtItsClusterVersion(t *testing.T) {
	m := newMachine(t)
	defer func() { require.NoError(t, m.ledger.Close()) }()
	grant := m.newWrite(t, 0, 1, &scopes[0], 1<<40)
	require.Nil(t, m.ledger.CheckProposal(grant.command))
	changePayload(t, func(g *protocol.Grant) { g.TermsHash = m.log.getTermsHash(1) })(grant.command)
	operations := []operation{
		grant, m.newOwnerRevocation(), m.newRegistration(newOwnerCredential(1, 1)), m.newReview(1, decisionSuspend, false), m.newBenchmarkMark(),
		m.newResumption(newOwnerCredential(1, 1)), m.newAmendment(1, encodeTerms(0, newTerms(scopes[0], protocol.Privacy{}, ""))),
	}
	for _, o := range operations {
		require.Equal(t, reasonClusterVersion, m.ledger.CheckProposal(o.command).GetReason(), o.command)
	}
	m.upgradeLedger(t)
	for _, o := range operations {
		require.Nil(t, m.ledger.CheckProposal(o.command))
	}
}

// A replica of the initial version proposes the fields that it does not know, and records them.
func TestLaterFieldsHaveNoEffectAtTheInitialVersion(t *testing.T) {
	m := newMachine(t)
	defer func() { require.NoError(t, m.ledger.Close()) }()
	terms := encodeTerms(1, newTerms(scopes[0], initialPrivacy, ""))
	terms.Document, terms.ApprovalPosition = []byte("malformed"), 1
	terms.ProtoReflect().SetUnknown(unknownField)
	command := m.newCreation(privateStudy, terms).command
	command.GetCreateStudy().Config.MaxScaleExponent = 5
	expected := proto.CloneOf(command)
	require.True(t, proto.Equal(expected, m.applyCommand(t, command, true).GetRecord().GetCommand()))
	study, err := m.ledger.GetStudy(privateStudy)
	require.NoError(t, err)
	require.Equal(t, reviewUnspecified, study.ReviewState)
	require.Empty(t, study.Terms.Document)
	require.Nil(t, study.Terms.Privacy)
	require.Zero(t, study.Config.MaxScaleExponent)
}

func TestNewerStoredFormatIsUnsupportedAndNotCorrupt(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *machine){
		"state": func(t *testing.T, m *machine) {
			row := appendProgress(nil, State{ClusterVersion: MaxClusterVersion + 1})
			_, err := m.ledger.FlushEntries(t.Context()) // A queued batch would replace the row.
			require.NoError(t, err)
			require.NoError(t, m.ledger.current.Load().db.Set(schema.ProgressTable.NewKey(), row, pebble.NoSync))
		},
		"database": func(t *testing.T, m *machine) {
			directory := m.ledger.getPath(m.ledger.storeName)
			names, err := m.fileSystem.List(directory)
			require.NoError(t, err)
			marker := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.format-version.") })]
			require.NoError(t, m.fileSystem.Rename(directory+"/"+marker, directory+"/marker.format-version.000099.999"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			change(t, m)
			require.NoError(t, m.ledger.Close())
			_, err := Open(m.ledger.options)
			require.ErrorIs(t, err, ErrUnsupported)
			require.NotErrorIs(t, err, schema.ErrCorrupt)
		})
	}
}

func TestOnlyAnEmptyLedgerBecomesABenchmarkCluster(t *testing.T) {
	s := newScript(t)
	s.requireRejected(s.newBenchmarkMark(), reasonAlreadyExists, "only an empty one")

	m := &machine{fileSystem: vfs.NewCrashableMem(), clusterVersion: MaxClusterVersion}
	m.openLedger(t)
	m.applyOperations(t, true, m.newBenchmarkMark())
	require.NoError(t, m.ledger.Close())
	m.openLedger(t)
	for _, l := range []*Ledger{m.replayRecords(t), m.ledger} {
		require.True(t, l.GetState().IsBenchmark)
		require.NoError(t, l.Close())
	}
}
