package tensor

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// Names of the server optimizers.
const (
	FedAvgName  = "fedavg"
	FedAdamName = "fedadam"
)

// NewFedAdam returns the default hyperparameters, which journal/server-optimizer.md derives.
// Momentum is off: it trained no better there, and it keeps moving later
// versions along a published update after its patient has revoked.
func NewFedAdam() *fedfencev1.FedAdam {
	return &fedfencev1.FedAdam{LearningRate: 0.01, Beta1: 0, Beta2: 0.99, Tau: 0.001}
}

// ParseServerOptimizer returns NewFedAdam for FedAdamName, and nil for FedAvgName or the empty name.
func ParseServerOptimizer(name string) (adam *fedfencev1.FedAdam, err error) {
	switch strings.ToLower(name) {
	case "", FedAvgName:
	case FedAdamName:
		adam = NewFedAdam()
	default:
		err = fmt.Errorf("server optimizer is %q, expected %s or %s", name, FedAvgName, FedAdamName)
	}
	return adam, err
}

// ValidateFedAdam names the first invalid hyperparameter. Nil, which selects FedAvg, is valid.
func ValidateFedAdam(adam *fedfencev1.FedAdam) error {
	switch {
	case adam == nil:
	case !(adam.LearningRate > 0 && adam.LearningRate <= math.MaxFloat32):
		return fmt.Errorf("fedadam learning_rate is %g, expected a positive value within the range of float32", adam.LearningRate)
	case !(adam.Beta1 >= 0 && adam.Beta1 < 1):
		return fmt.Errorf("fedadam beta1 is %g, expected at least 0 and less than 1", adam.Beta1)
	case !(adam.Beta2 >= 0 && adam.Beta2 < 1):
		return fmt.Errorf("fedadam beta2 is %g, expected at least 0 and less than 1", adam.Beta2)
	case !(adam.Tau > 0 && adam.Tau <= math.MaxFloat32):
		return fmt.Errorf("fedadam tau is %g, expected a positive value within the range of float32", adam.Tau)
	}
	return nil
}

// ComputeNextVersion returns the file of the version that follows m, under the
// study's optimizer. It does not modify m, so a rejected candidate leaves no
// residue. The result is the same, bit for bit, on every platform: each product
// has an explicit conversion, which forbids a fused multiply-add.
func (m *Model) ComputeNextVersion(sum Sum, totalWeight uint64, config *fedfencev1.RoundConfig) ([]byte, error) {
	count, adam := len(m.Parameters), config.GetFedAdam()
	switch {
	case len(sum) != count:
		return nil, fmt.Errorf("sum has %d values, expected %d", len(sum), count)
	case totalWeight == 0:
		return nil, errors.New("total weight is 0, expected at least 1")
	case adam != nil && len(m.optimizerState) == 0:
		return nil, fmt.Errorf("model lacks the tensor %q", OptimizerStateTensor)
	}
	if err := checkClipNorm(config.GetClipNorm()); err != nil {
		return nil, err
	}
	step, weight := config.GetClipNorm()/MaxQuantized, float64(totalWeight)
	state := slices.Clone(m.optimizerState)
	file := append(make([]byte, 0, len(m.header)+parameterSize*(count+len(state))), m.header...)
	for i, parent := range m.Parameters {
		change := float64(float64(float64(sum[i])*step) / weight)
		if adam != nil {
			change = applyAdam(adam, &state[i], &state[count+i], change)
		}
		value := float32(float64(parent) + change)
		if !isFinite(value) {
			return nil, fmt.Errorf("aggregate is not finite in %s", m.describeParameter(i))
		}
		file = appendParameter(file, value)
	}
	for i, value := range state {
		if !isFinite(value) {
			return nil, fmt.Errorf("optimizer state is not finite for %s", m.describeParameter(i%count))
		}
		file = appendParameter(file, value)
	}
	return file, nil
}

// applyAdam updates the moments of one parameter, and returns the parameter's
// change. It follows Reddi et al., "Adaptive Federated Optimization", without bias correction.
func applyAdam(adam *fedfencev1.FedAdam, first, second *float32, mean float64) float64 {
	*first = float32(float64(adam.Beta1*float64(*first)) + float64((1-adam.Beta1)*mean))
	*second = float32(float64(adam.Beta2*float64(*second)) + float64((1-adam.Beta2)*float64(mean*mean)))
	return float64(adam.LearningRate*float64(*first)) / (math.Sqrt(float64(*second)) + adam.Tau)
}
