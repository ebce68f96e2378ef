package onnx

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/graph"
)

// layerCall holds the arguments of a layer's conversion.
type layerCall struct {
	*Builder
	*graph.Step

	inputs []string
	// input and inputShape are those of the first input, or of the program's if the layer has none.
	input      string
	inputShape []int
	// tensors maps the name of each tensor of the program to its constant.
	tensors map[string]string
}

var layerConverters = map[string]func(layerCall) string{
	"dense": convertDense, "convolution": convertConvolution, "embedding": convertEmbedding, "parameter": convertParameter,
	"batch_norm": convertBatchNorm, "layer_norm": convertLayerNorm, "group_norm": convertGroupNorm,
	"max_pool":     newPoolingConverter("MaxPool"),
	"average_pool": newPoolingConverter("AveragePool", NewInteger("count_include_pad", 1)),
	"dropout":      newConverter("Identity"),

	"relu": newConverter("Relu"), "sigmoid": newConverter("Sigmoid"), "tanh": newConverter("Tanh"), "softplus": newConverter("Softplus"),
	"exp": newConverter("Exp"), "log": newConverter("Log"), "abs": newConverter("Abs"),
	"leaky_relu": newAlphaConverter("LeakyRelu"), "elu": newAlphaConverter("Elu"), "gelu": convertGELU, "silu": convertSiLU,
	"standardize": convertStandardize, "affine": convertAffine, "clamp": convertClamp,

	"add": newConverter("Add"), "subtract": newConverter("Sub"), "multiply": newConverter("Mul"), "divide": newConverter("Div"),

	"reshape": convertReshape, "flatten": convertReshape, "transpose": newConverter("Transpose", NewIntegers("perm", 0, 2, 1)),
	"slice": convertSlice, "gather": convertGather, "concatenate": convertConcatenate,
}

// AddProgram applies program to input, whose shape is [rows, InputSize], as ComputeOutputs does. The result's is [rows, OutputSize].
func (b *Builder) AddProgram(program *graph.Program, parameters []float32, input string) (string, error) {
	if len(parameters) != program.ParameterCount {
		return "", fmt.Errorf("parameters has %d values, expected %d", len(parameters), program.ParameterCount)
	}
	tensors := map[string]string{}
	for _, t := range program.Tensors {
		var shape []int
		for _, size := range t.Shape {
			shape = append(shape, int(size))
		}
		tensors[t.Name] = b.addInitializer(b.reserveName(t.Name), Float, shape, encodeRawData(parameters[t.Start:t.End]))
	}
	values, shapes := map[string]string{graph.InputName: input}, map[string][]int{graph.InputName: {program.InputSize}}
	output := input
	for i := range program.Steps {
		step := &program.Steps[i]
		convertLayer, isKnown := layerConverters[step.Type]
		if !isKnown {
			return "", fmt.Errorf("layer %q has the type %s, which has no ONNX form", step.Name, step.Type)
		}
		call := layerCall{Builder: b, Step: step, input: input, tensors: tensors}
		for _, name := range step.Inputs {
			call.inputs = append(call.inputs, values[name])
		}
		if len(step.Inputs) > 0 {
			call.input, call.inputShape = call.inputs[0], shapes[step.Inputs[0]]
		}
		output = convertLayer(call)
		values[step.Name], shapes[step.Name] = output, step.OutputShape
	}
	return b.AddReshape(output, program.OutputSize), nil
}

func newConverter(operator string, attributes ...Attribute) func(layerCall) string {
	return func(c layerCall) string { return c.AddNodeWithAttributes(operator, c.inputs, attributes...) }
}

// newAlphaConverter relies on the defaults of ONNX, which are those of a graph.
func newAlphaConverter(operator string) func(layerCall) string {
	return func(c layerCall) string {
		if c.Factor == nil {
			return c.AddNode(operator, c.input)
		}
		return c.AddNodeWithAttributes(operator, c.inputs, newFloat("alpha", *c.Factor))
	}
}

func (c layerCall) getTensor(suffix string) string { return c.tensors[c.Module+"."+suffix] }

func convertDense(c layerCall) string {
	output := c.AddNode("MatMul", c.input, c.AddNode("Transpose", c.getTensor("weight")))
	if c.NoBias {
		return output
	}
	return c.AddNode("Add", output, c.getTensor("bias"))
}

func convertConvolution(c layerCall) string {
	inputs := []string{c.input, c.getTensor("weight")}
	if !c.NoBias {
		inputs = append(inputs, c.getTensor("bias"))
	}
	return c.AddNodeWithAttributes("Conv", inputs, NewIntegers("kernel_shape", c.KernelSize), NewIntegers("strides", cmp.Or(c.Stride, 1)),
		NewIntegers("pads", c.Padding, c.Padding), NewIntegers("dilations", cmp.Or(c.Dilation, 1)), NewInteger("group", cmp.Or(c.Groups, 1)))
}

func newPoolingConverter(operator string, attributes ...Attribute) func(layerCall) string {
	return func(c layerCall) string {
		size := cmp.Or(c.KernelSize, c.inputShape[1])
		window := []Attribute{NewIntegers("kernel_shape", size), NewIntegers("strides", cmp.Or(c.Stride, size)), NewIntegers("pads", c.Padding, c.Padding)}
		return c.AddNodeWithAttributes(operator, c.inputs, append(window, attributes...)...)
	}
}

