package train

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

func TestDeviceReadsCellsAsTheTermsDeclareAndNotAsTheModelImplies(t *testing.T) {
	model, spec := buildModel(t, Definition{Architecture: "logistic", Label: "y > 0", Ranges: map[string][]float64{"x": {0, 100}}})
	device := Device{ReadTable: func(spec *Spec, _ *Task) (*Table, error) {
		return spec.LoadRecords([]string{"x", "y"}, [][]string{{"999", "1"}, {"88", "1"}, {"-1", "0"}, {"5", "9"}}, nil)
	}}
	cellsByColumn, err := device.readRecords(t.Context(), &Task{
		Metadata: model.Metadata, Parameters: model.Parameters, Columns: spec.ListFieldColumns(),
		Declarations: []cells.Column{{Name: "x", Type: cells.TypeNumber, Max: 1000, MissingCodes: []string{"88"}}, {Name: "y", Type: cells.TypeNumber, Max: 4}},
	}, []string{"x"})
	require.NoError(t, err)
	require.Equal(t, []string{"999", "", ""}, cellsByColumn["x"])
}
