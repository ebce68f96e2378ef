package round

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestCollectionTransfersEachBitmapOnce(t *testing.T) {
	const aggregatorCount, bytesPerMandate = 4, 2
	c := newStormCluster(t, aggregatorCount)
	c.delayFirstPass()
	require.True(t, c.publishRound().Equals(c.contributors))
	// Each aggregator sends selected, surplus, accepted, copies and contributors.
	require.Less(t, c.collectedBytes, aggregatorCount*bytesPerMandate*(2*stormSelectedCount+3*stormAcceptedCount)*11/10)
	require.EqualValues(t, aggregatorCount*stormSelectedCount, c.published.GetCounts().GetSelected())
	require.EqualValues(t, aggregatorCount*stormAcceptedCount, c.published.GetCounts().GetAccepted())
	require.EqualValues(t, aggregatorCount*stormSelectedCount, c.published.GetArrivals().GetSurplusCount())
}

// The round trip is 0, so only the duration of the first pass predicts the rejection.
func TestFirstAttemptIsHeldIfASlowCollectionExposesItToRevocations(t *testing.T) {
	c := newStormCluster(t, 4)
	c.delayFirstPass()
	require.True(t, c.publishRound().Equals(c.contributors))
	require.EqualValues(t, 1, c.published.GetCounts().GetPublishAttempts())
}

func TestHeldFirstAttemptIncludesAMandateThatExpiresAfterPublish(t *testing.T) {
	c := newStormCluster(t, 4)
	c.delayFirstPass()
	mandate := c.contributors.Maximum()
	c.expiring.Add(mandate)
	require.NoError(t, c.view.ApplyMessage(&fedfencev1.FollowResponse{
		Scopes: []*fedfencev1.Scope{consent.ConvertScopeToProto(scope)}, Granted: []*fedfencev1.ViewMandate{{
			StudyId: 1, Index: mandate, GrantPosition: 1, ExpiryMs: openTimeMs + stormDurationMs + 600, DeviceFingerprints: new(protocol.ID{1})[:],
		}},
	}))
	require.True(t, c.publishRound().Contains(mandate))
	require.EqualValues(t, 1, c.published.GetCounts().GetPublishAttempts())
}

func TestMirrorSuppliesTheUpdatesAndTallyOfAnAggregatorThatFailsAtAnyPass(t *testing.T) {
	const aggregatorCount = 4
	for failedPassIndex := range 2 {
		for _, isRestarted := range []bool{false, true} {
			c, name := newStormCluster(t, aggregatorCount), getStormAggregatorName(1)
			config := c.aggregators[name].config
			config.ProcessID = 100
			c.beforePass = func(passIndex int) {
				if passIndex == failedPassIndex && isRestarted {
					c.aggregators[name] = New(config)
				} else if passIndex == failedPassIndex {
					delete(c.aggregators, name)
				}
			}
			require.True(t, c.publishRound().Equals(c.contributors))
			require.EqualValues(t, aggregatorCount*stormSelectedCount, c.published.GetCounts().GetSelected())
			require.Zero(t, c.published.GetCounts().GetLost())
			require.Empty(t, c.published.GetCounts().GetLostShares())
		}
	}
}

// A coordinator polls each aggregator whose collection is slow, so the reply must not slow it further.
func TestProgressWithoutBitmapsHasOnlyTheSubtractionCount(t *testing.T) {
	a := newStormCluster(t, 4).aggregators[getStormAggregatorName(0)]
	request := &fedfencev1.GetProgressRequest{StudyId: 1, Round: 1}
	t.Log("bytes with bitmaps:", proto.Size(a.GetProgress(request)))
	request.OmitsBitmaps = true
	require.True(t, proto.Equal(&fedfencev1.GetProgressResponse{SubtractionCount: stormExcludedCount}, a.GetProgress(request)))
	request.Round++
	require.Zero(t, proto.Size(a.GetProgress(request)))
}
