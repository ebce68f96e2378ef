package replicasim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	holdTimeout = 730 * time.Millisecond
	// commitLatency bounds a commit on the default simulated network and disks.
	commitLatency = 15 * time.Millisecond
)

// holdFixture has studies 1 and 2, each with round 1 open in epoch 1. Patient i
// has mandate index i in both. The mandates of the last patient expire at expiryMs.
type holdFixture struct {
	*simulation
	follower *replicasim.Replica
	patients []protocol.PatientID
	expiryMs int64
	scope    *v1.Scope
	terms    *v1.Terms
}

func newHoldFixture(t *testing.T) *holdFixture {
	f := newHoldFixtureWithoutRounds(t)
	f.openRounds()
	return f
}

func newHoldFixtureWithoutRounds(t *testing.T) *holdFixture {
	f := &holdFixture{simulation: newSimulation(t, 1, 3)}
	f.follower, f.expiryMs = f.listByRole()[1], f.GetTrueTimeMs()+5000
	for range 4 {
		f.patients = append(f.patients, f.newID())
		f.commitCommand(f.follower, f.newEnrollment(f.patients[len(f.patients)-1]))
	}
	scope := &v1.Scope{Purpose: "research", Fields: []string{"ecg"}, Currency: "USD"}
	terms, err := consent.EncodeTerms(1, &protocol.Terms{
		Purpose: scope.Purpose, Currency: scope.Currency, MinContributorCount: 1,
		Fields: []protocol.Field{{Name: "ecg", Columns: []string{"ecg"}}}, Texts: []protocol.Text{{Language: "en", Title: "Study", Description: "A test."}},
	})
	require.NoError(t, err)
	f.scope, f.terms = scope, terms
	for study := uint32(1); study <= 2; study++ {
		f.commitCommand(f.follower, f.addRequestID(&v1.Command{Kind: &v1.Command_CreateStudy{CreateStudy: &v1.CreateStudy{
			Name: fmt.Sprint("study-", study), Title: "Study", Terms: terms, ParameterCount: 1,
			Config:    &v1.RoundConfig{DurationMs: 1000, CohortSize: 4, MinContributorCount: 1, ClipNorm: 1},
			ModelHash: make([]byte, 32), ModelHolders: f.listHolders(),
		}}}))
		f.commitCommand(f.follower, f.addRequestID(&v1.Command{Kind: &v1.Command_Review{Review: &v1.Review{
			StudyId: study, Decision: v1.ReviewDecision_REVIEW_DECISION_APPROVE, TermsHash: terms.Hash,
		}}}))
		for i, expiryMs := range []int64{2 * f.expiryMs, 2 * f.expiryMs, 2 * f.expiryMs, f.expiryMs} {
			f.commitCommand(f.follower, f.newGrant(i, study, expiryMs, 0, protocol.Validity{}))
		}
	}
	return f
}

func (f *holdFixture) openRounds() {
	for study := uint32(1); study <= 2; study++ {
		f.commitCommand(f.follower, f.addRequestID(&v1.Command{Kind: &v1.Command_AcquireEpoch{AcquireEpoch: &v1.AcquireEpoch{StudyId: study}}}))
		f.commitCommand(f.follower, f.addRequestID(&v1.Command{Kind: &v1.Command_OpenRound{OpenRound: &v1.OpenRound{StudyId: study, Epoch: 1, Round: 1}}}))
	}
}

func (f *holdFixture) newGrant(patientIndex int, study uint32, expiryMs int64, previousPosition uint64, validity protocol.Validity) *v1.Command {
	return &v1.Command{Kind: &v1.Command_Grant{Grant: f.signPayload(&protocol.Grant{
		Header: f.newHeader(patientIndex), Study: study, Scope: consent.ConvertScopeFromProto(f.scope), ExpiryMs: expiryMs, PreviousPosition: previousPosition, Validity: validity,
		DeviceKeys: []protocol.PublicKey{f.key.PublicKey()}, TermsHash: protocol.Hash(f.terms.Hash),
	})}}
}

