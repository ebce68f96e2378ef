package evidence

import (
	"crypto/sha256"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestSampleIsBoundedAndCoversLateWrites(t *testing.T) {
	var s sample
	early, late := new(fedfencev1.SignedPayload), new(fedfencev1.SignedPayload)
	for _, write := range []*fedfencev1.SignedPayload{early, late} {
		for range 10 * auditSampleSize {
			s.offerWrite(write)
		}
	}
	counts := make(map[*fedfencev1.SignedPayload]int)
	for _, write := range s.writes {
		counts[write]++
	}
	require.Len(t, s.writes, auditSampleSize)
	require.InDelta(t, auditSampleSize/2, counts[late], 50) // 7 standard deviations.
}

func TestCollectRecordsTheLogAuditsAndEveryReplicasModels(t *testing.T) {
	ctx, servers := t.Context(), clustertest.StartCluster(t, localcluster.Options{AggregatorCount: 1})
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{1}}}, []float32{0}, nil)
	require.NoError(t, err)
	scope, registrar := protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Currency: "USD"}, clustertest.NewRoleClient(t, servers, pki.RoleRegistrar)
	study := clustertest.CreateApprovedStudy(t, servers, clustertest.NewRoleClient(t, servers, pki.RoleResearcher), &fedfencev1.CreateStudyRequest{
		Name: "study", Terms: clustertest.NewTerms(t, scope, 20), InitialModel: model, Paused: true,
		Config: &fedfencev1.RoundConfig{DurationMs: 1000, CohortSize: 20, ClipNorm: 1},
	})
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	patientID := protocol.NewID()
	_, err = registrar.EnrollPatient(ctx, patientID, key.PublicKey())
	require.NoError(t, err)
	patient := registrar.NewPatient(patientID, key)
	_, err = patient.Grant(ctx, client.NewGrantRequest(study, time.Now().Add(time.Hour).UnixMilli(), key.PublicKey()))
	require.NoError(t, err)
	receipt, err := patient.Revoke(ctx, study.GetId())
	require.NoError(t, err)

	path := filepath.Join(t.TempDir(), "history")
	recorder, err := history.CreateShard(path, history.Header{ShardCount: 1, LedgerCount: 3})
	require.NoError(t, err)
	require.NoError(t, RecordStudies(ctx, recorder, clustertest.NewRoleClient(t, servers, pki.RoleAuditor), []uint32{study.GetId()}))
	require.NoError(t, recorder.Close())
	require.ErrorContains(t, RecordStudies(ctx, recorder, clustertest.NewRoleClient(t, servers, pki.RoleAuditor), []uint32{9}), "version 0 of study 9")
	require.ErrorContains(t, RecordStudies(ctx, recorder, registrar, nil), "export records")

	recorded, err := history.OpenShards(path)
	require.NoError(t, err)
	var position uint64
	var versionServers, modelServers []string
	var auditCount int
	var keptModels [][]byte
	for _, section := range []history.Section{history.ControlSection, history.LedgerSection, history.ModelSection} {
		require.NoError(t, recorded.ScanEvents(section, func(_ *history.Shard, event history.Event) {
			switch event := event.(type) {
			case *history.LedgerRecord:
				position++
				require.Equal(t, position, event.Record.GetPosition())
			case *history.Audit:
				auditCount++
				require.Equal(t, patientID, event.Patient)
				require.Len(t, event.Response.GetRevocations(), 1)
			case *history.VersionRead:
				versionServers = append(versionServers, event.Attempts[len(event.Attempts)-1].Server)
			case *history.ModelRead:
				require.Equal(t, sha256.Sum256(model), event.Hash)
				if modelServers = append(modelServers, event.Server); len(event.Model) > 0 {
					keptModels = append(keptModels, event.Model)
				}
			}
		}))
	}
	require.Equal(t, receipt.GetPosition(), position)
	require.Equal(t, 2, auditCount, "one for the grant and one for the revocation")
	require.ElementsMatch(t, servers.ListNodes(pki.RoleLedger), versionServers)
	require.ElementsMatch(t, servers.ListNodes(pki.RoleLedger), modelServers)
	require.Equal(t, [][]byte{model}, keptModels)
}
