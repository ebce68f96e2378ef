package audit

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	stepMs          = 1000
	distantExpiryMs = 1 << 50
	formulaTitle    = `=HYPERLINK("https://example.org")`
	fixtureStudyID  = 1
)

var holders = []*fedfencev1.ModelHolder{{RaftId: 1, Incarnation: 1}}

func newScope(compensation uint64, currency string) protocol.Scope {
	return protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Compensation: compensation, Currency: currency}
}

func panicOnError[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fixture drives the real state machine. Position p has ledger time p*stepMs.
type fixture struct {
	t           testing.TB
	description *protocol.Cluster
	signer      note.Signer
	// random makes IDs and keys equal in all processes, so that a fuzzer's seeds are valid in its workers.
	random   *rand.ChaCha8
	ledger   *statemachine.Ledger
	patients []*testPatient
	// positions names the records that tests refer to.
	positions      map[string]uint64
	clusterVersion uint32
}

type testPatient struct {
	id            protocol.PatientID
	key           *protocol.PrivateKey
	keyGeneration uint32
}

// newFixture returns a ledger whose study 1 pays as follows. Patient i holds mandate i, except as noted.
//
//	version 1:  5 USD to mandates 0, 1, 2, 3
//	version 2:  5 USD to mandates 0, 2, 3  (patient 1 revoked while the round was open)
//	version 3:  8 USD to mandates 0, 5     (patient 2 lost a phone and holds mandate 5; mandate 4 has expired)
//	version 4: 70 VND to mandate 6         (of patient 0)
func newFixture(t testing.TB) *fixture { return newClusterFixture(t, protocol.ClusterID{1}) }

func newForeignFixture(t testing.TB) *fixture { return newClusterFixture(t, protocol.ClusterID{2}) }

// newEmptyFixture returns a ledger at cluster version 1.
func newEmptyFixture(t testing.TB, id protocol.ClusterID) *fixture {
	random := rand.NewChaCha8([32]byte{id[0]})
	signingKey, verifierKey, err := note.GenerateKey(random, "fedfence/"+id.String())
	require.NoError(t, err)
	f := &fixture{
		t: t, random: random, description: &protocol.Cluster{ID: id, CheckpointKey: verifierKey}, signer: panicOnError(note.NewSigner(signingKey)), positions: make(map[string]uint64),
		ledger: panicOnError(statemachine.Open(statemachine.Options{FS: vfs.NewMem(), Directory: "state", Cluster: id, Logger: slog.New(slog.DiscardHandler)})),
	}
	t.Cleanup(func() { require.NoError(t, f.ledger.Close()) })
	return f
}

func (f *fixture) createStudy(title string, terms *fedfencev1.Terms) {
	f.commitCommand("create", &fedfencev1.Command{Kind: &fedfencev1.Command_CreateStudy{CreateStudy: &fedfencev1.CreateStudy{
		Name: "heart", Title: title, Terms: terms, ParameterCount: 1,
		ModelHash: make([]byte, 32), ModelHolders: holders, Config: &fedfencev1.RoundConfig{DurationMs: 1, CohortSize: 9, MinContributorCount: 1, ClipNorm: 1},
	}}})
	f.commitCommand("acquire", &fedfencev1.Command{Kind: &fedfencev1.Command_AcquireEpoch{AcquireEpoch: &fedfencev1.AcquireEpoch{StudyId: fixtureStudyID}}})
}

func newClusterFixture(t testing.TB, id protocol.ClusterID) *fixture {
	f := newEmptyFixture(t, id)
	f.createStudy(formulaTitle, &fedfencev1.Terms{Scope: consent.ConvertScopeToProto(newScope(5, "USD"))})
	for i, expiryMs := range []int64{distantExpiryMs, distantExpiryMs, distantExpiryMs, distantExpiryMs, 20 * stepMs} {
		f.enrollPatient(protocol.Algorithm(1 + i%2))
		f.commitCommand(fmt.Sprint("grant ", i), f.signGrant(f.patients[i], 0, newScope(5, "USD"), expiryMs))
	}
	f.openRound("open 1")
	f.publishVersion("version 1", 0, 1, 2, 3)
	f.openRound("open 2")
	f.commitCommand("revoke 1", f.signRevocation(f.patients[1], fixtureStudyID))
	f.publishVersion("version 2", 0, 2, 3)
	f.amendTerms("amend", 2, newScope(8, "USD"))
	f.commitCommand("registrar revoke 3", &fedfencev1.Command{Kind: &fedfencev1.Command_RegistrarRevoke{RegistrarRevoke: &fedfencev1.RegistrarRevoke{PatientId: f.patients[3].id[:]}}})
	rotated := f.patients[2]
	f.rotateKey("rotate 2", rotated)
	f.commitCommand("regrant 2", f.signGrant(rotated, f.positions["rotate 2"], newScope(5, "USD"), distantExpiryMs))
	f.openRound("open 3")
	f.publishVersion("version 3", 0, 5)
	f.amendTerms("amend currency", 3, newScope(70, "VND"))
	f.commitCommand("regrant 0", f.signGrant(f.patients[0], f.positions["grant 0"], newScope(70, "VND"), distantExpiryMs))
	f.openRound("open aborted")
	f.commitCommand("abort", &fedfencev1.Command{Kind: &fedfencev1.Command_AbortRound{AbortRound: &fedfencev1.AbortRound{StudyId: fixtureStudyID, Epoch: 1, Round: 4, Reason: "test"}}})
	f.openRound("open 4")
	f.publishVersion("version 4", 6)
	f.commitCommand("revoke 2", f.signRevocation(rotated, protocol.AllStudies))
	f.commitCommand("pause", &fedfencev1.Command{Kind: &fedfencev1.Command_SetStudyState{SetStudyState: &fedfencev1.SetStudyState{StudyId: fixtureStudyID, State: fedfencev1.StudyState_STUDY_STATE_PAUSED}}})
	f.commitCommand("revoke credential", &fedfencev1.Command{Kind: &fedfencev1.Command_RevokeCredential{RevokeCredential: &fedfencev1.RevokeCredential{SerialNumber: []byte{1}, Holder: "auditor/a"}}})
	return f
}

func (f *fixture) generateKey(algorithm protocol.Algorithm) *protocol.PrivateKey {
	var seed [32]byte
	panicOnError(f.random.Read(seed[:]))
	return panicOnError(protocol.NewPrivateKey(algorithm, seed))
}

func (f *fixture) commitCommand(name string, command *fedfencev1.Command) {
	if statemachine.GetSignedWrite(command) == nil {
		if command.Actor = "actor"; command.GetEnroll() == nil {
			command.RequestId = new(protocol.NewID())[:]
		}
	}
	state := f.ledger.GetState()
	results, err := f.ledger.ApplyEntry(statemachine.Entry{
		Index: state.AppliedIndex + 1, TimeMs: int64(state.Position+1) * stepMs, ClockConfirmed: true, ClusterVersion: f.clusterVersion, Commands: []*fedfencev1.Command{command},
		Membership: &fedfencev1.Membership{Members: []*fedfencev1.Member{{RaftId: 1, Incarnation: 1, Voter: true}}},
	})
	require.NoError(f.t, err)
	require.Nil(f.t, results[0].GetRejection(), name)
	f.positions[name] = results[0].GetRecord().GetPosition()
}

func (f *fixture) enrollPatient(algorithm protocol.Algorithm) *testPatient {
	p := &testPatient{id: protocol.PatientID{1, byte(len(f.patients) >> 8), byte(len(f.patients))}, key: f.generateKey(algorithm), keyGeneration: 1}
	f.commitCommand(fmt.Sprint("enroll ", len(f.patients)), &fedfencev1.Command{Kind: &fedfencev1.Command_Enroll{Enroll: &fedfencev1.Enroll{PatientId: p.id[:], PublicKey: p.key.PublicKey()}}})
	f.patients = append(f.patients, p)
	return p
}

func (f *fixture) newHeader(p *testPatient) protocol.Header {
	return protocol.Header{Cluster: f.description.ID, Nonce: protocol.NewID(), Patient: p.id, KeyGeneration: p.keyGeneration}
}

func (f *fixture) signGrant(p *testPatient, previousPosition uint64, scope protocol.Scope, expiryMs int64) *fedfencev1.Command {
	return &fedfencev1.Command{Kind: &fedfencev1.Command_Grant{Grant: panicOnError(client.Sign(&protocol.Grant{
		Header: f.newHeader(p), Study: fixtureStudyID, PreviousPosition: previousPosition, TermsHash: client.ComputeStudyTermsHash(f.getStudy()),
		Scope: scope, ExpiryMs: expiryMs, DeviceKeys: []protocol.PublicKey{p.key.PublicKey()},
	}, p.key))}}
}

func (f *fixture) signRevocation(p *testPatient, study uint32) *fedfencev1.Command {
	return &fedfencev1.Command{Kind: &fedfencev1.Command_Revocation{Revocation: panicOnError(client.Sign(&protocol.Revocation{Header: f.newHeader(p), Study: study}, p.key))}}
}

func (f *fixture) amendTerms(name string, version uint32, scope protocol.Scope) {
	f.commitCommand(name, &fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{AmendTerms: &fedfencev1.AmendTerms{
		StudyId: fixtureStudyID, Terms: &fedfencev1.Terms{Version: version, Scope: consent.ConvertScopeToProto(scope)},
	}}})
}