func (f *holdFixture) listHolders() (holders []*v1.ModelHolder) {
	for _, status := range f.listStatuses() {
		holders = append(holders, &v1.ModelHolder{RaftId: status.Member.RaftId, Incarnation: status.Member.Incarnation})
	}
	return holders
}

func (f *holdFixture) addRequestID(command *v1.Command) *v1.Command {
	id := f.newID()
	command.RequestId, command.Actor = id[:], "aggregator-0"
	return command
}

func (f *holdFixture) newHeader(patientIndex int) protocol.Header {
	return protocol.Header{Nonce: f.newID(), Patient: f.patients[patientIndex], KeyGeneration: 1}
}

func (f *holdFixture) signPayload(payload protocol.Payload) *v1.SignedPayload {
	data, err := payload.Marshal()
	require.NoError(f.t, err)
	signature, err := f.key.Sign(data)
	require.NoError(f.t, err)
	return &v1.SignedPayload{Payload: data, Signature: signature}
}

// startRevocation returns once the revocation has been committed or held.
func (f *holdFixture) startRevocation(patientIndex int, study uint32) *outcome {
	revocation := f.signPayload(&protocol.Revocation{Header: f.newHeader(patientIndex), Study: study})
	result := f.startWrite(f.follower, &v1.Command{Kind: &v1.Command_Revocation{Revocation: revocation}})
	f.RunFor(commitLatency)
	return result
}

func newHold(study uint32, epoch uint64, manifest ...uint32) *peerv1.Request {
	return &peerv1.Request{Kind: &peerv1.Request_Hold{Hold: &v1.HoldRequest{
		StudyId: study, Epoch: epoch, Round: 1, Manifest: consent.MarshalBitmap(roaring.BitmapOf(manifest...)), TimeoutMs: uint32(holdTimeout.Milliseconds()),
	}}}
}

func (f *holdFixture) holdMandates(study uint32, manifest ...uint32) (uncovered []uint32) {
	response := f.callReplica(f.follower, newHold(study, 1, manifest...)).Hold
	require.Nil(f.t, response.Rejection)
	bitmap, err := consent.ParseBitmap(response.Uncovered)
	require.NoError(f.t, err)
	return bitmap.ToArray()
}

func (f *holdFixture) publishManifest(study uint32, manifest ...uint32) *v1.Record {
	return f.commitCommand(f.follower, f.newPublish(study, manifest...))
}

func (f *holdFixture) newPublish(study uint32, manifest ...uint32) *v1.Command {
	return f.addRequestID(&v1.Command{Kind: &v1.Command_Publish{Publish: &v1.Publish{
		StudyId: study, Epoch: 1, Round: 1, ModelHash: make([]byte, 32), ModelHolders: f.listHolders(),
		Manifest: consent.MarshalBitmap(roaring.BitmapOf(manifest...)), TotalWeight: uint64(len(manifest)),
	}}})
}

func TestHoldOrdersPublishBeforeHeldWrites(t *testing.T) {
	f := newHoldFixture(t)
	require.Empty(t, f.holdMandates(1, 0, 1))
	held, behindHeld := f.startRevocation(0, 1), f.startRevocation(0, 2)
	require.True(t, f.startRevocation(2, 1).isAnswered(), "a mandate outside the manifest was held")
	require.True(t, f.startRevocation(1, 2).isAnswered(), "a mandate of another study was held")
	require.False(t, held.isAnswered() || behindHeld.isAnswered())

	published := f.publishManifest(1, 0, 1)
	f.waitUntil(commitLatency, func() bool { return held.isAnswered() && behindHeld.isAnswered() })
	require.Equal(t, published.Position+1, held.Record.Position)
	require.Equal(t, published.Position+2, behindHeld.Record.Position)
}

