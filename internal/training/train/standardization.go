package train

import (
	"encoding/json"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// applyStandardization replaces the mean and the scale of each numeric column for which a model's metadata has federated statistics.
func (s *Spec) applyStandardization(metadata map[string]string) error {
	standardization, err := query.ParseStandardization(metadata)
	if err != nil || s.Preset != "" {
		return err
	}
	updateColumn := func(column *Column) {
		if found, ok := standardization[column.Name]; ok && len(s.listCategories(column.Name)) == 0 {
			column.setStandardization(found)
		}
	}
	for i := range s.Features {
		updateColumn(&s.Features[i])
	}
	updateColumn(&s.Label)
	return nil
}

func (c *Column) setStandardization(standardization query.Standardization) {
	c.Mean, c.Scale = float32(standardization.Mean), float32(standardization.Scale)
}

// EmbedStandardization returns a version's file whose stored Spec equals that of ParseSpec, for programs that read
// only the metadata key fedfence.spec. It returns file itself unless the model is built in and has federated statistics.
func EmbedStandardization(file []byte) ([]byte, error) {
	metadata, err := tensor.ReadMetadata(file)
	if metadata[specMetadataKey] == "" || metadata[tensor.PersistentResultKey] == "" {
		return file, err
	}
	spec, err := DecodeSpec(metadata)
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(spec)
	if err != nil {
		return nil, err
	}
	return tensor.UpdateMetadata(file, map[string]string{specMetadataKey: string(encoded)})
}

// HasTrainedWeights reports whether a study's initial model is known to come from training. A new linear
// model has parameters of 0, and a new MLP output biases of 0. Any other shows it only by an earlier standardization.
func HasTrainedWeights(initial *tensor.Model) bool {
	spec, err := ParseSpec(initial)
	if err != nil || spec.Graph != "" {
		return initial.Metadata[tensor.PersistentResultKey] != ""
	}
	parameters := initial.Parameters
	if spec.HiddenSize > 0 {
		biases := spec.mustCompile().Program.Tensors[2]
		parameters = parameters[biases.Start:biases.End]
	}
	return slices.ContainsFunc(parameters, func(value float32) bool { return value != 0 })
}
