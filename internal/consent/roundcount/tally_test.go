package roundcount

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

func TestEachMandateCountsOnce(t *testing.T) {
	encodeBitmap := func(indexes ...uint32) []byte { return consent.MarshalBitmap(roaring.BitmapOf(indexes...)) }
	tally := NewTally()
	require.NoError(t, tally.AddShare(&fedfencev1.GetProgressResponse{
		Selected: encodeBitmap(1, 2, 3, 4, 5), Accepted: encodeBitmap(1), Excluded: encodeBitmap(1),
		Refused: []*fedfencev1.RefusedUploads{{Code: "overloaded", Mandates: encodeBitmap(2, 3, 4)}},
	}))
	require.NoError(t, tally.AddShare(&fedfencev1.GetProgressResponse{
		Accepted: encodeBitmap(1, 2, 6), Refused: []*fedfencev1.RefusedUploads{{Code: "wrong_length", Mandates: encodeBitmap(3, 7)}},
	}))
	require.EqualExportedValues(t, &fedfencev1.RoundCounts{
		Selected: 7, Accepted: 3, Excluded: 1,
		Refused: []*fedfencev1.RefusalCount{{Code: "wrong_length", Count: 2}, {Code: "overloaded", Count: 1}},
	}, tally.CountMandates())
}
