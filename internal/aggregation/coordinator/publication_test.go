package coordinator

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const stormParameterCount, stormMandateCount = maxWholeModelBytes / 4, 100

// stormEnvironment is a ledger and one aggregator on a virtual clock. Every update is one step in each parameter.
type stormEnvironment struct {
	Environment
	t      *testing.T
	parent []byte
	// stagingTime is for the bytes of a whole model.
	collectTime, stagingTime    time.Duration
	now, holdStart, holdTimeout time.Duration
	renewsHold                  bool
	// revocationTimes is indexed by mandate.
	revocationTimes []time.Duration
	stagedSum       tensor.Sum
	derivation      *fedfencev1.ModelDerivation
	published       *fedfencev1.Publish
}

func (e *stormEnvironment) listRevoked() *roaring.Bitmap {
	revoked := roaring.New()
	for mandate, arrivalTime := range e.revocationTimes {
		applyTime := arrivalTime
		if arrivalTime > e.holdStart && e.holdTimeout > 0 {
			renewalTime := e.holdStart
			if e.renewsHold {
				renewalTime += (arrivalTime - e.holdStart).Truncate(HoldRenewalInterval)
			}
			applyTime = max(arrivalTime, renewalTime+e.holdTimeout)
		}
		if applyTime <= e.now {
			revoked.AddInt(mandate)
		}
	}
	return revoked
}

func (e *stormEnvironment) parseBitmap(data []byte) *roaring.Bitmap {
	bitmap, err := consent.ParseBitmap(data)
	require.NoError(e.t, err)
	return bitmap
}

func (e *stormEnvironment) ReadClock() time.Time { return time.Unix(0, int64(e.now)) }

func (e *stormEnvironment) FetchParentModel(context.Context, *fedfencev1.Round) ([]byte, error) {
	return e.parent, nil
}

func (e *stormEnvironment) CollectShares(_ context.Context, calls []CollectCall) []*fedfencev1.CollectResponse {
	e.now += e.collectTime
	accepted, request := roaring.Flip(roaring.New(), 0, stormMandateCount), calls[0].Request
	contributors := roaring.AndNot(accepted, e.parseBitmap(request.GetOmitted()))
	change := int64(contributors.GetCardinality() - e.parseBitmap(request.GetBaseContributors()).GetCardinality())
	return []*fedfencev1.CollectResponse{{
		Accepted: consent.MarshalBitmap(accepted), Contributors: consent.MarshalBitmap(contributors), TotalWeight: contributors.GetCardinality(),
		PackedSum: slices.Repeat(tensor.Sum{change}, stormParameterCount).PackValues(), IsDifference: change <= 0,
	}}
}

func (e *stormEnvironment) StageModel(_ context.Context, request *fedfencev1.StageModelRequest) ([]*fedfencev1.ModelHolder, error) {
	if request.GetDerivation() == nil {
		e.now += e.stagingTime
		return nil, nil
	}
	e.derivation = request.GetDerivation()
	summand := request.GetDerivation().GetLastTerm()
	e.now += e.stagingTime * time.Duration(len(summand)) / time.Duration(len(e.parent))
	return nil, e.stagedSum.AddPacked(summand, 1)
}

func (e *stormEnvironment) RequestHold(_ context.Context, request *fedfencev1.HoldRequest) (*fedfencev1.HoldResponse, error) {
	require.LessOrEqual(e.t, request.GetTimeoutMs(), uint32(1000))
	e.holdStart, e.holdTimeout = e.now, time.Duration(request.GetTimeoutMs())*time.Millisecond
	return &fedfencev1.HoldResponse{Uncovered: consent.MarshalBitmap(e.listRevoked())}, nil
}

func (e *stormEnvironment) RenewHold(context.Context, *fedfencev1.HoldRequest) (stop func()) {
	e.renewsHold = true
	return func() {}
}

func (e *stormEnvironment) CommitCommand(_ context.Context, command *fedfencev1.Command) (*fedfencev1.CommitResponse, error) {
	uncovered := roaring.And(e.parseBitmap(command.GetPublish().GetManifest()), e.listRevoked())
	if e.holdTimeout, e.renewsHold = 0, false; uncovered.IsEmpty() {
		e.published = command.GetPublish()
		return &fedfencev1.CommitResponse{}, nil
	}
	return &fedfencev1.CommitResponse{Rejection: &fedfencev1.Rejection{
		Reason: fedfencev1.RejectionReason_REJECTION_REASON_MANDATE_NOT_COVERING, Uncovered: consent.MarshalBitmap(uncovered),
	}}, nil
}

