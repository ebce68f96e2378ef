package graph

import (
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// drawNumber is mostly small, and otherwise near a limit.
func drawNumber(random *rand.Rand) int {
	if random.IntN(12) == 0 {
		return []int{-1, 100, 1000, 4096, 1 << 16, MaxSize - 1, MaxSize, MaxSize + 1, math.MaxInt32}[random.IntN(9)]
	}
	return random.IntN(7)
}

func drawFloat(random *rand.Rand) float32 {
	return []float32{0, 0.5, 0.5, 1, -1, 1e-30, math.MaxFloat32, float32(math.NaN()), float32(math.Inf(-1))}[random.IntN(9)]
}

// drawField sets a field of a Layer. listSize makes a list fit the previous layer.
func drawField(random *rand.Rand, field reflect.Value, listSize int) {
	switch field.Kind() {
	case reflect.Int:
		field.SetInt(int64(drawNumber(random)))
	case reflect.Float32:
		field.SetFloat(float64(drawFloat(random)))
	case reflect.Bool:
		field.SetBool(random.IntN(2) == 0)
	case reflect.String:
		field.SetString(tensorSuffixes[random.IntN(tensorsPerLayer)])
	case reflect.Pointer:
		field.Set(reflect.ValueOf(new(drawFloat(random))))
	default:
		size := []int{1, 2, 2, listSize, listSize}[random.IntN(5)]
		field.Set(reflect.MakeSlice(field.Type(), size, size))
		for i := range size {
			drawField(random, field.Index(i), 0)
		}
	}
}

// drawGraph appends layers with arbitrary values, and keeps those that compile. It knows no rule that a layer must meet.
func drawGraph(random *rand.Rand) (g *Graph, program *Program) {
	g = &Graph{Version: 1, InputSize: 1 + random.IntN(12), Layers: []Layer{{Type: "flatten"}}, Loss: []Loss{CrossEntropy, SquaredError, Survival}[random.IntN(3)]}
	program, _ = Compile(g)
	for range random.IntN(150) {
		layer := Layer{Type: ListLayerTypes()[random.IntN(len(layerTypes))]}
		keys := strings.Fields(layerTypes[layer.Type].keys)
		if len(keys) == 0 && random.IntN(4) > 0 {
			continue
		}
		for _, key := range keys {
			if random.IntN(3) > 0 && (key != "frozen" && key != "module" || random.IntN(4) == 0) {
				drawField(random, reflect.ValueOf(&layer).Elem().Field(slices.Index(layerKeys, key)), min(program.OutputSize, 3))
			}
		}
		if random.IntN(2) == 0 {
			layer.Inputs = []string{strconv.Itoa(len(g.Layers) - 1), strconv.Itoa(random.IntN(len(g.Layers)))}
		}
		extended := *g
		if extended.Layers = append(slices.Clip(g.Layers), layer); layer.Type == "parameter" {
			extended.Layers = append(extended.Layers, Layer{Type: "multiply", Inputs: []string{strconv.Itoa(len(g.Layers) - 1), strconv.Itoa(len(g.Layers))}})
		}
		if compiled, err := Compile(&extended); err == nil {
			g, program = &extended, compiled
		}
	}
	return g, program
}

// measureAllocation returns the bytes that run allocates without a buffer from an earlier call.
func measureAllocation(run func()) uint64 {
	for idleRunners.Get() != nil {
		continue
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// checkProgram runs a program that is within small limits, on rows with extreme values.
func checkProgram(t *testing.T, program *Program, random *rand.Rand) (isRun bool) {
	batchSize, rowCount := 1+random.IntN(6), 1+random.IntN(6)
	cost := program.EstimateCost(batchSize)
	if cost.MemoryBytes > 24<<20 || cost.OperationCount > 3e6 {
		return false
	}
	examples, parameters := drawExamples(random, program, rowCount), program.InitializeParameters(0)
	for range random.IntN(3) {
		examples.Inputs[random.IntN(len(examples.Inputs))] = drawFloat(random)
	}
	allocated := measureAllocation(func() {
		_, err := program.TrainParameters(t.Context(), parameters, examples, SGD{0.1, batchSize, 1, false}, random)
		require.Equal(t, program.Loss == "", err != nil, err)
	})
	require.LessOrEqual(t, allocated+uint64(4*len(parameters)), cost.MemoryBytes)
	allocated = measureAllocation(func() {
		outputs, err := program.ComputeOutputs(t.Context(), parameters, examples.Inputs)
		require.NoError(t, err)
		require.Len(t, outputs, rowCount*program.OutputSize)
	})
	require.LessOrEqual(t, allocated+uint64(4*len(parameters)), cost.MemoryBytes+uint64(4*rowCount*program.OutputSize))
	return true
}

// This test measures the allocations of the whole process, so it is not parallel.
func TestNoGeneratedGraphPanicsOrExceedsItsCost(t *testing.T) {
	const graphCount = 1000
	isCovered, runCount := map[string]bool{}, 0
	for seed := range uint64(graphCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		g, program := drawGraph(random)
		encoded, err := g.Encode()
		require.NoError(t, err)
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Log(encoded)
			if checkProgram(t, program, random) {
				runCount++
				for _, layer := range g.Layers {
					isCovered[layer.Type] = true
				}
			}
		})
	}
	require.Equal(t, ListLayerTypes(), slices.Sorted(maps.Keys(isCovered)))
	require.Greater(t, runCount, graphCount/2)
}

func FuzzParseGraph(f *testing.F) {
	for seed := range uint64(20) {
		g, _ := drawGraph(rand.New(rand.NewPCG(seed, 1)))
		encoded, err := g.Encode()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded string) {
		if g, err := ParseGraph(encoded); err == nil {
			if program, err := Compile(g); err == nil {
				checkProgram(t, program, rand.New(rand.NewPCG(1, 2)))
			}
		}
	})
}
