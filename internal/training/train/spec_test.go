package train

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// FuzzParseSpec requires that accepted metadata describes exactly the model's parameters.
func FuzzParseSpec(f *testing.F) {
	model, _ := buildModel(f, Definition{Architecture: "mlp", HiddenSize: 2, SampleData: writeFile(f, "x,y\n1,0\n2,1\n"), Label: "y", Fields: map[string][]string{"all": {"x", "y"}}})
	f.Add(model.Metadata[specMetadataKey])
	f.Fuzz(func(t *testing.T, metadata string) {
		spec, err := ParseSpec(&tensor.Model{Tensors: model.Tensors, Metadata: map[string]string{specMetadataKey: metadata}})
		if err != nil {
			return
		}
		require.Equal(t, len(model.Parameters), spec.mustCompile().countParameters())
		_, err = json.Marshal(spec)
		require.NoError(t, err)
	})
}
