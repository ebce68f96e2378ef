package round

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/roundcount"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Of the 50,000 mandates per aggregator, a round selects 10,000 and finds 10,000 surplus. 7,000 upload, and 60 of those have revoked.
const (
	stormMandateCount, stormSelectedCount, stormAcceptedCount, stormExcludedCount = 50_000, 10_000, 7_000, 60
	stormParameterCount, stormDurationMs                                          = 16, 180_000
	// stormByteTime is that of 1 Gbit/s.
	stormByteTime = 8 * time.Nanosecond
)

// stormCluster is the coordinator.Environment of a closed round like those of the largest study in workloads/commons.json at scale 10.
// Its aggregators share one view. Its clock advances only by the coordinator's bytes, and one more contributor revokes before each Publish without a hold.
type stormCluster struct {
	coordinator.Environment
	tb          testing.TB
	clock       *fixture
	view        *view.View
	aggregators map[string]*Aggregator
	presence    []*fedfencev1.AggregatorPresence
	parent      []byte
	// contributors are the accepted mandates that the ledger has as active.
	contributors, revoked *roaring.Bitmap
	// expiring are the mandates that expire during a hold.
	expiring roaring.Bitmap
	isHeld   bool
	// beforePass, unless nil, runs before each pass with its index.
	beforePass func(passIndex int)
	// runRemotely calls the work of other nodes.
	runRemotely func(func())

	passCount, collectedBytes, ledgerBytes int
	published                              *fedfencev1.Publish
}

func getStormAggregatorName(index int) string { return fmt.Sprintf("aggregator-%02d", index) }

func newStormCluster(tb testing.TB, aggregatorCount int) *stormCluster {
	c := &stormCluster{
		tb: tb, clock: &fixture{now: time.UnixMilli(openTimeMs), parameterCount: stormParameterCount}, view: view.New(), aggregators: make(map[string]*Aggregator),
		contributors: roaring.New(), revoked: roaring.New(), runRemotely: func(work func()) { work() },
	}
	var err error
	c.parent, err = tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{stormParameterCount}}}, make([]float32, stormParameterCount), nil)
	require.NoError(tb, err)
	store, err := retention.NewStore(1<<30, tb.TempDir())
	require.NoError(tb, err)
	for index := range aggregatorCount {
		name, processID := getStormAggregatorName(index), uint64(index+1)
		c.aggregators[name] = New(Config{Name: name, ProcessID: processID, View: c.view, Retention: store, Environment: c.clock})
		c.presence = append(c.presence, &fedfencev1.AggregatorPresence{Name: name, ProcessId: processID})
	}
	c.loadStudy(aggregatorCount)
	mandates, ended := rand.New(rand.NewPCG(1, 2)).Perm(aggregatorCount*stormMandateCount), new(fedfencev1.FollowResponse)
	for index := range aggregatorCount {
		own := mandates[index*stormMandateCount:]
		c.fillShare(index, own)
		for _, mandate := range own[:stormExcludedCount] {
			c.contributors.Remove(uint32(mandate))
			ended.Ended = append(ended.Ended, &fedfencev1.MandateRef{StudyId: 1, Index: uint32(mandate)})
		}
	}
	ended.Position = new(uint64(101))
	for _, a := range c.aggregators {
		require.NoError(tb, a.ApplyChanges(ended))
	}
	for range stormDurationMs * time.Millisecond / view.HeartbeatInterval {
		c.advanceClock(view.HeartbeatInterval)
	}
	return c
}

