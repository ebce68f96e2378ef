package round

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	mandateCount = 12
	maxWeight    = 100
	openTimeMs   = 1_000_000
	durationMs   = 10_000
	// expiringMandate expires halfway through the round.
	expiringMandate = mandateCount - 1
)

var (
	cluster   = protocol.ClusterID{7}
	model     = []byte("model")
	modelHash = sha256.Sum256(model)
	scope     = protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Currency: "USD"}
)

// fixture is an aggregator in round 1 of study 1, and its Environment.
type fixture struct {
	*Aggregator
	t              require.TestingT
	now            time.Time
	quotaDelay     time.Duration
	failingStudyID uint32
	position       uint64
	cohortSize     uint32
	parameterCount int
	model          []byte
	keys           []*protocol.PrivateKey
}

func (f *fixture) ReadClock() time.Time { return f.now }

func (f *fixture) RequestQuorumRead() {
	f.config.View.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Position: f.config.View.GetPosition(), TimeMs: f.now.UnixMilli(), ClockConfirmed: true, LeaderTenureMs: 5000}, f.now, f.now)
}

func (*fixture) WaitForSignal(signal <-chan struct{}, timeout time.Duration) bool {
	return signal != nil && timeutil.WaitForSignal(signal, timeout)
}

func (*fixture) SendBatch(view.Peer, mirror.Batch, *node.LinkCall, time.Duration) (*fedfencev1.MirrorReply, error) {
	return nil, errors.ErrUnsupported
}

func (*fixture) VerifySignature(m protocol.SignedMessage) bool {
	return m.Key.Verify(m.Message, m.Signature)
}

func (f *fixture) FetchParentModel(context.Context, *fedfencev1.Round) ([]byte, error) {
	return f.model, nil
}

func (*fixture) StartTask(task func(context.Context)) { task(context.Background()) }

func (f *fixture) RequestQuota(_ context.Context, request *fedfencev1.RequestQuotaRequest) (*fedfencev1.RequestQuotaResponse, error) {
	if request.GetStudyId() == f.failingStudyID {
		return nil, context.DeadlineExceeded
	}
	if f.quotaDelay > 0 {
		f.now = f.now.Add(f.quotaDelay)
	}
	return &fedfencev1.RequestQuotaResponse{SelectedLimit: f.cohortSize, CohortFull: true}, nil
}

func newFixture(t require.TestingT, spillDirectory string, parameterCount int) *fixture {
	store, err := retention.NewStore(0, spillDirectory)
	require.NoError(t, err)
	f := &fixture{t: t, now: time.UnixMilli(openTimeMs), position: 100, cohortSize: mandateCount, parameterCount: parameterCount, model: model}
	f.Aggregator = New(Config{Cluster: cluster, View: view.New(), Retention: store, Environment: f})
	message := &fedfencev1.FollowResponse{
		Scopes:  []*fedfencev1.Scope{consent.ConvertScopeToProto(scope)},
		Studies: []*fedfencev1.Study{f.newStudy(1)},
	}
	for index := range uint32(mandateCount) {
		key, err := protocol.NewPrivateKey([]protocol.Algorithm{protocol.Ed25519, protocol.P256}[index%2], [32]byte{1, byte(index)})
		require.NoError(t, err)
		f.keys = append(f.keys, key)
		fingerprint := key.PublicKey().Fingerprint()
		message.Granted = append(message.Granted, &fedfencev1.ViewMandate{
			StudyId: 1, Index: index, GrantPosition: 1, ExpiryMs: 1 << 50, DeviceFingerprints: fingerprint[:],
		})
	}
	message.Granted[expiringMandate].ExpiryMs = openTimeMs + durationMs/2
	f.applyNextMessage(message)
	f.advanceTime(0)
	return f
}

func newSmallFixture(tb testing.TB) *fixture { return newFixture(tb, tb.TempDir(), 4) }

