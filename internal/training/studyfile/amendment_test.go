package studyfile_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
)

func TestAmendmentCarriesTheConfiguration(t *testing.T) {
	builtIn := strings.Replace(validDefinition, "file: initial.safetensors", tableModel, 1)
	path, _ := writeStudy(t, builtIn)
	created, err := loadRequest(path)
	require.NoError(t, err)
	created.Config.CompensationBudget = 70_000
	type config = fedfencev1.RoundConfig
	for _, test := range []struct {
		original, replacement string
		change                func(*config)
	}{
		{"1_000", "900", func(c *config) { c.CohortSize = 900 }},
		{"label:", "learning_rate: 0.7, label:", func(c *config) { c.DeviceLearningRate = 0.7 }},
		{"model:", "device_learning_rate: 0.2\nmodel:", func(c *config) { c.DeviceLearningRate = 0.2 }},
		{"model:", "fedadam: {learning_rate: 0.5}\nmodel:", func(c *config) { c.FedAdam.LearningRate = 0.5 }},
		{"model:", "server_optimizer: fedavg\nmodel:", func(c *config) { c.FedAdam = nil }},
		{"model:", "compensation_budget: 50_000_000_000\nmodel:", func(c *config) { c.CompensationBudget = 5e10 }},
		// The default learning rate of a private study is proportional to the clip norm.
		{"clip_norm: 0.5", "clip_norm: 0.6", func(c *config) { c.ClipNorm, c.DeviceLearningRate = 0.6, 0.252 }},
	} {
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(builtIn, test.original, test.replacement, 1)), 0o600))
		file, err := studyfile.LoadFile(path)
		require.NoError(t, err)
		amendment, err := file.BuildAmendment(&fedfencev1.Study{Terms: created.GetTerms(), Config: created.GetConfig()}, created.GetInitialModel())
		require.NoError(t, err)
		expected := proto.CloneOf(created.GetConfig())
		test.change(expected)
		require.Equal(t, expected.String(), amendment.GetConfig().String())
	}
}
