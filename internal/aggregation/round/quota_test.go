package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestBlockThatArrivesAfterItsReturnIsVoid(t *testing.T) {
	f := newSmallFixture(t)
	_, r := f.getOpenRound(1)
	returned := f.ReturnQuota(&fedfencev1.ReturnQuotaRequest{StudyId: 1, Round: 1}).GetUsage()
	for _, returnCount := range []uint32{0, returned.GetReturnCount()} {
		r.addQuota(&fedfencev1.RequestQuotaResponse{SelectedLimit: 5, ReturnCount: &returnCount})
		exhausted, refusal := r.trySelectMandate(0, openTimeMs)
		require.Nil(t, refusal)
		require.Equal(t, returnCount == 0, exhausted != nil)
	}
}
