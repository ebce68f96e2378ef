package tensor

import (
	"encoding/json"
	"fmt"
	"slices"
)

// TiesMetadataKey holds a JSON object that maps each tied tensor to its source. A tied tensor
// is a constant in updates, and each version copies the values of its source into it.
const TiesMetadataKey = "fedfence.ties"

func parseTies(metadata map[string]string) (sources map[string]string, err error) {
	if encoded, ok := metadata[TiesMetadataKey]; ok {
		if err := json.Unmarshal([]byte(encoded), &sources); err != nil {
			return nil, fmt.Errorf("model metadata %s is not a JSON object of strings: %w", TiesMetadataKey, err)
		}
	}
	return sources, nil
}

// addTiedKinds validates the ties, and sets the kind of each tied tensor.
func (f modelFile) addTiedKinds(kinds map[string]kind) error {
	tensors := map[string]storedTensor{}
	for _, tensor := range f.tensors {
		tensors[tensor.Name] = tensor
	}
	sources, err := parseTies(f.metadata)
	for name, sourceName := range sources {
		tied, hasTied := tensors[name]
		source, hasSource := tensors[sourceName]
		if _, isChained := sources[sourceName]; isChained || !hasTied || !hasSource || tied.dataType != source.dataType ||
			!slices.Equal(tied.Shape, source.Shape) || !slices.Equal(tied.data, source.data) {
			return fmt.Errorf("model metadata %s ties %q to %q, expected two equal tensors, of which the second is not tied", TiesMetadataKey, name, sourceName)
		}
		kinds[name] = kindConstant
	}
	return err
}

// copyTiedTensors takes a file with the layout of m.
func (m *Model) copyTiedTensors(file []byte) {
	sources, _ := parseTies(m.Metadata) // PrepareStudy has validated them.
	if len(sources) == 0 {
		return
	}
	dataByName, rest := map[string][]byte{}, file[len(m.header):]
	for _, s := range m.segments {
		dataByName[s.Name], rest = rest[:len(s.data)], rest[len(s.data):]
	}
	for name, source := range sources {
		copy(dataByName[name], dataByName[source])
	}
}
