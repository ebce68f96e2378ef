package round

import (
	"cmp"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// P6, for any order of revocations, omissions and changes of the weight cap.
func TestRepliesAlwaysAddUpToTheirContributors(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f, weights, drawMandate := newScaledFixture(t, nil), []uint32{1, 3, 20, 100}, rapid.Uint32Range(0, 3)
		for mandate, weight := range weights {
			require.Nil(r, f.sendScaledUpload(uint32(mandate), weight, int16(1+100*mandate), 4))
		}
		var tasks []func()
		f.config.RunInBackground = func(task func()) { tasks = append(tasks, task) }
		sum, request := make(tensor.Sum, f.parameterCount), &fedfencev1.CollectRequest{StudyId: 1, Round: 2, AcceptsPackedSum: true}
		for range 5 {
			if rapid.Bool().Draw(r, "revokes") {
				f.revokeMandate(drawMandate.Draw(r, "revoked"))
			}
			if len(tasks) > 0 && rapid.Bool().Draw(r, "runs_background_task") {
				tasks[0]()
				tasks = tasks[1:]
			}
			if rapid.Bool().Draw(r, "changes_cap") {
				request.WeightCap, request.BaseContributors = rapid.SampledFrom([]uint32{2, 32, 0}).Draw(r, "cap"), nil
			}
			request.Omitted = consent.MarshalBitmap(roaring.BitmapOf(rapid.SliceOfN(drawMandate, 0, 2).Draw(r, "omitted")...))
			response, err := f.CollectShare(request)
			require.NoError(r, err)
			if request.BaseContributors = response.GetContributors(); !response.GetIsDifference() {
				clear(sum)
			}
			if packed := response.GetPackedSum(); len(packed) > 0 {
				require.NoError(r, sum.AddPacked(packed, 1))
			}
			contributors, err := consent.ParseBitmap(response.GetContributors())
			require.NoError(r, err)
			var expectedSum, expectedWeight uint32
			for mandate := range roaring.Values(contributors) {
				weight := min(weights[mandate], cmp.Or(request.WeightCap, weights[mandate]))
				expectedSum, expectedWeight = expectedSum+weight*(1+100*mandate), expectedWeight+weight
			}
			require.EqualValues(r, expectedSum, sum[0])
			require.EqualValues(r, expectedWeight, response.GetTotalWeight())
		}
	})
}
