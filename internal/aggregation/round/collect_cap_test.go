package round

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestOmittedUpdateAboveTheWeightCapLeavesNoResidue(t *testing.T) {
	f := newScaledFixture(t, nil)
	for mandate, weight := range []uint32{2, 50, 100} {
		require.Nil(t, f.sendScaledUpload(uint32(mandate), weight, []int16{1, 10, 100}[mandate], 4))
	}
	response, err := f.CollectShare(&fedfencev1.CollectRequest{
		StudyId: 1, Round: 2, WeightCap: 4, AcceptsPackedSum: true, Omitted: consent.MarshalBitmap(roaring.BitmapOf(2)),
	})
	require.NoError(t, err)
	sum := make(tensor.Sum, f.parameterCount)
	require.NoError(t, sum.AddPacked(response.GetPackedSum(), 1))
	require.EqualValues(t, 2+4, response.GetTotalWeight())
	require.EqualValues(t, 2*1+4*10, sum[0])
}
