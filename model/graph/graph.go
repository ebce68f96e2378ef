// Package graph trains and evaluates a model that is data: a list of layers without loops or branches,
// whose memory and operations are known before it runs. docs/reference/graphs.md specifies the format.
//
// Layers compute what their counterparts in PyTorch do, and their tensors have the same names and shapes.
// All values are float32, row by row. A row has the shape [size] or [channels, length].
//
// A result depends only on the arguments, the processor architecture and its support for AVX2.
package graph

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// MetadataKey holds the encoded Graph in a model file.
	MetadataKey = protocol.ModelGraphKey
	// FormatVersion is the only value of Graph.Version.
	FormatVersion = 1
	// InputName names the input of a graph in Layer.Inputs.
	InputName = "input"

	// MaxLayerCount bounds Graph.Layers, and Layer.Inputs.
	MaxLayerCount = 512
	// MaxSize bounds each integer of a graph, the values of a layer's output for one row, and the parameter count.
	MaxSize = 1 << 24
	// MaxEncodedSize bounds the text that ParseGraph accepts, in bytes.
	MaxEncodedSize = 1 << 20
)

// Graph describes a function from InputSize values to the output of its last layer.
type Graph struct {
	Version   int     `json:"version"`
	InputSize int     `json:"input_size"`
	Layers    []Layer `json:"layers"`
	// Loss is empty in a graph that is only evaluated.
	Loss Loss `json:"loss,omitempty"`
}

// Layer is one operation. Type decides which of the fields after Inputs it may have.
type Layer struct {
	Type string `json:"type" yaml:"type"`
	// Name defaults to the layer's index, as in PyTorch's nn.Sequential.
	Name string `json:"name,omitempty" yaml:"name"`
	// Inputs name earlier layers or InputName. The default is the previous layer.
	Inputs []string `json:"inputs,omitempty" yaml:"inputs"`

	// Module begins the names of the layer's tensors, and defaults to Name. Layers with one Module share their tensors.
	Module string `json:"module,omitempty" yaml:"module"`
	// Frozen lists the tensors that training does not change, such as "weight".
	Frozen   []string `json:"frozen,omitempty"    yaml:"frozen"`
	NoBias   bool     `json:"no_bias,omitempty"   yaml:"no_bias"`
	NoWeight bool     `json:"no_weight,omitempty" yaml:"no_weight"`

	// Size is the number of output values, of output channels, or of values in an embedding.
	Size int `json:"size,omitempty" yaml:"size"`
	// Count is the number of embeddings.
	Count      int `json:"count,omitempty"       yaml:"count"`
	KernelSize int `json:"kernel_size,omitempty" yaml:"kernel_size"`
	Stride     int `json:"stride,omitempty"      yaml:"stride"`
	Padding    int `json:"padding,omitempty"     yaml:"padding"`
	Dilation   int `json:"dilation,omitempty"    yaml:"dilation"`
	Groups     int `json:"groups,omitempty"      yaml:"groups"`

	// Axis is an index of a row's shape.
	Axis    int   `json:"axis,omitempty"    yaml:"axis"`
	Start   int   `json:"start,omitempty"   yaml:"start"`
	End     int   `json:"end,omitempty"     yaml:"end"`
	Indexes []int `json:"indexes,omitempty" yaml:"indexes"`
	Shape   []int `json:"shape,omitempty"   yaml:"shape"`

	Epsilon  float32 `json:"epsilon,omitempty"  yaml:"epsilon"`
	Momentum float32 `json:"momentum,omitempty" yaml:"momentum"`
	// Rate is the probability with which dropout replaces a value by 0.
	Rate   float32  `json:"rate,omitempty"   yaml:"rate"`
	Factor *float32 `json:"factor,omitempty" yaml:"factor"`
	Offset float32  `json:"offset,omitempty" yaml:"offset"`
	Min    *float32 `json:"min,omitempty"    yaml:"min"`
	Max    *float32 `json:"max,omitempty"    yaml:"max"`

	// Means, Scales and any CategoryNumbers have one element per input value.
	Means  []float32 `json:"means,omitempty"  yaml:"means"`
	Scales []float32 `json:"scales,omitempty" yaml:"scales"`
	// A positive category number k first replaces the value by 1 if it is k - 1, and otherwise by 0.
	CategoryNumbers []int `json:"category_numbers,omitempty" yaml:"category_numbers"`
}

// ParseGraph decodes the value of MetadataKey. It refuses an unknown key, which could change the function. Compile validates the rest.
func ParseGraph(encoded string) (*Graph, error) {
	if len(encoded) > MaxEncodedSize {
		return nil, fmt.Errorf("graph has %d bytes, above the limit of %d", len(encoded), MaxEncodedSize)
	}
	decoder, parsed := json.NewDecoder(strings.NewReader(encoded)), new(Graph)
	decoder.DisallowUnknownFields()
	err := decoder.Decode(parsed)
	if _, trailingErr := decoder.Token(); err == nil && !errors.Is(trailingErr, io.EOF) {
		err = errors.New("text follows the object")
	}
	if parsed.Version > FormatVersion || err == nil {
		err = cmp.Or(parsed.checkVersion(), err)
	}
	if err != nil {
		return nil, fmt.Errorf("graph: %w", err)
	}
	return parsed, nil
}

func (g *Graph) checkVersion() error {
	if g.Version != FormatVersion {
		return fmt.Errorf("version is %d, but this release knows only %d", g.Version, FormatVersion)
	}
	return nil
}

// Encode returns the value of MetadataKey. A study's terms have the SHA-256 hash of that text.
func (g *Graph) Encode() (string, error) {
	encoded, err := json.Marshal(g)
	return string(encoded), err
}
