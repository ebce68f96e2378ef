package study

import (
	"fmt"
	"math"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/query"
)

// convertShare returns nil for a round that did not measure its clipped share.
func convertShare(share *fedfencev1.ClippedShare) *query.Estimate {
	if share == nil {
		return nil
	}
	return &query.Estimate{Value: share.GetValue(), Margin: share.GetMargin()}
}

func formatShare(share *query.Estimate) string {
	switch {
	case share == nil:
		return "-"
	case share.Margin == 0:
		return fmt.Sprintf("%.0f%%", 100*share.Value)
	}
	return fmt.Sprintf("%.0f%% ± %.0f", 100*share.Value, math.Ceil(100*share.Margin))
}