func (c *stormCluster) loadStudy(aggregatorCount int) {
	study := c.clock.newStudy(1)
	study.Coordinator, study.Config.CohortSize, study.Config.DurationMs = getStormAggregatorName(0), uint32(aggregatorCount*stormSelectedCount), stormDurationMs
	study.LastRound.OpenTimeMs, study.LastRound.CloseTimeMs, study.LastRound.Plan = openTimeMs, openTimeMs+stormDurationMs, new(fedfencev1.RoundPlan)
	for index := range aggregatorCount {
		message := &fedfencev1.FollowResponse{Scopes: []*fedfencev1.Scope{consent.ConvertScopeToProto(scope)}}
		for mandate := index * stormMandateCount; mandate < (index+1)*stormMandateCount; mandate++ {
			message.Granted = append(message.Granted, &fedfencev1.ViewMandate{
				StudyId: 1, Index: uint32(mandate), GrantPosition: 1, ExpiryMs: 1 << 50, DeviceFingerprints: new(protocol.ID{1})[:],
			})
		}
		require.NoError(c.tb, c.view.ApplyMessage(message))
	}
	require.NoError(c.tb, c.view.ApplyMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}, Position: new(uint64(100))}))
	c.advanceClock(0)
}

// fillShare gives the next aggregator the copies, and the next two the tally.
func (c *stormCluster) fillShare(index int, mandates []int) {
	name := getStormAggregatorName(index)
	a := c.aggregators[name]
	_, r := a.getOpenRound(1)
	batch, payload := &fedfencev1.MirrorBatch{ProcessId: a.config.ProcessID}, make([]byte, r.format.GetPayloadSize())
	for i := range stormSelectedCount {
		mandate := uint32(mandates[i])
		r.selected.Add(mandate)
		r.tally.AddMandate(roundcount.Selected, mandate)
		a.getOrAddSchedule(1).arrivals.addMandate(1, surplusArrival, uint32(mandates[stormSelectedCount+i]))
		if i < stormAcceptedCount {
			header := &fedfencev1.UpdateHeader{StudyId: 1, Round: 1, MandateIndex: mandate, Weight: 1, PayloadSize: uint32(len(payload))}
			_, refusal := r.addUpload(header, retention.WrapBytes(payload), openTimeMs)
			require.Nil(c.tb, refusal)
			r.tally.AddMandate(roundcount.Accepted, mandate)
			c.contributors.Add(mandate)
			batch.Copies = append(batch.Copies, header)
		}
	}
	batch.Tallies = []*fedfencev1.TallyChanges{{StudyId: 1, Round: 1, Entries: r.tally.GetEntries(0)}}
	for offset := 1; offset <= 2; offset++ {
		peer := c.aggregators[getStormAggregatorName((index+offset)%len(c.aggregators))]
		_, err := peer.replicator.ReceiveBatch(name, batch, bytes.NewReader(make([]byte, len(batch.Copies)*len(payload))))
		require.NoError(c.tb, err)
		batch.Copies = nil
	}
}

func (c *stormCluster) advanceClock(duration time.Duration) {
	c.clock.now = c.clock.now.Add(duration)
	c.view.ConfirmFreshness(&fedfencev1.HeartbeatResponse{
		Position: c.view.GetPosition(), TimeMs: c.clock.now.UnixMilli(), ClockConfirmed: true, LeaderTenureMs: 1_000_000, ClusterVersion: 4, Aggregators: c.presence,
	}, c.clock.now, c.clock.now)
}

// delayFirstPass adds 200 ms to the next publication.
func (c *stormCluster) delayFirstPass() {
	c.beforePass = func(int) {
		c.beforePass = nil
		c.advanceClock(200 * time.Millisecond)
	}
}

func (c *stormCluster) ReadClock() time.Time { return c.clock.now }

func (c *stormCluster) FetchParentModel(context.Context, *fedfencev1.Round) ([]byte, error) {
	return c.parent, nil
}

// transferMessage returns the encoding of message, and adds its size to byteCount.
func (c *stormCluster) transferMessage(message proto.Message, byteCount *int) []byte {
	data, err := proto.Marshal(message)
	require.NoError(c.tb, err)
	*byteCount += len(data)
	c.advanceClock(time.Duration(len(data)) * stormByteTime)
	return data
}

