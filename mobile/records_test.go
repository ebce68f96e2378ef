package mobile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestCriterionCellWithAUnitIsAnErrorUnlessAnotherCriterionExcludesIt(t *testing.T) {
	criteria := []protocol.Criterion{{Column: "egfr", Operator: ">=", Value: "60"}, {Column: "sex", Operator: "=", Value: "F"}}
	for record, isRefused := range map[[2]string]bool{{">90", "F"}: true, {"88 mL/min", "F"}: true, {">90", "M"}: false, {"refused", "F"}: false} {
		_, err := readEligibleRecords(sourceFunc(func(records *Records) error {
			records.AddText(record[0])
			records.AddText(record[1])
			return nil
		}), 1, []string{"egfr"}, criteria)
		require.Equal(t, isRefused, err != nil, "%q: %v", record, err)
	}
}
