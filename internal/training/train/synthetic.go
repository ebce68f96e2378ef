package train

import "math/rand/v2"

// ComputeSyntheticDelta returns a dense SGD update for a model of any size and
// architecture. It treats parameters as the weights of a linear regression, and
// trains on a few random rows that a fixed weight vector labels. The result
// depends only on its arguments, on every platform.
func ComputeSyntheticDelta(parameters []float32, seed uint64) []float32 {
	const rowCount = 4
	random := rand.NewPCG(seed, 0)
	delta, inputs := make([]float32, len(parameters)), make([]float32, len(parameters))
	// With inputs in (-1, 1), this rate never overshoots the label.
	learningRate := 1 / float32(len(parameters))
	for range rowCount {
		var residual float32
		for i, parameter := range parameters {
			inputs[i] = float32(int32(random.Uint64())) / (1 << 31)
			residual += float32((parameter + delta[i] - getSyntheticWeight(i)) * inputs[i])
		}
		for i, input := range inputs {
			delta[i] -= float32(learningRate * residual * input)
		}
	}
	return delta
}

func getSyntheticWeight(index int) float32 { return float32(2*(index%8)-7) / 16 }
