// Package onnx writes graphs in the ONNX format, for inference. It uses opset 17, and LabelEncoder of ai.onnx.ml.
// The field numbers are those of onnx.proto.
package onnx

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	irVersion      = 8
	opsetVersion   = 17
	mlOpsetVersion = 2
	mlDomain       = "ai.onnx.ml"
)

// DataType is the type of a tensor's elements.
type DataType int

// Values of DataType.
const (
	Float  DataType = 1
	Int64  DataType = 7
	String DataType = 8
	Double DataType = 11
)

// message is an encoded Protobuf message.
type message []byte

func (m message) appendInteger(field protowire.Number, value int) message {
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), uint64(value))
}

func (m message) appendFloat(field protowire.Number, value float32) message {
	return protowire.AppendFixed32(protowire.AppendTag(m, field, protowire.Fixed32Type), math.Float32bits(value))
}

func (m message) appendMessage(field protowire.Number, value message) message {
	return protowire.AppendBytes(protowire.AppendTag(m, field, protowire.BytesType), value)
}

func (m message) appendStrings(field protowire.Number, values ...string) message {
	for _, value := range values {
		m = m.appendMessage(field, message(value))
	}
	return m
}

// Attribute is an attribute of a node.
type Attribute struct{ encoded message }

func newAttribute(name string, attributeType int, value message) Attribute {
	return Attribute{value.appendStrings(1, name).appendInteger(20, attributeType)}
}

// NewInteger returns an attribute of the type INT.
func NewInteger(name string, value int) Attribute {
	return newAttribute(name, 2, message{}.appendInteger(3, value))
}

func newFloat(name string, value float32) Attribute {
	return newAttribute(name, 1, message{}.appendFloat(2, value))
}

// NewIntegers returns an attribute of the type INTS.
func NewIntegers(name string, values ...int) Attribute {
	var encoded message
	for _, value := range values {
		encoded = encoded.appendInteger(8, value)
	}
	return newAttribute(name, 7, encoded)
}

// Builder collects a model. Its methods take and return the names of values. Add all inputs first, so that they keep their names.
type Builder struct {
	graph  message
	isUsed map[string]bool
}

// NewBuilder returns an empty model.
func NewBuilder() *Builder { return &Builder{isUsed: map[string]bool{}} }

// reserveName appends underscores to a name that another value has.
func (b *Builder) reserveName(name string) string {
	for b.isUsed[name] {
		name += "_"
	}
	b.isUsed[name] = true
	return name
}

func (b *Builder) generateName(prefix string) string {
	return b.reserveName(fmt.Sprintf("%s/%d", prefix, len(b.isUsed)))
}

// encodeValueInfo adds a first axis for the rows to rowShape.
func encodeValueInfo(name string, dataType DataType, rowShape []int) message {
	shape := message{}.appendMessage(1, message{}.appendStrings(2, "rows"))
	for _, size := range rowShape {
		shape = shape.appendMessage(1, message{}.appendInteger(1, size))
	}
	tensorType := message{}.appendInteger(1, int(dataType)).appendMessage(2, shape)
	return message{}.appendStrings(1, name).appendMessage(2, message{}.appendMessage(1, tensorType))
}

// AddInput declares an input with any number of rows.
func (b *Builder) AddInput(name string, dataType DataType, rowShape ...int) string {
	name = b.reserveName(name)
	b.graph = b.graph.appendMessage(11, encodeValueInfo(name, dataType, rowShape))
	return name
}

// AddOutput declares value as an output.
func (b *Builder) AddOutput(name, value string, dataType DataType, rowShape ...int) {
	name = b.appendNode("", "Identity", b.reserveName(name), []string{value}, nil)
	b.graph = b.graph.appendMessage(12, encodeValueInfo(name, dataType, rowShape))
}

func (b *Builder) appendNode(domain, operator, output string, inputs []string, attributes []Attribute) string {
	node := message{}.appendStrings(1, inputs...).appendStrings(2, output).appendStrings(3, output).appendStrings(4, operator).appendStrings(7, domain)
	for _, attribute := range attributes {
		node = node.appendMessage(5, attribute.encoded)
	}
	b.graph = b.graph.appendMessage(1, node)
	return output
}

