package tensor

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"

	"github.com/nlpodyssey/safetensors"
)

// KindsMetadataKey holds a JSON object that maps tensor names to kinds.
const KindsMetadataKey = "fedfence.kinds"

// kind selects how the changes of a tensor are encoded and applied.
type kind string

const (
	// kindWeight is clipped, and passes through the server optimizer.
	kindWeight kind = "weight"
	// kindStatistic is averaged, and does not take up the weights' norm bound.
	kindStatistic kind = "statistic"
	// kindVariance is a statistic that is never negative.
	kindVariance kind = "variance"
	// kindCounter is a statistic that changes by integers.
	kindCounter kind = "counter"
	// kindConstant never changes.
	kindConstant kind = "constant"
)

func (k kind) isStatistic() bool { return k != kindWeight && k != kindConstant }

// computePrivateUnit returns the largest change of a statistic that one private update can express.
// It depends only on the parent version, so it is public.
func (k kind) computePrivateUnit(parent float32) float64 {
	switch k {
	case kindVariance:
		return max(float64(parent), 0x1p-20)
	case kindStatistic:
		return max(math.Abs(float64(parent)), 1)
	default:
		return 1
	}
}

// listValidKinds returns the default kind first.
func listValidKinds(dataType safetensors.DType) []kind {
	switch {
	case isFloat(dataType):
		return []kind{kindWeight, kindStatistic, kindVariance, kindCounter, kindConstant}
	case dataType == safetensors.BOOL:
		return []kind{kindConstant}
	default:
		return []kind{kindCounter, kindConstant}
	}
}

// parseKinds returns the kinds that the metadata declares.
func (f modelFile) parseKinds() (map[string]kind, error) {
	var kinds map[string]kind
	if encoded, ok := f.metadata[KindsMetadataKey]; ok {
		if err := json.Unmarshal([]byte(encoded), &kinds); err != nil {
			return nil, fmt.Errorf("model metadata %s is not a JSON object of strings: %w", KindsMetadataKey, err)
		}
	}
	unknown := maps.Clone(kinds)
	for _, tensor := range f.tensors {
		if declared, ok := kinds[tensor.Name]; ok && !slices.Contains(listValidKinds(tensor.dataType), declared) {
			return nil, fmt.Errorf("model metadata %s has %q for the %s tensor %q, expected one of %q",
				KindsMetadataKey, declared, tensor.dataType, tensor.Name, listValidKinds(tensor.dataType))
		}
		delete(unknown, tensor.Name)
	}
	if len(unknown) > 0 {
		return nil, fmt.Errorf("model metadata %s names %q, which is not a tensor of the model", KindsMetadataKey, slices.Min(slices.Collect(maps.Keys(unknown))))
	}
	return kinds, nil
}

var (
	// kindsByBufferName has the buffers of batch normalization in PyTorch and Keras.
	kindsByBufferName = map[string]kind{
		"running_mean": kindStatistic, "running_var": kindVariance, "num_batches_tracked": kindCounter,
		"moving_mean": kindStatistic, "moving_variance": kindVariance,
	}
	bufferNamePattern = regexp.MustCompile(`(\w*)(?::\d+)?$`)
	// positionalNamePattern matches the names that the Python library gives to a list of arrays.
	positionalNamePattern = regexp.MustCompile(`^parameter_\d+$`)
)

// inferKinds returns the kind of each tensor that its type or its name shows not to be a weight.
func (f modelFile) inferKinds() map[string]kind {
	kinds := make(map[string]kind)
	for i, tensor := range f.tensors {
		if !isFloat(tensor.dataType) {
			kinds[tensor.Name] = listValidKinds(tensor.dataType)[0]
		} else if named, ok := kindsByBufferName[bufferNamePattern.FindStringSubmatch(tensor.Name)[1]]; ok {
			kinds[tensor.Name] = named
		}
		if kinds[tensor.Name] == kindCounter && f.endsPositionalNormalization(i) {
			kinds[f.tensors[i-2].Name], kinds[f.tensors[i-1].Name] = kindStatistic, kindVariance
		}
	}
	return kinds
}

// endsPositionalNormalization reports whether the counter at index is an unnamed
// scalar after two vectors of one length, as PyTorch lists batch normalization.
func (f modelFile) endsPositionalNormalization(index int) bool {
	if index < 2 {
		return false
	}
	mean, variance, counter := f.tensors[index-2], f.tensors[index-1], f.tensors[index]
	return positionalNamePattern.MatchString(counter.Name) && len(counter.Shape) == 0 &&
		isFloat(mean.dataType) && isFloat(variance.dataType) && len(mean.Shape) == 1 && slices.Equal(mean.Shape, variance.Shape)
}

// completeKinds adds the inferred kinds to the metadata. Declared kinds take precedence.
func (f *modelFile) completeKinds() error {
	declared, err := f.parseKinds()
	kinds := f.inferKinds()
	maps.Copy(kinds, declared)
	if err := cmp.Or(err, f.addTiedKinds(kinds)); err != nil || len(kinds) == 0 {
		return err
	}
	encoded, err := json.Marshal(kinds)
	if f.metadata == nil {
		f.metadata = make(map[string]string)
	}
	f.metadata[KindsMetadataKey] = string(encoded)
	return err
}
