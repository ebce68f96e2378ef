package graph

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
)

// shape is that of one row: [size] or [channels, length].
type shape []int

func (s shape) countValues() int { return multiplySizes(s...) }

func (s shape) getLastSize() int { return s[len(s)-1] }

// replaceSize returns a copy of s with another size on one axis.
func (s shape) replaceSize(axis, size int) shape {
	replaced := slices.Clone(s)
	replaced[axis] = size
	return replaced
}

// multiplySizes saturates far above MaxSize, and so overflows on no platform.
func multiplySizes(sizes ...int) int {
	product := int64(1)
	for _, size := range sizes {
		product = min(product*int64(size), 16*MaxSize)
	}
	return int(product)
}

// Indexes of a layer's tensors, in the order of the parameter vector.
const (
	biasIndex = iota
	meanIndex
	varianceIndex
	weightIndex
	tensorsPerLayer
)

var tensorSuffixes = [tensorsPerLayer]string{"bias", "running_mean", "running_var", "weight"}

// tensorDefinition is zero if the layer lacks the tensor.
type tensorDefinition struct {
	shape []int
	// drawValue returns an initial value. Nil selects 0.
	drawValue func(*rand.Rand) float32
}

// operation is a layer whose input shapes are known. Building one allocates no memory in proportion to its sizes.
type operation struct {
	shape   shape
	tensors [tensorsPerLayer]tensorDefinition
	// stateSize counts the values per row that forward saves for backward, and scratchSize those that one call needs for all rows.
	stateSize, scratchSize int
	// productCount is the number of operations per output value, if that exceeds 1.
	productCount int
	// needsWholeBatch means that a row's output depends on the other rows during training.
	needsWholeBatch bool
	// forward sets all of the output. If it is nil, the output is the memory of the input.
	forward func(*call)
	// backward adds to each gradient that is not nil. It may overwrite outputGradient.
	backward func(*call)
}

// call holds the arguments of an operation for some rows.
type call struct {
	*runner

	inputs, inputGradients   [][]float32
	output, outputGradient   []float32
	tensors, tensorGradients [tensorsPerLayer][]float32
	state                    []float32
}

const anyInputCount = -1

type layerType struct {
	inputCount int
	// keys are the JSON keys that the type permits, besides type, name and inputs.
	keys           string
	buildOperation func(layer *Layer, inputs []shape) (operation, error)
}

var layerTypes = map[string]layerType{
	"dense":        {1, "module frozen no_bias size", buildDense},
	"convolution":  {1, "module frozen no_bias size kernel_size stride padding dilation groups", buildConvolution},
	"embedding":    {1, "module frozen size count", buildEmbedding},
	"parameter":    {0, "module frozen shape", buildParameter},
	"batch_norm":   {1, "module frozen no_bias no_weight epsilon momentum", buildBatchNorm},
	"layer_norm":   {1, "module frozen no_bias no_weight epsilon", buildLayerNorm},
	"group_norm":   {1, "module frozen no_bias no_weight epsilon groups", buildGroupNorm},
	"max_pool":     {1, "kernel_size stride padding", buildMaxPool},
	"average_pool": {1, "kernel_size stride padding", buildAveragePool},
	"dropout":      {1, "rate", buildDropout},

	"relu":       {1, "", buildReLU},
	"leaky_relu": {1, "factor", buildLeakyReLU},
	"elu":        {1, "factor", buildELU},
	"gelu":       {1, "", newFunctionBuilder(computeGELU)},
	"silu":       {1, "", newFunctionBuilder(computeSiLU)},
	"sigmoid":    {1, "", newFunctionBuilder(computeSigmoid)},
	"tanh":       {1, "", newFunctionBuilder(computeTanh)},
	"softplus":   {1, "", newFunctionBuilder(computeSoftplus)},
	"exp":        {1, "", newFunctionBuilder(computeExp)},
	"log":        {1, "", newFunctionBuilder(computeLog)},
	"abs":        {1, "", newFunctionBuilder(computeAbs)},

	"standardize": {1, "means scales category_numbers", buildStandardize},
	"affine":      {1, "factor offset", buildAffine},
	"clamp":       {1, "min max", buildClamp},

	"add":      {2, "", buildAdd},
	"subtract": {2, "", newArithmeticBuilder(computeDifference)},
	"multiply": {2, "", newArithmeticBuilder(computeProduct)},
	"divide":   {2, "", newArithmeticBuilder(computeQuotient)},

	"reshape":     {1, "shape", buildReshape},
	"flatten":     {1, "", buildFlatten},
	"transpose":   {1, "", buildTranspose},
	"slice":       {1, "axis start end", buildSlice},
	"gather":      {1, "axis indexes", buildGather},
	"concatenate": {anyInputCount, "axis", buildConcatenate},
}

// ListLayerTypes returns the sorted values of Layer.Type.
func ListLayerTypes() []string { return slices.Sorted(maps.Keys(layerTypes)) }

// layerKeys are the JSON keys of the fields of Layer.
var layerKeys = func() (keys []string) {
	for field := range reflect.TypeFor[Layer]().Fields() {
		keys = append(keys, field.Tag.Get("yaml"))
	}
	return keys
}()

// validateKeys checks what is common to all types: a layer has only the keys of its type, and bounded numbers.
func (t layerType) validateKeys(layer *Layer) error {
	const commonKeyCount = 3
	fields := reflect.ValueOf(layer).Elem()
	for i := commonKeyCount; i < len(layerKeys); i++ {
		field := fields.Field(i)
		if field.IsZero() {
			continue
		}
		if !slices.Contains(strings.Fields(t.keys), layerKeys[i]) {
			return fmt.Errorf("%s does not apply to this type, whose keys are %q", layerKeys[i], strings.Fields(t.keys))
		}
		if err := validateNumbers(field); err != nil {
			return fmt.Errorf("%s %w", layerKeys[i], err)
		}
	}
	return nil
}

func validateNumbers(value reflect.Value) (err error) {
	switch value = reflect.Indirect(value); {
	case value.CanInt() && (value.Int() < 0 || value.Int() > MaxSize):
		return fmt.Errorf("has the value %d, expected 0 to %d", value.Int(), MaxSize)
	case value.CanFloat() && (math.IsNaN(value.Float()) || math.IsInf(value.Float(), 0)):
		return fmt.Errorf("has the value %v, expected a finite number", value.Float())
	case value.Kind() == reflect.Slice:
		for i := 0; i < value.Len() && err == nil; i++ {
			err = validateNumbers(value.Index(i))
		}
	}
	return err
}

func requirePositive(key string, value int) error {
	if value == 0 {
		return fmt.Errorf("%s is missing or 0, expected a positive integer", key)
	}
	return nil
}

func requireChannels(input shape) error {
	if len(input) != 2 {
		return fmt.Errorf("input has the shape %v, expected [channels, length]: add a reshape layer before it", input)
	}
	return nil
}
