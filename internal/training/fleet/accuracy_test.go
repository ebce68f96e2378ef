package fleet

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestEveryVersionOfAFleetWithoutNoiseIsAccurate(t *testing.T) {
	const deviceCount, versionCount = 30, 6
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	servers := clustertest.StartCluster(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	config := Config{
		DeviceClient: clustertest.NewClient(t, servers.Description, client.Options{}),
		Registrar:    clustertest.NewRoleClient(t, servers, pki.RoleRegistrar),
		Reader:       clustertest.NewRoleClient(t, servers, pki.RoleResearcher),
		Algorithm:    protocol.P256, Seed: 1, DropoutFraction: 0.3, MaxConnectionCount: deviceCount,
	}
	spec, err := train.Definition{Architecture: "logistic", Preset: train.PresetBeats}.BuildSpec("")
	require.NoError(t, err)
	model, err := spec.BuildModel(1)
	require.NoError(t, err)
	terms := &protocol.Terms{
		Purpose: "test", Currency: "USD", MinContributorCount: deviceCount / 3, Texts: []protocol.Text{{Language: "en", Title: "Beats", Description: "Test"}},
	}
	for field, columns := range spec.ListFieldColumns() {
		terms.Fields = append(terms.Fields, protocol.Field{Name: field, Columns: columns})
	}
	encodedTerms, err := client.EncodeTerms(1, terms)
	require.NoError(t, err)
	study := clustertest.CreateApprovedStudy(t, servers, config.Reader, &fedfencev1.CreateStudyRequest{
		Name: "beats", InitialModel: model, Terms: encodedTerms,
		Config: &fedfencev1.RoundConfig{DurationMs: 1500, CohortSize: deviceCount, ClipNorm: 1},
	})
	devices, err := EnrollDevices(ctx, config, deviceCount)
	require.NoError(t, err)
	evaluator := spec.NewEvaluator(train.GenerateBeats(1, 100, 20, 32))
	require.NoError(t, devices.GrantMandates(ctx, Study{Study: study, Spec: spec, ReadTable: GenerateBeats(1), Evaluator: evaluator}, nil))

	errLastVersion := errors.New("last version was evaluated")
	require.ErrorIs(t, devices.RunTraining(ctx, func(result *RoundResult) error {
		if result.Version != nil {
			assert.Greater(t, result.Metrics.Accuracy, 0.5, "version %d", result.Version.GetNumber())
		}
		if result.Version.GetNumber() == versionCount {
			return errLastVersion
		}
		return nil
	}), errLastVersion)
}
