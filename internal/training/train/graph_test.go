package train

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/graph"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// generateFile gives the cells of each column the values of its seed.
func generateFile(t *testing.T, names []string, getSeed func(name string) uint64) string {
	lines := append([]string{strings.Join(names, ",")}, make([]string, 6)...)
	for i, name := range names {
		random := rand.New(rand.NewPCG(getSeed(name), uint64(i)))
		for row := 1; row < len(lines); row++ {
			lines[row] = strings.TrimPrefix(fmt.Sprintf("%s,%d", lines[row], 1+random.IntN(9)), ",")
		}
	}
	return writeFile(t, strings.Join(lines, "\n"))
}

func TestNoUnsignedColumnReachesTheUpdateOfAGraph(t *testing.T) {
	t.Parallel()
	names, trainedCount := []string{"y", "a", "b", "c", "d"}, 0
	for seed := range uint64(200) {
		random, ranges, signed := rand.New(rand.NewPCG(seed, 0)), map[string][]float64{"y": {0, 10}}, []string{"y"}
		for _, name := range names[1:] {
			if name == "a" || random.IntN(2) == 0 {
				ranges[name] = []float64{0, 10}
			}
			if random.IntN(4) > 0 {
				signed = append(signed, name)
			}
		}
		layers := []graph.Layer{{Type: "gather", Indexes: []int{0, random.IntN(len(ranges))}}, {Type: "dense", Size: 1}}
		file, err := Definition{Layers: layers, Label: "y", Ranges: ranges, Inputs: []string{"*"}, Fields: map[string][]string{"all": {"*"}}}.BuildInitialModel("")
		if layers[0].Indexes[1] == len(ranges)-1 {
			require.ErrorContains(t, err, "indexes has", "the graph reads beyond its inputs")
			continue
		}
		require.NoError(t, err)
		model, err := tensor.ParseModel(file)
		require.NoError(t, err)
		computeDelta := func(signedSeed, unsignedSeed uint64) ([]float32, error) {
			path := generateFile(t, names, func(name string) uint64 {
				return map[bool]uint64{true: signedSeed, false: unsignedSeed}[slices.Contains(signed, name)]
			})
			device := Device{ReadTable: func(spec *Spec, _ *Task) (*Table, error) { return spec.LoadFile(path) }}
			update, err := device.trainModel(t.Context(), &Task{Parameters: model.Parameters, Metadata: model.Metadata, Columns: map[string][]string{"all": signed}})
			return update.Delta, err
		}
		delta, err := computeDelta(1, 1)
		if slices.ContainsFunc(slices.Collect(maps.Keys(ranges)), func(name string) bool { return !slices.Contains(signed, name) }) {
			require.ErrorContains(t, err, "for which the terms list")
			continue
		}
		withOtherUnsigned, _ := computeDelta(1, 2)
		withOtherSigned, _ := computeDelta(2, 1)
		require.Equal(t, delta, withOtherUnsigned)
		require.NotEqual(t, delta, withOtherSigned)
		trainedCount++
	}
	require.Greater(t, trainedCount, 40)
}

func TestLimitsApplyToTheModelWhateverTheTermsState(t *testing.T) {
	model, spec := buildModel(t, Definition{Preset: PresetBeats, Layers: []graph.Layer{{Type: "dense", Size: 5}}})
	described := spec.DescribeGraph()
	require.NoError(t, Limits{described.MemoryBytes, described.OperationCount}.CheckModel(model.Metadata))
	require.ErrorContains(t, Limits{MemoryBytes: described.MemoryBytes - 1}.CheckModel(model.Metadata), "bytes of memory")
	require.ErrorContains(t, Limits{OperationCount: described.OperationCount - 1}.CheckModel(model.Metadata), "operations per record")
	model.Metadata[graph.MetadataKey] = strings.Replace(spec.Graph, `[{`, `[{"type":"dense","size":200000},{`, 1)
	require.ErrorContains(t, Limits{MemoryBytes: 1 << 40}.CheckModel(model.Metadata), "above the device's limit of 268435456")
}

func TestUpdateKeepsAVarianceThatIsFarBelowItsParent(t *testing.T) {
	layers := []graph.Layer{{Type: "affine", Factor: new(float32(1e-6))}, {Type: "batch_norm", Momentum: 0.9}, {Type: "dense", Size: 5}}
	model, spec := buildModel(t, Definition{Preset: PresetBeats, Layers: layers, EpochCount: 5})
	model.Parameters[spec.mustCompile().Program.Tensors[2].Start] = 1e6
	file, err := spec.EncodeModel(model.Parameters, nil)
	require.NoError(t, err)
	model, err = tensor.ParseModel(file)
	require.NoError(t, err)
	update, err := spec.mustCompile().ComputeUpdate(t.Context(), model.Parameters, readFields(spec, GenerateBeats(1, 0, 1, 32)), rand.New(rand.NewPCG(1, 2)))
	require.NoError(t, err)
	_, _, err = model.EncodeTrainedUpdate(nil, update.Delta, 1, 1, false)
	require.ErrorContains(t, err, "a float32 delta cannot express the change")
	_, _, err = model.EncodeTrainedUpdate(update.Parameters, update.Delta, 1, 1, false)
	require.NoError(t, err)
}