// AddNode applies an operator without attributes.
func (b *Builder) AddNode(operator string, inputs ...string) string {
	return b.AddNodeWithAttributes(operator, inputs)
}

// AddNodeWithAttributes applies an operator with one output.
func (b *Builder) AddNodeWithAttributes(operator string, inputs []string, attributes ...Attribute) string {
	return b.appendNode("", operator, b.generateName(operator), inputs, attributes)
}

// AddCast converts the elements of input.
func (b *Builder) AddCast(input string, dataType DataType) string {
	return b.AddNodeWithAttributes("Cast", []string{input}, NewInteger("to", int(dataType)))
}

// AddReshape gives each row of input the shape rowShape.
func (b *Builder) AddReshape(input string, rowShape ...int) string {
	return b.AddNode("Reshape", input, b.AddIntegers(append([]int{0}, rowShape...)...))
}

// AddGather selects indexes on the axis after that of the rows.
func (b *Builder) AddGather(input string, indexes []int) string {
	return b.AddNodeWithAttributes("Gather", []string{input, b.AddIntegers(indexes...)}, NewInteger("axis", 1))
}

// AddConcatenation joins inputs on the axis after that of the rows.
func (b *Builder) AddConcatenation(inputs ...string) string {
	return b.AddNodeWithAttributes("Concat", inputs, NewInteger("axis", 1))
}

// AddLookup maps each string of input to its element of values, or to defaultValue.
func (b *Builder) AddLookup(input string, values map[string]float32, defaultValue float32) string {
	var keys, floats message
	for _, key := range slices.Sorted(maps.Keys(values)) {
		keys, floats = keys.appendStrings(9, key), floats.appendFloat(7, values[key])
	}
	return b.appendNode(mlDomain, "LabelEncoder", b.generateName("LabelEncoder"), []string{input},
		[]Attribute{newAttribute("keys_strings", 8, keys), newAttribute("values_floats", 6, floats), newFloat("default_float", defaultValue)})
}

func (b *Builder) addInitializer(name string, dataType DataType, shape []int, data message) string {
	for _, size := range shape {
		data = data.appendInteger(1, size)
	}
	b.graph = b.graph.appendMessage(5, data.appendInteger(2, int(dataType)).appendStrings(8, name))
	return name
}

func encodeRawData[Element float32 | float64 | int64](values []Element) message {
	data, _ := binary.Append(nil, binary.LittleEndian, values) // The elements have a fixed size.
	return message{}.appendMessage(9, data)
}

// AddScalar returns a constant without axes.
func (b *Builder) AddScalar(value float32) string { return b.addFloats([]float32{value}) }

func (b *Builder) addFloats(values []float32, shape ...int) string {
	return b.addInitializer(b.generateName("constant"), Float, shape, encodeRawData(values))
}

// AddDoubles returns a constant with one axis.
func (b *Builder) AddDoubles(values ...float64) string {
	return b.addInitializer(b.generateName("constant"), Double, []int{len(values)}, encodeRawData(values))
}

// AddIntegers returns a constant with one axis.
func (b *Builder) AddIntegers(values ...int) string {
	converted := make([]int64, len(values))
	for i, value := range values {
		converted[i] = int64(value)
	}
	return b.addInitializer(b.generateName("constant"), Int64, []int{len(values)}, encodeRawData(converted))
}

// AddStrings returns a constant with one axis.
func (b *Builder) AddStrings(values ...string) string {
	return b.addInitializer(b.generateName("constant"), String, []int{len(values)}, message{}.appendStrings(6, values...))
}

// EncodeModel returns the model file.
func (b *Builder) EncodeModel(description string, metadata map[string]string) []byte {
	const producer = "fedfence"
	model := message{}.appendInteger(1, irVersion).appendStrings(2, producer).appendStrings(6, description).
		appendMessage(7, slices.Clip(b.graph).appendStrings(2, producer)).
		appendMessage(8, message{}.appendStrings(1, "").appendInteger(2, opsetVersion)).
		appendMessage(8, message{}.appendStrings(1, mlDomain).appendInteger(2, mlOpsetVersion))
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		model = model.appendMessage(14, message{}.appendStrings(1, key).appendStrings(2, metadata[key]))
	}
	return model
}