func (f *fixture) openRound(name string) {
	round := f.getStudy().GetLastRound().GetNumber() + 1
	f.commitCommand(name, &fedfencev1.Command{Kind: &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: fixtureStudyID, Epoch: 1, Round: round}}})
}

func (f *fixture) publishVersion(name string, mandates ...uint32) {
	study := f.getStudy()
	f.commitCommand(name, &fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{
		StudyId: fixtureStudyID, Epoch: 1, Round: study.GetLastRound().GetNumber(), ParentVersion: study.GetHeadVersion(), ModelHash: make([]byte, 32),
		ModelHolders: holders, Manifest: consent.MarshalBitmap(roaring.BitmapOf(mandates...)), TotalWeight: uint64(len(mandates)),
		Charge: study.GetTerms().GetPrivacy().GetCharge(), QueryPosition: study.GetLastRound().GetQuery().GetPosition(),
	}}})
}

func (f *fixture) rotateKey(name string, p *testPatient) {
	p.key, p.keyGeneration = f.generateKey(protocol.Ed25519), p.keyGeneration+1
	f.commitCommand(name, &fedfencev1.Command{Kind: &fedfencev1.Command_RotateKey{RotateKey: &fedfencev1.RotateKey{PatientId: p.id[:], PublicKey: p.key.PublicKey()}}})
}