func TestWriteWaitsForEveryHoldThatCoversIt(t *testing.T) {
	f := newHoldFixture(t)
	f.holdMandates(1, 0)
	f.holdMandates(2, 0)
	held := f.startRevocation(0, protocol.AllStudies)
	f.publishManifest(1, 0)
	f.RunFor(commitLatency)
	require.False(t, held.isAnswered())
	f.commitCommand(f.follower, f.addRequestID(&v1.Command{Kind: &v1.Command_AbortRound{AbortRound: &v1.AbortRound{StudyId: 2, Epoch: 1, Round: 1, Reason: "test"}}}))
	f.waitUntil(commitLatency, held.isAnswered)
}

func TestWriteWaitsForOneTimeoutInTotal(t *testing.T) {
	f := newHoldFixture(t)
	start := f.GetElapsedTime()
	f.holdMandates(1, 0)
	held := f.startRevocation(0, protocol.AllStudies)
	for range 5 {
		f.RunFor(holdTimeout / 3)
		f.holdMandates(1, 0)
		f.holdMandates(2, 0)
	}
	require.GreaterOrEqual(t, held.answeredAt-start, holdTimeout)
	require.LessOrEqual(t, held.answeredAt-start, holdTimeout+commitLatency)
}

func TestHoldReportsEarlierProposalsAndExpiries(t *testing.T) {
	f := newHoldFixture(t)
	f.RunFor(time.Duration(f.expiryMs-f.GetTrueTimeMs())*time.Millisecond - holdTimeout)
	for _, replica := range f.Replicas {
		replica.MinDiskLatency = 100 * time.Millisecond
	}
	require.False(t, f.startRevocation(1, 1).isAnswered())
	require.Equal(t, []uint32{1, 3}, f.holdMandates(1, 0, 1, 2, 3))
}

func TestRejectedHoldDelaysNothing(t *testing.T) {
	f := newHoldFixture(t)
	tooLong, malformed := newHold(1, 1, 0), newHold(1, 1, 0)
	tooLong.GetHold().TimeoutMs, malformed.GetHold().Manifest = 4001, []byte{1}
	require.Equal(t, v1.RejectionReason_REJECTION_REASON_STALE_EPOCH, f.callReplica(f.follower, newHold(1, 2, 0)).Hold.Rejection.GetReason())
	require.Contains(t, f.callReplica(f.follower, tooLong).Hold.Rejection.GetMessage(), "timeout_ms")
	require.Contains(t, f.callReplica(f.follower, malformed).Hold.Rejection.GetMessage(), "manifest")
	require.True(t, f.startRevocation(0, 1).isAnswered())
}

func TestHeldWriteSurvivesLeaderCrash(t *testing.T) {
	f := newHoldFixture(t)
	f.holdMandates(1, 0)
	held := f.startRevocation(0, 1)
	f.FindLeader().CrashProcess()
	f.waitUntil(time.Second, held.isAnswered)
	require.Len(t, held.Record.Ended, 1)
}

func (f *holdFixture) startPublish(study uint32, manifest ...uint32) *outcome {
	return f.startWrite(f.follower, f.newPublish(study, manifest...))
}

// The revocation's timeout is that of the first hold, so it ends during the second.
func TestHoldReportsAHeldWriteThatEndsBeforeIt(t *testing.T) {
	f := newHoldFixture(t)
	f.holdMandates(1, 0)
	held := f.startRevocation(0, protocol.AllStudies)
	f.RunFor(holdTimeout / 2)
	require.Equal(t, []uint32{0}, f.holdMandates(2, 0, 1))
	f.publishManifest(1, 0)
	f.waitUntil(commitLatency, held.isAnswered)
	f.publishManifest(2, 1)
}

