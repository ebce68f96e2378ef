package graph

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// fillIdleRunner sets all memory of the idle runner, if there is one, to value.
func fillIdleRunner(value float32) (isFilled bool) {
	idle, isFilled := idleRunners.Get().(*runner)
	if isFilled {
		for i := range idle.buffer {
			idle.buffer[i] = value
		}
		idleRunners.Put(idle)
	}
	return isFilled
}

func convertToBits(values []float32) (bits []uint32) {
	for _, value := range values {
		bits = append(bits, math.Float32bits(value))
	}
	return bits
}

// A runner's memory has the values of the previous patient. This test modifies idleRunners, so it is not parallel.
func TestResultsDoNotDependOnTheMemoryOfAReusedRunner(t *testing.T) {
	const graphCount = 300
	reuseCount := 0
	for seed := range uint64(graphCount) {
		random := rand.New(rand.NewPCG(seed, 2))
		_, program := drawGraph(random)
		batchSize := 1 + random.IntN(20)
		if cost := program.EstimateCost(batchSize); cost.MemoryBytes > 8<<20 || cost.OperationCount > 1e5 {
			continue
		}
		examples, initial := drawExamples(random, program, 1+random.IntN(20)), program.InitializeParameters(0)
		computeResults := func(staleValue float32) []uint32 {
			parameters := slices.Clone(initial)
			// The first call changes the layout of the idle runner's buffer, and the second one reuses its layout.
			for range 2 {
				if fillIdleRunner(staleValue) {
					reuseCount++
				}
				_, err := program.TrainParameters(t.Context(), parameters, examples, SGD{0.1, batchSize, 1, true}, rand.New(rand.NewPCG(seed, 3)))
				require.NoError(t, err)
			}
			fillIdleRunner(staleValue)
			outputs, err := program.ComputeOutputs(t.Context(), initial, examples.Inputs)
			require.NoError(t, err)
			return convertToBits(append(parameters, outputs...))
		}
		expected := computeResults(0)
		require.Equal(t, expected, computeResults(float32(math.NaN())), "seed %d", seed)
		require.Equal(t, expected, computeResults(1e6), "seed %d", seed)
	}
	require.Greater(t, reuseCount, graphCount)
}
