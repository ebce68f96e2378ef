package acceptance

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestStandardizationRefusesATrainedVersionOfAnotherStudy(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	member := e.addMember(protocol.Ed25519)
	e.resumeStudy()
	trained := e.downloadModel(e.waitForVersion(e.contributeUpdateWithResends(member, "aggregator-0", 100) + 1).GetNumber())
	rewritten, err := tensor.UpdateMetadata(trained, map[string]string{"note": "another hash"})
	require.NoError(t, err)
	terms, err := client.ParseStudyTerms(e.study)
	require.NoError(t, err)
	terms.Fields[0].Columns = []string{"age"}
	encoded, err := client.EncodeTerms(1, terms)
	require.NoError(t, err)
	createStudy := func(name string, model []byte) []string {
		clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, &fedfencev1.CreateStudyRequest{
			Name: name, Terms: encoded, InitialModel: model, Paused: true, Config: &fedfencev1.RoundConfig{DurationMs: 1000, CohortSize: 10, ClipNorm: 1},
		})
		return []string{"study", "statistics", name, "--column=age=40:90", "--standardize"}
	}
	for name, model := range map[string][]byte{"copied": trained, "rewritten": rewritten} {
		clustertest.RequireFailure(t, "already trained: it is version 1 of study study", e.Directory, createStudy(name, model)...)
	}
	// The query runs, and has no device.
	clustertest.RequireFailure(t, "aborted", e.Directory, createStudy("untrained", e.downloadModel(0))...)
}