func (f *fixture) newStudy(round uint64) *fedfencev1.Study {
	return &fedfencev1.Study{
		Id: 1, State: fedfencev1.StudyState_STUDY_STATE_ACTIVE, ParameterCount: uint32(f.parameterCount),
		Config: &fedfencev1.RoundConfig{DurationMs: durationMs, ClipNorm: 1, MaxWeight: maxWeight},
		LastRound: &fedfencev1.Round{
			StudyId: 1, Number: round, State: fedfencev1.RoundState_ROUND_STATE_OPEN, OpenPosition: 50, CloseTimeMs: openTimeMs + durationMs,
			Terms: &fedfencev1.Terms{Version: 1, Scope: consent.ConvertScopeToProto(scope)}, ParentModelHash: modelHash[:],
		},
	}
}

func (f *fixture) applyNextMessage(message *fedfencev1.FollowResponse) {
	f.position++
	message.Position = new(f.position)
	require.NoError(f.t, f.ApplyChanges(message))
}

func (f *fixture) revokeMandate(mandate uint32) {
	f.applyNextMessage(&fedfencev1.FollowResponse{Ended: []*fedfencev1.MandateRef{{StudyId: 1, Index: mandate}}})
}

// advanceTime moves the clock and confirms the view.
func (f *fixture) advanceTime(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.RequestQuorumRead()
}

func newCheckInWithProof(mandate uint32, key *protocol.PrivateKey, proof []byte) *protocol.SessionCheckIn {
	studies := []protocol.StudyCheckIn{{Study: 1, Mandate: mandate, IsDue: true}}
	return &protocol.SessionCheckIn{Key: key.PublicKey(), Proof: proof, StayMs: protocol.AlwaysOn, Studies: studies}
}

func (f *fixture) newCheckIn(mandate uint32, key *protocol.PrivateKey) *protocol.SessionCheckIn {
	request := newCheckInWithProof(mandate, key, nil)
	var err error
	request.Proof, err = key.Sign(request.SignedBytes(cluster))
	require.NoError(f.t, err)
	return request
}

func (f *fixture) sendCheckIn(request *protocol.SessionCheckIn) (*protocol.Assignment, *protocol.Refusal) {
	body, refusal := f.CheckInSession(context.Background(), request)
	if refusal != nil {
		return nil, refusal
	}
	reply, err := protocol.ParseSessionReply(slices.Concat(body.Parts...))
	require.NoError(f.t, err)
	if outcome := reply.Outcomes[0]; outcome.Assignment == nil {
		return nil, outcome.NewRefusal()
	}
	return reply.Outcomes[0].Assignment, nil
}

// newUpload checks in and returns an unsigned upload whose values repeat the given ones.
func (f *fixture) newUpload(mandate, weight uint32, values ...int16) *protocol.Upload {
	assignment, refusal := f.sendCheckIn(f.newCheckIn(mandate, f.keys[mandate]))
	require.Nil(f.t, refusal)
	upload := &protocol.Upload{
		Study: 1, Round: assignment.Round, ParentModelHash: assignment.ParentModelHash, TermsVersion: assignment.TermsVersion,
		Mandate: mandate, Weight: weight, Key: f.keys[mandate].PublicKey(), Ticket: assignment.Ticket,
	}
	for i := range f.parameterCount {
		upload.Payload = binary.LittleEndian.AppendUint16(upload.Payload, uint16(values[i%len(values)]))
	}
	return upload
}

func (f *fixture) signUpload(upload *protocol.Upload, key *protocol.PrivateKey) []byte {
	signature, err := key.Sign(upload.SignedBytes(cluster))
	require.NoError(f.t, err)
	upload.Signature = [protocol.SignatureSize]byte(signature)
	return upload.Append(nil)
}

func (f *fixture) sendUpload(upload *protocol.Upload) *protocol.Refusal {
	return f.HandleUpload(f.signUpload(upload, f.keys[upload.Mandate]))
}

func requireRefusal(t require.TestingT, expected protocol.RefusalCode, refusal *protocol.Refusal) {
	require.NotNil(t, refusal)
	require.Equal(t, expected, refusal.Code, refusal.Message)
}