func (f *fixture) getStudy() *fedfencev1.Study {
	return panicOnError(f.ledger.GetStudy(fixtureStudyID))
}

func (f *fixture) getSize() uint64 { return f.ledger.GetState().Position }

func (f *fixture) getVerifier() *Verifier { return panicOnError(NewVerifier(f.description)) }

func (f *fixture) listLeaves() [][]byte {
	return panicOnError(f.ledger.ListLeaves(0, f.getSize(), math.MaxInt))
}

// alterLeaves returns the ledger's leaves with the named record changed.
func (f *fixture) alterLeaves(name string, alter func(*fedfencev1.Record)) [][]byte {
	leaves, record := f.listLeaves(), new(fedfencev1.Record)
	require.NoError(f.t, proto.Unmarshal(leaves[f.positions[name]-1], record))
	alter(record)
	leaves[f.positions[name]-1] = panicOnError(proto.Marshal(record))
	return leaves
}

// writeExport returns an export of leaves under the ledger's true checkpoint.
func (f *fixture) writeExport(leaves [][]byte) []byte {
	return f.writeExportWithCheckpoint(leaves, panicOnError(SignTree(f.signer, f.ledger, f.getSize())))
}

// forgeExport returns what a dishonest ledger would: leaves under a valid checkpoint of their own.
func (f *fixture) forgeExport(leaves [][]byte) []byte {
	var tree treeHasher
	for _, leaf := range leaves {
		tree.appendHash(tlog.RecordHash(leaf))
	}
	return f.writeExportWithCheckpoint(leaves, panicOnError(SignCheckpoint(f.signer, tree.getCheckpoint())))
}

func (f *fixture) writeExportWithCheckpoint(leaves [][]byte, signedCheckpoint []byte) []byte {
	var export bytes.Buffer
	writer := NewExportWriter(&export, signedCheckpoint)
	for _, leaf := range leaves {
		require.NoError(f.t, writer.AppendLeaf(leaf))
	}
	require.NoError(f.t, writer.writer.Flush())
	return export.Bytes()
}

// issueReceipt returns the receipt of a patient's named record, after alter has seen its content.
func (f *fixture) issueReceipt(patient int, name string, alter func(*fedfencev1.ReceiptContent)) []byte {
	position := f.positions[name]
	content := panicOnError(f.ledger.DescribeConsentEvent(f.t.Context(), f.patients[patient].id, position))
	if content.Record = f.listLeaves()[position-1]; alter != nil {
		alter(content)
	}
	return panicOnError(IssueReceipt(f.signer, f.ledger, position, f.getSize(), content))
}

func (f *fixture) openDocument(data []byte) (*Document, error) {
	return f.getVerifier().OpenDocument(bytes.NewReader(data))
}

func (f *fixture) replayExport(export []byte, options ReplayOptions) (Summary, error) {
	document, err := f.openDocument(export)
	if err != nil {
		return Summary{}, err
	}
	return f.getVerifier().ReplayExport(context.Background(), document, options)
}

// requireFault expects the replay to fail at position, with a message that contains expected.
func (f *fixture) requireFault(export []byte, position uint64, expected string) {
	f.t.Helper()
	_, err := f.replayExport(export, ReplayOptions{})
	require.ErrorContains(f.t, err, expected)
	require.Regexp(f.t, fmt.Sprintf("^position %d: ", position), err.Error())
	if position <= panicOnError(f.openDocument(export)).Checkpoint.Size {
		require.EqualError(f.t, f.replayWithSavedStates(export), err.Error())
	}
}
