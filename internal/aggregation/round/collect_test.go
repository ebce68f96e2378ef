package round

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestRepeatedCollectionReturnsOnlyWhatChanged(t *testing.T) {
	f := newScaledFixture(t, nil)
	for mandate, value := range []int16{1, 10, 100, 1000} {
		require.Nil(t, f.sendScaledUpload(uint32(mandate), 1, value, 4))
	}
	var previous *fedfencev1.CollectResponse
	requireReply := func(isDifference bool, expected int64, totalWeight uint64, omitted ...uint32) {
		t.Helper()
		response, err := f.CollectShare(&fedfencev1.CollectRequest{
			StudyId: 1, Round: 2, Omitted: consent.MarshalBitmap(roaring.BitmapOf(omitted...)),
			AcceptsPackedSum: true, BaseContributors: previous.GetContributors(), BaseProcessId: previous.GetProcessId(),
		})
		require.NoError(t, err)
		sum := make(tensor.Sum, f.parameterCount)
		if len(response.GetPackedSum()) > 0 {
			require.NoError(t, sum.AddPacked(response.GetPackedSum(), 1))
		}
		require.Equal(t, []any{isDifference, expected, totalWeight}, []any{response.GetIsDifference(), sum[0], response.GetTotalWeight()})
		previous = response
	}
	requireReply(false, 1111, 4)
	requireReply(true, 0, 4)
	f.revokeMandate(0)
	requireReply(true, -11, 2, 1)
	requireReply(false, 1110, 3)
	previous.ProcessId++
	requireReply(false, 1010, 2, 2)
}

func TestWeightCapAppliesToSumsAndToDifferences(t *testing.T) {
	f := newScaledFixture(t, nil)
	for mandate, weight := range []uint32{2, 50, 100} {
		require.Nil(t, f.sendScaledUpload(uint32(mandate), weight, []int16{1, 10, 100}[mandate], 4))
	}
	var previous *fedfencev1.CollectResponse
	requireReply := func(expected int64, totalWeight uint64) {
		t.Helper()
		response, err := f.CollectShare(&fedfencev1.CollectRequest{
			StudyId: 1, Round: 2, WeightCap: 4, AcceptsPackedSum: true, BaseContributors: previous.GetContributors(),
		})
		require.NoError(t, err)
		sum := make(tensor.Sum, f.parameterCount)
		require.NoError(t, sum.AddPacked(response.GetPackedSum(), 1))
		require.Equal(t, []any{expected, totalWeight}, []any{sum[0], response.GetTotalWeight()})
		previous = response
	}
	requireReply(442, 10)
	f.revokeMandate(2)
	requireReply(-400, 6)
	require.Equal(t, map[uint32]uint32{2: 1, 50: 1}, previous.GetWeightCounts())
}

// A coordinator of 1f132b5 adds the sums of both releases, and ignores indicator_shift.
func TestSumKeepsTheUploadedClippingIndicators(t *testing.T) {
	f := newSmallFixture(t)
	f.openChangedRound(func(study *fedfencev1.Study) {
		study.LastRound.Terms.Privacy, study.ParameterCount = &fedfencev1.Privacy{Budget: 10, Charge: 1}, uint32(f.parameterCount-1)
		study.Config.ReportsClipping, study.Config.TargetClippedShare = true, 0.9
	})
	for mandate, indicator := range []int16{900, -900, 900, 900} {
		require.Nil(t, f.sendScaledUpload(uint32(mandate), 1, indicator, 0))
	}
	f.revokeMandate(3)
	response, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 2, Omitted: consent.MarshalBitmap(roaring.BitmapOf(2))})
	require.NoError(t, err)
	require.Equal(t, make(tensor.Sum, f.parameterCount).AppendEncoding(nil), response.GetSum())
	require.EqualValues(t, -800, response.GetIndicatorShift())
}
