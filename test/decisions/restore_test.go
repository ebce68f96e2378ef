package decisions

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const maxContributionCount = 2

func (e *exchange) createPrivateStudies(names ...string) {
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{1}}}, []float32{0}, nil)
	require.NoError(e.T, err)
	terms := protocol.NewScopeTerms(protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Currency: "USD"}, "Test study", "Test", 1)
	terms.Fields[0].Columns = []string{"ecg"}
	terms.Privacy = protocol.Privacy{Budget: maxContributionCount * protocol.DefaultPrivacyCharge, Charge: protocol.DefaultPrivacyCharge}
	encoded, err := client.EncodeTerms(1, terms)
	require.NoError(e.T, err)
	for _, name := range names {
		e.studies[name] = clustertest.CreateApprovedStudy(e.T, e.Cluster, e.Researcher, &fedfencev1.CreateStudyRequest{
			Name: name, Terms: encoded, InitialModel: model,
			Config: &fedfencev1.RoundConfig{DurationMs: 2000, CohortSize: 100, MinContributorCount: 1, ClipNorm: 1},
		})
	}
}

func (r *runner) runParticipant(name string) error {
	participant := &client.Participant[string]{
		Patient: r.patient, Device: r.client.NewDevice(r.keys.DeviceKey), Study: r.known.studies[name].GetId(),
		ReadField: func(string) (string, error) { return "", nil },
		Trainer: client.TrainerFunc[string](func(context.Context, *client.TrainingTask[string]) (client.Update, error) {
			return client.Update{Delta: []float32{0.1}, Weight: 1}, nil
		}),
	}
	return participant.Run(r.ctx)
}

func TestSpentBudgetFollowsItsStudyThroughARestore(t *testing.T) {
	t.Parallel()
	original := startExchange(t, "")
	r := startRunner(t, original, nil, original.enrollPatient(t), "patient")
	r.restored = original.startRestoredCopy()
	original.createPrivateStudies("heart", "sleep")
	r.restored.createPrivateStudies("sleep", "heart")
	require.Equal(t, original.studies["heart"].GetId(), r.restored.studies["sleep"].GetId())
	spendBudget := func(name string) []*fedfencev1.Contribution {
		r.grantStudy(name)
		require.ErrorIs(t, r.runParticipant(name), client.ErrBudgetExhausted)
		return r.getAudit().GetContributions()
	}
	require.Len(t, spendBudget("heart"), maxContributionCount)
	r.runSteps("restore", "learn_restore")
	require.Empty(t, spendBudget("heart"))
	require.Len(t, spendBudget("sleep"), maxContributionCount)
}