func (c *stormCluster) CollectShares(_ context.Context, calls []coordinator.CollectCall) []*fedfencev1.CollectResponse {
	encodings, responses := make([][]byte, len(calls)), make([]*fedfencev1.CollectResponse, len(calls))
	c.runRemotely(func() {
		if c.beforePass != nil {
			c.beforePass(c.passCount)
		}
		for i, call := range calls {
			if a := c.aggregators[call.Peer.Name]; a != nil {
				c.transferMessage(call.Request, &c.collectedBytes)
				response, err := a.CollectShare(call.Request)
				require.NoError(c.tb, err)
				encodings[i], responses[i] = c.transferMessage(response, &c.collectedBytes), new(fedfencev1.CollectResponse)
			}
		}
	})
	for i, response := range responses {
		if response != nil {
			require.NoError(c.tb, proto.Unmarshal(encodings[i], response))
		}
	}
	c.passCount++
	return responses
}

func (c *stormCluster) RequestHold(_ context.Context, request *fedfencev1.HoldRequest) (*fedfencev1.HoldResponse, error) {
	c.transferMessage(request, &c.ledgerBytes)
	c.revokeContributor()
	c.isHeld = true
	return &fedfencev1.HoldResponse{Uncovered: consent.MarshalBitmap(roaring.Or(c.revoked, &c.expiring))}, nil
}

func (c *stormCluster) revokeContributor() {
	c.revoked.Add(c.contributors.Minimum())
	c.contributors.Remove(c.contributors.Minimum())
}

func (c *stormCluster) StageModel(_ context.Context, request *fedfencev1.StageModelRequest) ([]*fedfencev1.ModelHolder, error) {
	for range 3 {
		c.transferMessage(request, &c.ledgerBytes)
	}
	return nil, nil
}

func (c *stormCluster) CommitCommand(_ context.Context, command *fedfencev1.Command) (*fedfencev1.CommitResponse, error) {
	if c.transferMessage(command, &c.ledgerBytes); c.isHeld {
		c.published = command.GetPublish()
		return new(fedfencev1.CommitResponse), nil
	}
	c.revokeContributor()
	return &fedfencev1.CommitResponse{Rejection: &fedfencev1.Rejection{
		Reason: fedfencev1.RejectionReason_REJECTION_REASON_MANDATE_NOT_COVERING, Uncovered: consent.MarshalBitmap(c.revoked),
	}}, nil
}

// publishRound returns the manifest.
func (c *stormCluster) publishRound() *roaring.Bitmap {
	c.passCount, c.collectedBytes, c.ledgerBytes, c.isHeld, c.published = 0, 0, 0, false, nil
	config := coordinator.Config{Name: getStormAggregatorName(0), View: c.view, Environment: c, Logger: slog.New(slog.NewTextHandler(c.tb.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))}
	coordinator.New(config).NewDriver(1).RunStep(c.tb.Context())
	require.NotNil(c.tb, c.published)
	manifest, err := consent.ParseBitmap(c.published.GetManifest())
	require.NoError(c.tb, err)
	return manifest
}

// BenchmarkPublicationOfTenCommons times only the coordinator, with 60 aggregators and 416,000 contributors.
func BenchmarkPublicationOfTenCommons(b *testing.B) {
	const aggregatorCount = 60
	c := newStormCluster(b, aggregatorCount)
	var remoteTime time.Duration
	c.runRemotely = func(work func()) {
		b.StopTimer()
		startTime := timeutil.ReadCPUTime()
		work()
		remoteTime += timeutil.ReadCPUTime() - startTime
		b.StartTimer()
	}
	startTime := timeutil.ReadCPUTime()
	for b.Loop() {
		require.True(b, c.publishRound().Equals(c.contributors))
	}
	b.ReportMetric(float64((timeutil.ReadCPUTime()-startTime-remoteTime).Milliseconds())/float64(b.N), "coordinator-CPU-ms/op")
	b.ReportMetric(float64(remoteTime.Milliseconds())/float64(b.N*aggregatorCount), "aggregator-CPU-ms/op")
	b.ReportMetric(float64(c.collectedBytes)/1e6, "collected-MB/op")
	b.ReportMetric(float64(c.ledgerBytes)/1e6, "ledger-MB/op")
	b.ReportMetric(float64(c.passCount), "passes/op")
}