func (e *stormEnvironment) DrawNoiseSeed(*fedfencev1.Study) (privacy.Seed, error) {
	return privacy.Seed{2}, nil
}

func (e *stormEnvironment) newDriver() *Driver {
	v := view.New()
	v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{ClockConfirmed: true, Aggregators: []*fedfencev1.AggregatorPresence{{Name: "only"}}}, e.ReadClock(), e.ReadClock())
	return New(Config{Name: "only", View: v, Environment: e, Logger: slog.New(slog.DiscardHandler)}).NewDriver(1)
}

func TestModelAndDerivationDivideByTheContributorEstimate(t *testing.T) {
	parent, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{stormParameterCount}}}, make([]float32, stormParameterCount), nil)
	require.NoError(t, err)
	e := &stormEnvironment{t: t, parent: parent, stagedSum: make(tensor.Sum, stormParameterCount)}
	limits := &fedfencev1.Privacy{Budget: 35e9, Charge: 1e9}
	require.NoError(t, e.newDriver().finishRound(t.Context(), &fedfencev1.Study{
		Id: 1, ParameterCount: stormParameterCount, Config: &fedfencev1.RoundConfig{DurationMs: 1, CohortSize: 1000, ClipNorm: tensor.MaxQuantized},
		LastRound: &fedfencev1.Round{Number: 1, EstimatesCount: true, Terms: &fedfencev1.Terms{Document: []byte("terms"), Privacy: limits}},
	}))
	estimate := e.published.GetContributorEstimate().GetValue()
	require.EqualValues(t, stormMandateCount, e.published.GetTotalWeight())
	require.NotEqualValues(t, stormMandateCount, estimate)
	require.EqualValues(t, estimate, e.derivation.GetTotalWeight())
	var values []float32
	for _, noise := range privacy.SampleNoise(privacy.Seed{2}, limits.GetCharge(), stormParameterCount) {
		values = append(values, float32(float64(stormMandateCount+noise)/float64(estimate)))
	}
	expected, err := binary.Append(slices.Clip(parent[:len(parent)-4*len(values)]), binary.LittleEndian, values)
	require.NoError(t, err)
	require.Equal(t, sha256.Sum256(expected), [32]byte(e.published.GetModelHash()))
}

func TestLargeModelIsPublishedAtOneRevocationPerSecond(t *testing.T) {
	parent, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{stormParameterCount}}}, make([]float32, stormParameterCount), nil)
	require.NoError(t, err)
	for name, test := range map[string]struct{ collectTime, revocationInterval time.Duration }{
		"retry within a hold":       {100 * time.Millisecond, time.Second},
		"retry beyond a hold":       {850 * time.Millisecond, time.Second},
		"collection beyond a hold":  {1100 * time.Millisecond, time.Second},
		"more frequent revocations": {850 * time.Millisecond, 600 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			e := &stormEnvironment{t: t, parent: parent, collectTime: test.collectTime, stagingTime: 10 * time.Second, stagedSum: make(tensor.Sum, stormParameterCount)}
			for mandate := range stormMandateCount {
				e.revocationTimes = append(e.revocationTimes, time.Duration(mandate+1)*test.revocationInterval)
			}
			driver := e.newDriver()
			require.NoError(t, driver.finishRound(t.Context(), &fedfencev1.Study{
				Id: 1, ParameterCount: stormParameterCount, LastRound: &fedfencev1.Round{Number: 1, Terms: &fedfencev1.Terms{Document: []byte("terms")}},
				Config: &fedfencev1.RoundConfig{DurationMs: 180_000, CohortSize: stormMandateCount, MinContributorCount: 20, ClipNorm: 1},
			}))
			t.Log("published after", e.now, "and", e.published.GetCounts().GetPublishAttempts(), "attempts")
			require.Greater(t, e.published.GetCounts().GetPublishAttempts(), uint32(1))
			require.Equal(t, tensor.Sum{int64(e.parseBitmap(e.published.GetManifest()).GetCardinality())}, slices.Compact(e.stagedSum))
		})
	}
}
