package train

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestBeatModelStatesTheFormulasOfItsInputs(t *testing.T) {
	spec, err := Definition{Architecture: "mlp", Preset: PresetBeats}.BuildSpec("")
	require.NoError(t, err)
	file, err := spec.BuildModel(0)
	require.NoError(t, err)
	metadata, err := tensor.ReadMetadata(file)
	require.NoError(t, err)
	table := GenerateBeats(1, 0, 1, 3)
	intervals := table.ReadField("rr_intervals")
	intervals["rr_local_mean"][1], intervals["rr_local_mean"][2] = 0.001, 1000
	inputs := spec.NewEvaluator(table).examples.Inputs
	for i := range intervalCount {
		pattern := fmt.Sprintf(`x\[%d\] = max\((-\d), min\((?:(\d) \* )?ln\((\w+)(?: / (\w+))?\), (\d)\)\)`, i)
		operands := regexp.MustCompile(pattern).FindStringSubmatch(metadata[stepsMetadataKey])
		require.NotNil(t, operands, pattern)
		for row := range table.CountRows() {
			getOperand := func(index int) float64 {
				if values, isColumn := intervals[operands[index]]; isColumn {
					return float64(values[row])
				} else if number, err := strconv.ParseFloat(operands[index], 64); err == nil {
					return number
				}
				return 1
			}
			require.InDelta(t, max(getOperand(1), min(getOperand(2)*math.Log(getOperand(3)/getOperand(4)), getOperand(5))), inputs[row*len(spec.Features)+i], 1e-5)
		}
	}
}
