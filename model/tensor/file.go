package tensor

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/nlpodyssey/safetensors"
)

const (
	// MaxModelSize bounds a model file, in bytes.
	MaxModelSize = 64 << 20
	// maxHeaderSize bounds the JSON header, in bytes. Decoding it takes many times its size in memory.
	maxHeaderSize    = 4 << 20
	headerLengthSize = 8
)

// storedTensor is a tensor as a file holds it.
type storedTensor struct {
	Tensor
	dataType safetensors.DType
	data     []byte
}

// modelFile is the content of a safetensors file.
type modelFile struct {
	// tensors are in the order of their data.
	tensors  []storedTensor
	metadata map[string]string
}

// splitFile returns the content of file and the bytes before its data section. Both alias file.
func splitFile(file []byte) (content modelFile, header []byte, err error) {
	if len(file) > MaxModelSize {
		return content, nil, fmt.Errorf("model has %d bytes, above the limit of %d", len(file), MaxModelSize)
	}
	if len(file) >= headerLengthSize {
		if size := binary.LittleEndian.Uint64(file); size > maxHeaderSize {
			return content, nil, fmt.Errorf("model is not a valid safetensors file: header length %d is above the limit of %d bytes", size, maxHeaderSize)
		}
	}
	headerSize, metadata, err := safetensors.ReadMetadata(file)
	if err != nil {
		return content, nil, fmt.Errorf("model is not a valid safetensors file: %w", err)
	}
	header, data := file[:headerLengthSize+headerSize], file[headerLengthSize+headerSize:]
	infos := metadata.Tensors()
	// Adjacent empty tensors have equal offsets, so they keep the order of the header.
	indexes := indexHeaderKeys(header[headerLengthSize:])
	names := slices.SortedFunc(maps.Keys(infos), func(a, b string) int {
		return cmp.Or(slices.Compare(infos[a].DataOffsets[:], infos[b].DataOffsets[:]), indexes[a]-indexes[b])
	})
	for _, name := range names {
		info := infos[name]
		if info.DataOffsets[1] > uint64(len(data)) {
			return content, nil, fmt.Errorf("model is not a valid safetensors file: tensor %q ends beyond the data section", name)
		}
		content.tensors = append(content.tensors, storedTensor{Tensor{name, info.Shape}, info.DType, data[info.DataOffsets[0]:info.DataOffsets[1]]})
	}
	content.metadata = metadata.Metadata()
	return content, header, nil
}

// indexHeaderKeys returns the index of each key of a valid JSON object.
func indexHeaderKeys(header []byte) map[string]int {
	indexes, decoder := map[string]int{}, json.NewDecoder(bytes.NewReader(header))
	_, err := decoder.Token()
	for index := 0; err == nil && decoder.More(); index++ {
		key, _ := decoder.Token() // Decode repeats the error.
		indexes[fmt.Sprint(key)], err = index, decoder.Decode(new(json.RawMessage))
	}
	return indexes
}

// encodeFile keeps the order of the tensors, which the library's serializer does not.
func (f modelFile) encodeFile() []byte {
	var entries [][]byte
	addEntry := func(name string, value any) {
		object, _ := json.Marshal(map[string]any{name: value}) // Strings, integers and parsed data types have no error.
		entries = append(entries, object[1:len(object)-1])
	}
	if len(f.metadata) > 0 {
		addEntry("__metadata__", f.metadata)
	}
	parts, offset := make([][]byte, 2), uint64(0)
	for _, tensor := range f.tensors {
		end := offset + uint64(len(tensor.data))
		addEntry(tensor.Name, safetensors.TensorInfo{DType: tensor.dataType, Shape: append([]uint64{}, tensor.Shape...), DataOffsets: [2]uint64{offset, end}})
		parts, offset = append(parts, tensor.data), end
	}
	header := fmt.Appendf(nil, "{%s}", bytes.Join(entries, []byte{','}))
	// Trailing spaces align the data section.
	header = append(header, bytes.Repeat([]byte{' '}, -len(header)&(headerLengthSize-1))...)
	parts[0], parts[1] = binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header
	return bytes.Join(parts, nil)
}
