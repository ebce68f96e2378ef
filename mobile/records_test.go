package mobile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/cells"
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

func TestFloatKeepsItsDecimalValue(t *testing.T) {
	records, err := readEligibleRecords(sourceFunc(func(records *Records) error {
		records.AddFloat(5.2)
		records.AddFloat(5.7)
		return nil
	}), 1, []string{"hba1c"}, []protocol.Criterion{{Column: "hba1c", Operator: "<", Value: "5.7"}})
	require.NoError(t, err)
	require.Equal(t, []string{"5.2"}, records.cells)
}

func TestTrainerGetsNoMissingCodeAndNoImplausibleNumber(t *testing.T) {
	c := &computations{source: sourceFunc(func(records *Records) error {
		records.cells = []string{"a", "70", "b", "88", "c", "7000"}
		return nil
	})}
	task, err := c.callTrainer(t.Context(), &train.Task{
		Columns:      map[string][]string{"vitals": {"note", "pulse"}},
		Declarations: []cells.Column{{Name: "pulse", Type: cells.TypeNumber, Max: 300, MissingCodes: []string{"88"}}},
	}, func(Trainer, *Task) error { return nil })
	require.NoError(t, err)
	require.Equal(t, []string{"a", "70", "b", "", "c", ""}, task.GetRecords().cells)
}
