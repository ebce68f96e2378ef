package protocol

import (
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

// The names of the extensions, in the order of their encoding.
const (
	modelGraphExtension = "model_graph"
	samplesExtension    = "samples"
)

type extension struct {
	name  string
	value []byte
}

// appendExtensions requires sorted lists.
func (t *Terms) appendExtensions(out []byte) []byte {
	var extensions []extension
	if graph := t.ModelGraph; graph != (ModelGraph{}) {
		extensions = append(extensions, extension{modelGraphExtension, bigEndian.AppendUint64(bigEndian.AppendUint64(graph.Hash[:], graph.MemoryBytes), graph.OperationCount)})
	}
	if t.HasSamples() {
		extensions = append(extensions, extension{samplesExtension, t.Samples.encodeValue()})
	}
	return appendList(out, extensions, func(out []byte, e extension) []byte {
		return appendText(appendText(appendText(out, e.name), ""), string(e.value))
	})
}

// readExtensions refuses an unknown one, because a device must not act on terms that it can enforce only in part.
// ParseTerms refuses a repeated one, a column and further bytes, as not canonical.
func (t *Terms) readExtensions(in *cryptobyte.String) error {
	var count uint16
	isComplete := in.ReadUint16(&count)
	for ; isComplete && count > 0; count-- {
		var name, column string
		var value cryptobyte.String
		if isComplete = readText(in, &name); isComplete && name != modelGraphExtension && name != samplesExtension {
			return fmt.Errorf("terms have the extension %.40q, which this release cannot enforce: upgrade it", name)
		}
		if isComplete = isComplete && readText(in, &column) && in.ReadUint16LengthPrefixed(&value); name == samplesExtension {
			isComplete = isComplete && t.Samples.readValue(&value)
		} else {
			isComplete = isComplete && value.CopyBytes(t.ModelGraph.Hash[:]) && value.ReadUint64(&t.ModelGraph.MemoryBytes) && value.ReadUint64(&t.ModelGraph.OperationCount)
		}
	}
	if !isComplete {
		return errors.New("terms document is truncated in its extensions")
	}
	return nil
}