// A version may omit an accepted update only after the end of its mandate.
func TestPublishFollowsTheHeldWritesThatItsHoldReported(t *testing.T) {
	for _, isFirstRoundPublished := range []bool{true, false} {
		f := newHoldFixture(t)
		f.holdMandates(1, 0)
		reported := f.startRevocation(0, protocol.AllStudies)
		f.RunFor(holdTimeout / 2)
		for range 2 { // The second call is a renewal.
			require.Equal(t, []uint32{0}, f.holdMandates(2, 0, 1))
		}
		later, published := f.startRevocation(1, 2), f.startPublish(2, 1)
		f.RunFor(commitLatency)
		require.False(t, reported.isAnswered() || published.isAnswered() || later.isAnswered())
		timeout := holdTimeout / 2
		if isFirstRoundPublished {
			f.publishManifest(1, 0)
			timeout = commitLatency
		}
		f.waitUntil(timeout, func() bool { return reported.isAnswered() && published.isAnswered() && later.isAnswered() })
		require.Nil(t, published.Rejection)
		require.Equal(t, reported.Record.Position+1, published.Record.Position)
		require.Equal(t, reported.Record.Position+2, later.Record.Position)
	}
}

func TestShorterHoldNeitherReportsNorAwaitsAHeldWrite(t *testing.T) {
	f := newHoldFixture(t)
	f.holdMandates(1, 0)
	held, shorter := f.startRevocation(0, protocol.AllStudies), newHold(2, 1, 0)
	shorter.GetHold().TimeoutMs /= 2
	require.Equal(t, consent.MarshalBitmap(roaring.New()), f.callReplica(f.follower, shorter).Hold.Uncovered)
	f.publishManifest(2, 0)
	require.False(t, held.isAnswered())
}

// The repeated revocation ends nothing, so the version must keep its patient's update.
func TestHoldDoesNotReportAHeldRepetition(t *testing.T) {
	f := newHoldFixtureWithoutRounds(t)
	revocation := &v1.Command{Kind: &v1.Command_Revocation{Revocation: f.signPayload(&protocol.Revocation{Header: f.newHeader(0), Study: protocol.AllStudies})}}
	position := f.commitCommand(f.follower, revocation).GetPosition()
	manifests := make(map[uint32]uint32)
	for study := uint32(1); study <= 2; study++ {
		manifests[study] = f.commitCommand(f.follower, f.newGrant(0, study, 2*f.expiryMs, position, protocol.Validity{})).GetGranted().GetIndex()
	}
	f.openRounds()
	f.RunFor(holdTimeout) // The follower applies the grants.
	f.holdMandates(1, manifests[1])
	isAnswered := false
	f.follower.ProposeCommands([]*v1.Command{revocation}, func([]*v1.Result) { isAnswered = true })
	f.RunFor(holdTimeout / 2)
	require.False(t, isAnswered)
	require.Empty(t, f.holdMandates(2, manifests[2], 1))
}

func TestHoldReportsAHeldGrantUnlessItMayExpireFirst(t *testing.T) {
	for validDuration, expected := range map[time.Duration][]uint32{time.Minute: {0}, holdTimeout: {}} {
		f := newHoldFixture(t)
		f.holdMandates(1, 0)
		// The patient's revocation in study 1 is held, and the grant waits behind it.
		f.startRevocation(0, 1)
		validity := protocol.Validity{KeyPosition: 1, ClusterVersion: statemachine.MaxClusterVersion, ExpiryMs: f.GetTrueTimeMs() + validDuration.Milliseconds()}
		position := f.follower.GetLedger().CheckCommand(f.newGrant(0, 2, 3*f.expiryMs, 0, validity)).GetCurrentPosition()
		held := f.startWrite(f.follower, f.newGrant(0, 2, 3*f.expiryMs, position, validity))
		f.RunFor(holdTimeout / 2)
		require.False(t, held.isAnswered())
		require.Equal(t, expected, f.holdMandates(2, 0, 1), validDuration)
	}
}
