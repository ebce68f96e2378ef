package acceptance

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/internal/training/simulation"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const simulatedStudyFormat = `name: simulated
title: Simulated
terms: {purpose: health_research, currency: USD, description: Test., %s}
schedule: {round_duration: 2s}
cohort_size: 60
min_contributors: 5
%s
`

func TestSimulationEqualsABenchmarkClusterBitForBit(t *testing.T) {
	// Only the subtests take slots of RunInParallel. Below 16 cores there is one, which a parent would never release to them.
	t.Parallel()
	for name, study := range map[string][]any{
		// It has a standardizing query, an estimated divisor, a holdout and an adapted clip norm.
		"logistic": {"privacy: {epsilon: 60}, eligibility: [age >= 45]", `target_clipped_share: 0.3
model: {architecture: logistic, label: ill, classes: ["0", "1"], holdout: 0.2, ranges: {age: [0, 120], pulse: [0, 200]}}`},
		// It has compact payloads and rounded downloads.
		"mlp": {"", `model: {architecture: mlp, hidden_size: 200, sample_data: rows.csv, label: ill, fields: {all: [age, pulse, ill]}}`},
		// It has statistics, shuffled batches, dropout and a capped weight.
		"graph without privacy": {"privacy: none", `clip_norm: 1
max_weight: 64
model:
  {sample_data: rows.csv, label: ill, fields: {all: [age, pulse, ill]}, batch_size: 32, epochs: 2,
   layers: [{type: dense, size: 8}, {type: batch_norm}, {type: relu}, {type: dropout, rate: 0.1}, {type: dense, size: 2}]}`},
	} {
		t.Run(name, func(t *testing.T) {
			testprogram.RunInParallel(t)
			compareWithCluster(t, fmt.Sprintf(simulatedStudyFormat, study...))
		})
	}
}

func loadSimulatedStudy(t *testing.T, studyText string) (*fedfencev1.CreateStudyRequest, *train.Spec, []*train.Table) {
	directory, random, rows := t.TempDir(), rand.New(rand.NewPCG(1, 1)), []byte("patient,age,pulse,ill\n")
	for row := range 400 {
		// Patient 0 has 80 rows, and the others have 4.
		age := 40 + random.IntN(50)
		rows = fmt.Appendf(rows, "%d,%d,%.1f,%d\n", max(0, row/4-19), age, 70+10*random.NormFloat64(), (age+random.IntN(30))/85)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "rows.csv"), rows, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "study.yaml"), []byte(studyText), 0o600))
	file, err := studyfile.LoadFile(filepath.Join(directory, "study.yaml"))
	require.NoError(t, err)
	request, err := file.BuildCreateRequest()
	require.NoError(t, err)
	model, err := tensor.ParseModel(request.GetInitialModel())
	require.NoError(t, err)
	spec, err := train.ParseSpec(model)
	require.NoError(t, err)
	terms, err := protocol.ParseTerms(request.GetTerms().GetDocument())
	require.NoError(t, err)
	_, tables, err := spec.LoadSubjects(filepath.Join(directory, "rows.csv"), "patient", terms.Criteria...)
	require.NoError(t, err)
	return request, spec, tables
}

func compareWithCluster(t *testing.T, studyText string) {
	const seed, versionCount = 11, 4
	request, spec, tables := loadSimulatedStudy(t, studyText)
	readTable := func(deviceIndex int) *train.Table { return tables[deviceIndex] }
	e := clustertest.NewExchange(t, clustertest.StartCluster(t, localcluster.Options{}))
	require.NoError(t, clustertest.NewRoleClient(t, e.Cluster, pki.RoleOperator).MarkBenchmarkCluster(e.Context))
	study := clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, request)

	var deviceIndexesByMandate, participations sync.Map
	devices, err := fleet.EnrollDevices(e.Context, fleet.Config{
		DeviceClient: clustertest.NewClient(t, e.Description, client.Options{StateDirectory: client.InMemory}), Registrar: e.Registrar, Reader: e.Auditor,
		Algorithm: protocol.Ed25519, Seed: seed, DropoutFraction: 0.1, MaxConnectionCount: 32,
		OnParticipation: func(p fleet.Participation) {
			if p.Round > 0 {
				deviceIndexesByMandate.Store(p.Mandate, uint32(p.DeviceIndex))
			}
			if key := (turn{p.Round, uint32(p.DeviceIndex)}); p.Uploaded {
				participations.Store(key, p)
			} else if p.Upload != nil {
				participations.LoadOrStore(key, p) // Only its acknowledgment may be missing.
			}
		},
	}, len(tables))
	require.NoError(t, err)
	require.NoError(t, devices.GrantMandates(e.Context, fleet.Study{Study: study, Spec: spec, ReadTable: readTable, VersionCount: versionCount}, nil))
	var versions []*fedfencev1.Version
	require.NoError(t, devices.RunTraining(e.Context, func(result *fleet.RoundResult) error {
		if result.Version != nil {
			versions = append(versions, result.Version)
		}
		return nil
	}))
	require.Len(t, versions, versionCount)

	// A round has one seed for each of its coordinators, and none without privacy.
	seedsByRound := readNoiseSeeds(t, e.Cluster)
	var plans []simulation.Plan
	simulated := &comparedDevices{Devices: simulation.NewTableDevices(len(tables), readTable), t: t, participations: &participations}
	replayPlans := func(plans []simulation.Plan) []byte {
		run, err := simulation.New(request, simulation.Config{Devices: simulated, Seed: seed, StudyID: study.GetId()})
		require.NoError(t, err)
		for _, plan := range plans {
			round, err := run.ReplayRound(e.Context, plan)
			require.NoError(t, err)
			require.Empty(t, round.AbortReason+round.FirstFailure)
		}
		hash := sha256.Sum256(run.GetModel())
		return hash[:]
	}
	for _, version := range versions {
		manifest, err := client.ParseManifest(version)
		require.NoError(t, err)
		plan := simulation.Plan{Number: version.GetRound()}
		for _, mandate := range manifest.ToArray() {
			index, _ := deviceIndexesByMandate.Load(mandate)
			plan.DeviceIndexes = append(plan.DeviceIndexes, index.(uint32))
		}
		for _, plan.NoiseSeed = range seedsByRound[plan.Number] {
			if bytes.Equal(version.GetModelHash(), replayPlans(append(plans, plan))) {
				break
			}
		}
		plans = append(plans, plan)
		require.Equal(t, version.GetModelHash(), replayPlans(plans), "version %d", version.GetNumber())
	}
	require.Positive(t, simulated.comparedCount)
	require.Equal(t, request.GetInitialQuery().GetKind(), versions[0].GetQueryKind())
}

type turn struct {
	round       uint64
	deviceIndex uint32
}

// comparedDevices take over the payload of each participation whose training timed out, because such
// a device uploads zeros. The error of an unacknowledged upload hides that of the training.
// Any other payload must equal the simulated one.
type comparedDevices struct {
	simulation.Devices
	t              *testing.T
	participations *sync.Map
	comparedCount  int
}

func isTrainingTimeout(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) || err != nil && strings.Contains(err.Error(), "trainer is still running")
}

func (d *comparedDevices) ComputeUploads(ctx context.Context, assignment *simulation.Assignment) ([]simulation.Upload, error) {
	uploads, err := d.Devices.ComputeUploads(ctx, assignment)
	for i := range uploads {
		key := turn{assignment.Task.Round, assignment.DeviceIndexes[i]}
		value, isRecorded := d.participations.Load(key)
		require.True(d.t, isRecorded, "%+v", key)
		if p := value.(fleet.Participation); !p.Uploaded || isTrainingTimeout(p.Err) {
			d.t.Logf("%+v: %v", key, p.Err)
			uploads[i].Payload = p.Upload.Payload
		} else {
			d.comparedCount++
			require.True(d.t, bytes.Equal(p.Upload.Payload, uploads[i].Payload), "payload of %+v, with the error %v", key, p.Err)
		}
	}
	return uploads, err
}

func readNoiseSeeds(t *testing.T, servers *localcluster.Cluster) map[uint64][]privacy.Seed {
	seedsByRound := map[uint64][]privacy.Seed{}
	for _, path := range servers.ListNoiseSeedFiles() {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		records, err := privacy.ReadSeedRecords(bytes.NewReader(text))
		require.NoError(t, err)
		for _, record := range records {
			seedsByRound[record.Round] = append(seedsByRound[record.Round], record.Seed)
		}
	}
	return seedsByRound
}