// convertEmbedding appends a row of zeros, for the values that are no index.
func convertEmbedding(c layerCall) string {
	count := c.AddScalar(float32(c.Count))
	isInRange := c.AddNode("And", c.AddNode("GreaterOrEqual", c.input, c.AddScalar(0)), c.AddNode("Less", c.input, count))
	isIndex := c.AddNode("And", isInRange, c.AddNode("Equal", c.input, c.AddNode("Floor", c.input)))
	table := c.AddNode("Pad", c.getTensor("weight"), c.AddIntegers(0, 0, 1, 0))
	return c.AddNode("Gather", table, c.AddCast(c.AddNode("Where", isIndex, c.input, count), Int64))
}

func convertParameter(c layerCall) string {
	rowCount := c.AddNodeWithAttributes("Shape", []string{c.input}, NewInteger("end", 1))
	shape := c.AddNodeWithAttributes("Concat", []string{rowCount, c.AddIntegers(c.OutputShape...)}, NewInteger("axis", 0))
	return c.AddNode("Expand", c.tensors[c.Module], shape)
}

// getChannelShape returns the shape that repeats one value per channel along the length.
func (c layerCall) getChannelShape() []int { return []int{c.inputShape[0], 1}[:len(c.inputShape)] }

func (c layerCall) reshapeTensor(suffix string, shape []int) string {
	return c.AddNode("Reshape", c.getTensor(suffix), c.AddIntegers(shape...))
}

func (c layerCall) divideByDeviation(centered, variance string) string {
	return c.AddNode("Div", centered, c.AddNode("Sqrt", c.AddNode("Add", variance, c.AddScalar(cmp.Or(c.Epsilon, graph.DefaultEpsilon)))))
}

func (c layerCall) normalizeLastAxis(input string) string {
	computeMean := func(values string) string {
		return c.AddNodeWithAttributes("ReduceMean", []string{values}, NewIntegers("axes", -1))
	}
	centered := c.AddNode("Sub", input, computeMean(input))
	return c.divideByDeviation(centered, computeMean(c.AddNode("Mul", centered, centered)))
}

func (c layerCall) applyWeightAndBias(value string, shape []int) string {
	if !c.NoWeight {
		value = c.AddNode("Mul", value, c.reshapeTensor("weight", shape))
	}
	if !c.NoBias {
		value = c.AddNode("Add", value, c.reshapeTensor("bias", shape))
	}
	return value
}

func convertBatchNorm(c layerCall) string {
	shape := c.getChannelShape()
	centered := c.AddNode("Sub", c.input, c.reshapeTensor("running_mean", shape))
	return c.applyWeightAndBias(c.divideByDeviation(centered, c.reshapeTensor("running_var", shape)), shape)
}

func convertLayerNorm(c layerCall) string {
	return c.applyWeightAndBias(c.normalizeLastAxis(c.input), c.inputShape[len(c.inputShape)-1:])
}

func convertGroupNorm(c layerCall) string {
	groupCount, valueCount := cmp.Or(c.Groups, 1), 1
	for _, size := range c.inputShape {
		valueCount *= size
	}
	normalized := c.normalizeLastAxis(c.AddReshape(c.input, groupCount, valueCount/groupCount))
	return c.applyWeightAndBias(c.AddReshape(normalized, c.inputShape...), c.getChannelShape())
}

func convertGELU(c layerCall) string {
	sum := c.AddNode("Add", c.AddNode("Erf", c.AddNode("Div", c.input, c.AddScalar(math.Sqrt2))), c.AddScalar(1))
	return c.AddNode("Mul", c.AddNode("Mul", c.input, sum), c.AddScalar(0.5))
}

func convertSiLU(c layerCall) string { return c.AddNode("Mul", c.input, c.AddNode("Sigmoid", c.input)) }

func convertAffine(c layerCall) string {
	return c.AddNode("Add", c.AddNode("Mul", c.input, c.AddScalar(*cmp.Or(c.Factor, new(float32(1))))), c.AddScalar(c.Offset))
}

// convertClamp avoids Clip, whose result for NaN is not specified.
func convertClamp(c layerCall) string {
	output := c.input
	for i, bound := range []*float32{c.Min, c.Max} {
		if bound != nil {
			constant := c.AddScalar(*bound)
			output = c.AddNode("Where", c.AddNode([]string{"Less", "Greater"}[i], output, constant), constant, output)
		}
	}
	return output
}

func convertStandardize(c layerCall) string {
	values := c.input
	if slices.ContainsFunc(c.CategoryNumbers, func(number int) bool { return number > 0 }) {
		var indexes []float32
		for _, number := range c.CategoryNumbers {
			indexes = append(indexes, float32(number-1))
		}
		constant := c.addFloats(indexes, c.inputShape...)
		values = c.AddNode("Where", c.AddNode("Less", constant, c.AddScalar(0)), values, c.AddCast(c.AddNode("Equal", values, constant), Float))
	}
	values = c.AddNode("Div", c.AddNode("Sub", values, c.addFloats(c.Means, c.inputShape...)), c.addFloats(c.Scales, c.inputShape...))
	return c.AddNode("Where", c.AddNode("IsNaN", c.input), c.AddScalar(0), values)
}

func convertReshape(c layerCall) string { return c.AddReshape(c.input, c.OutputShape...) }

func convertSlice(c layerCall) string {
	return c.AddNode("Slice", c.input, c.AddIntegers(c.Start), c.AddIntegers(c.Start+c.OutputShape[c.Axis]), c.AddIntegers(c.Axis+1))
}

func convertGather(c layerCall) string {
	return c.AddNodeWithAttributes("Gather", []string{c.input, c.AddIntegers(c.Indexes...)}, NewInteger("axis", c.Axis+1))
}

func convertConcatenate(c layerCall) string {
	return c.AddNodeWithAttributes("Concat", c.inputs, NewInteger("axis", c.Axis+1))
}
