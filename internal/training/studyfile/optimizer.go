package studyfile

import (
	"cmp"
	"errors"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

type optimizer struct {
	Name string `yaml:"server_optimizer"`
	// The pointers tell an absent key from 0, which is a valid decay.
	FedAdam *struct {
		LearningRate   *float64     `yaml:"learning_rate"`
		Beta1          *float64     `yaml:"beta1"`
		Beta2          *float64     `yaml:"beta2"`
		Tau            *float64     `yaml:"tau"`
		DecayVersions  *wholeNumber `yaml:"decay_versions"`
		DampsReversals *bool        `yaml:"damps_reversals"`
	} `yaml:"fedadam"`
}

// buildFedAdam returns nil for FedAvg. defaults, unless nil, make FedAdam the default and supply its hyperparameters.
func (o optimizer) buildFedAdam(defaults *fedfencev1.FedAdam) (*fedfencev1.FedAdam, error) {
	adam, err := tensor.ParseServerOptimizer(o.Name)
	if defaults != nil && (o.Name == "" || adam != nil) {
		adam = defaults
	}
	if err != nil || o.FedAdam == nil {
		return adam, err
	}
	if adam == nil {
		return nil, errors.New("the key fedadam requires server_optimizer: fedadam")
	}
	for target, value := range map[*float64]*float64{
		&adam.LearningRate: o.FedAdam.LearningRate, &adam.Beta1: o.FedAdam.Beta1, &adam.Beta2: o.FedAdam.Beta2, &adam.Tau: o.FedAdam.Tau,
	} {
		if value != nil {
			*target = *value
		}
	}
	// The betas have another meaning in the default of a built-in model.
	adam.DampsReversals = *cmp.Or(o.FedAdam.DampsReversals, new(adam.DampsReversals && o.FedAdam.Beta1 == nil && o.FedAdam.Beta2 == nil))
	if o.FedAdam.DecayVersions != nil {
		adam.DecayVersions = uint32(*o.FedAdam.DecayVersions)
	}
	return adam, tensor.ValidateFedAdam(adam)
}
