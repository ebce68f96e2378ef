package train

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func buildDateModel(t *testing.T, architecture string) (*Spec, *tensor.Model) {
	spec, err := Definition{
		Architecture: architecture, Label: "y > 0", HoldoutShare: 0.2, Ranges: map[string][]float64{"date": {20240101, 20240201}},
		Categories: map[string][]string{"sex": {"F", "M"}, "grade": {"1", "2", "3"}},
	}.BuildSpec("")
	require.NoError(t, err)
	file, err := spec.BuildModel(7)
	require.NoError(t, err)
	model, err := tensor.ParseModel(file)
	require.NoError(t, err)
	return spec, model
}

func newDateDevice() (device Device, dates []string) {
	var records [][]string
	for day := range 100 {
		dates = append(dates, fmt.Sprint(20240101+day))
		records = append(records, []string{dates[day], "F", "1", "1"})
	}
	return Device{ReadTable: func(spec *Spec, _ *Task) (*Table, error) {
		table, err := spec.LoadRecords([]string{"date", "sex", "grade", "y"}, records, nil)
		return table.SliceRows(0, len(records)), err
	}}, dates
}

func TestStatisticsReadExactCellsAndStandardizationNoHeldOutOnes(t *testing.T) {
	spec, model := buildDateModel(t, "logistic")
	device, dates := newDateDevice()
	task := &Task{Parameters: model.Parameters, Metadata: model.Metadata, Columns: spec.ListFieldColumns()}
	cells, err := device.readRecords(t.Context(), task, []string{"date"})
	require.NoError(t, err)
	require.Equal(t, dates, cells["date"])

	task.Metadata[tensor.PersistentQueryKey] = "true"
	cells, err = device.readRecords(t.Context(), task, []string{"date"})
	require.NoError(t, err)
	require.Len(t, cells["date"], 80)
	require.Subset(t, dates, cells["date"])
}

func TestOnlyAColumnOfNumbersHasARange(t *testing.T) {
	spec, _ := buildDateModel(t, "logistic")
	for column, isNumeric := range map[string]bool{"date": true, "grade": true, "sex": false, "y": false} {
		require.Equal(t, isNumeric, spec.CheckNumericColumn(column) == nil, column)
	}
	require.ErrorContains(t, spec.CheckCategories("y", []string{"0", "1"}), "not one of the categories")
}

func TestTrainedInitialModelIsRecognized(t *testing.T) {
	for _, architecture := range []string{"logistic", "mlp"} {
		spec, model := buildDateModel(t, architecture)
		require.False(t, HasTrainedWeights(model))
		device, _ := newDateDevice()
		update, err := device.trainModel(t.Context(), &Task{Parameters: model.Parameters, Metadata: model.Metadata, Columns: spec.ListFieldColumns()})
		require.NoError(t, err)
		for i, change := range update.Delta {
			model.Parameters[i] += change
		}
		require.True(t, HasTrainedWeights(model))
	}
	require.False(t, HasTrainedWeights(&tensor.Model{Parameters: []float32{1}}))
	require.True(t, HasTrainedWeights(&tensor.Model{Metadata: map[string]string{tensor.PersistentResultKey: "{}"}}))
}
