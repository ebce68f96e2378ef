package tensor

import (
	"fmt"
	"math"
	"strings"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// Names of the server optimizers.
const (
	FedAvgName  = "fedavg"
	FedAdamName = "fedadam"
)

// NewFedAdam returns the default hyperparameters, which journal/decisions/server-optimizer.md derives.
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
	case adam.DampsReversals && adam.Beta1 != 0:
		return fmt.Errorf("fedadam beta1 is %g, expected 0 with damps_reversals", adam.Beta1)
	case !(adam.Beta2 >= 0 && adam.Beta2 < 1):
		return fmt.Errorf("fedadam beta2 is %g, expected at least 0 and less than 1", adam.Beta2)
	case !(adam.Tau > 0 && adam.Tau <= math.MaxFloat32):
		return fmt.Errorf("fedadam tau is %g, expected a positive value within the range of float32", adam.Tau)
	}
	return nil
}

// minDecayFactor lets a study that runs beyond decay_versions keep learning.
const minDecayFactor = 0.1

// DecayFedAdam returns the hyperparameters of the round that starts from parentVersion. adam may be nil.
func DecayFedAdam(adam *fedfencev1.FedAdam, parentVersion uint64) *fedfencev1.FedAdam {
	if adam.GetDecayVersions() > 0 {
		adam = proto.CloneOf(adam)
		adam.LearningRate *= max(1-float64(parentVersion)/float64(adam.DecayVersions), minDecayFactor)
	}
	return adam
}

// applyAdam updates the moments of one parameter, and returns the parameter's change. It follows Reddi et
// al., "Adaptive Federated Optimization", without bias correction. The moments saturate at limit.
func applyAdam(adam *fedfencev1.FedAdam, first, second *float32, mean, limit float64) float64 {
	if adam.DampsReversals {
		// Only an oscillation shortens the steps, so the shrinking gradients of a rare outcome keep theirs.
		*second = float32(saturateValue(float64(adam.Beta2*float64(*second))+max(0, float64(-mean*float64(*first))), limit))
		*first = float32(saturateValue(mean, limit))
		return float64(adam.LearningRate*float64(*first)) / max(math.Abs(float64(*first)), math.Sqrt(float64(*second))+adam.Tau)
	}
	*first = float32(saturateValue(float64(adam.Beta1*float64(*first))+float64((1-adam.Beta1)*mean), limit))
	*second = float32(saturateValue(float64(adam.Beta2*float64(*second))+float64((1-adam.Beta2)*float64(mean*mean)), limit))
	return float64(adam.LearningRate*float64(*first)) / (math.Sqrt(float64(*second)) + adam.Tau)
}

func saturateValue(value, limit float64) float64 {
	if math.Abs(value) > limit {
		return math.Copysign(limit, value)
	}
	return value
}
