package aging

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Three tenths of the Commons' patients, mandates and versions, in studies like its "chronic" ones.
const (
	patientCount  = 600_000
	studyCount    = 12
	enrolledCount = 80_000
	roundDuration = 3 * time.Minute
	// churnCount patients revoke and grant again in each round, which is 1% a day.
	churnCount     = 12
	parameterCount = 4096
)

var (
	scope   = protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Compensation: 5, Currency: "USD"}
	holders = []*fedfencev1.ModelHolder{{RaftId: 1, Incarnation: 1}}
)

func getModel(study uint32, version uint64) []byte {
	return fmt.Append(make([]byte, 4*parameterCount), study, version)
}

func getModelHash(study uint32, version uint64) []byte {
	return new(sha256.Sum256(getModel(study, version)))[:]
}

func getPatient(b *testing.B, index int) (protocol.PatientID, *protocol.PrivateKey) {
	seed := sha256.Sum256(fmt.Append(nil, index))
	key, err := protocol.NewPrivateKey(protocol.Ed25519, seed)
	require.NoError(b, err)
	return protocol.PatientID(seed[:]), key
}

// generator writes a replica's data without Raft, at cluster version 1, and then migrates it.
type generator struct {
	b      *testing.B
	config *node.Config
	state  *statemachine.Ledger
	time   time.Time
	// active has the mandates of each study that have not ended.
	active [studyCount + 1]roaring.Bitmap
}

func (g *generator) applyEntry(entry statemachine.Entry) {
	entry.Index, entry.Term, entry.TimeMs, entry.ClockConfirmed = g.state.GetState().AppliedIndex+1, statemachine.ReplayTerm, g.time.UnixMilli(), true
	results, err := g.state.ApplyEntry(entry)
	require.NoError(g.b, err)
	for _, result := range results {
		require.Empty(g.b, result.GetRejection().GetMessage())
		for _, ended := range result.GetRecord().GetEnded() {
			g.active[ended.GetStudyId()].Remove(ended.GetIndex())
		}
		if granted := result.GetRecord().GetGranted(); granted != nil {
			g.active[granted.GetStudyId()].Add(granted.GetIndex())
		}
	}
}

func (g *generator) applyRequest(command *fedfencev1.Command) {
	command.RequestId, command.Actor = new(protocol.NewID())[:], "aggregator-0"
	g.applyEntry(statemachine.Entry{Commands: []*fedfencev1.Command{command}})
}

func (g *generator) addPatient(index int) {
	id, key := getPatient(g.b, index)
	enroll := &fedfencev1.Enroll{PatientId: id[:], PublicKey: key.PublicKey()}
	g.grantMandates(index, &fedfencev1.Command{Actor: "registrar", Kind: &fedfencev1.Command_Enroll{Enroll: enroll}}, 0)
}

func (g *generator) newHeader(patient protocol.PatientID) protocol.Header {
	return protocol.Header{Cluster: g.config.Cluster.ID, Nonce: protocol.NewID(), Patient: patient, KeyGeneration: 1}
}

func (g *generator) replaceMandates(index int) {
	id, key := getPatient(g.b, index)
	signed, err := client.Sign(&protocol.Revocation{Header: g.newHeader(id)}, key)
	require.NoError(g.b, err)
	g.grantMandates(index, &fedfencev1.Command{Kind: &fedfencev1.Command_Revocation{Revocation: signed}}, g.state.GetState().Position+1)
}

// grantMandates applies firstCommand, and then the grants of the patient with the given index.
func (g *generator) grantMandates(index int, firstCommand *fedfencev1.Command, previousPosition uint64) {
	id, key := getPatient(g.b, index)
	commands := []*fedfencev1.Command{firstCommand}
	for study := range studyCount {
		if (index+study*patientCount/studyCount)%patientCount < enrolledCount {
			signed, err := client.Sign(&protocol.Grant{
				Header: g.newHeader(id), PreviousPosition: previousPosition,
				Study: uint32(study + 1), Scope: scope, ExpiryMs: 1 << 42, DeviceKeys: []protocol.PublicKey{key.PublicKey()},
			}, key)
			require.NoError(g.b, err)
			commands = append(commands, &fedfencev1.Command{Kind: &fedfencev1.Command_Grant{Grant: signed}})
		}
	}
	g.applyEntry(statemachine.Entry{Commands: commands})
}

// publishVersion includes each mandate with probability 3/16.
func (g *generator) publishVersion(study uint32, round uint64) {
	words := make([]uint64, g.active[study].Maximum()/64+1)
	for i := range words {
		first, second := rand.Uint64(), rand.Uint64()
		words[i] = (first | rand.Uint64()) & second & rand.Uint64()
	}
	manifest := roaring.And(roaring.FromDense(words, false), &g.active[study])
	g.applyRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: study, Epoch: 1, Round: round}}})
	g.applyRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{
		StudyId: study, Epoch: 1, Round: round, ParentVersion: round - 1, ModelHash: getModelHash(study, round), ModelHolders: holders,
		Manifest: consent.MarshalBitmap(manifest), TotalWeight: manifest.GetCardinality(), Counts: &fedfencev1.RoundCounts{},
	}}})
}

func openLedger(b *testing.B, config *node.Config) *statemachine.Ledger {
	directory := filepath.Join(config.DataDirectory, storage.StateDirectoryName)
	state, err := statemachine.Open(statemachine.Options{Directory: directory, Cluster: config.Cluster.ID})
	require.NoError(b, err)
	return state
}

func generateData(b *testing.B, config *node.Config, age time.Duration) {
	state := openLedger(b, config)
	defer func() { require.NoError(b, state.Close()) }()
	g := &generator{b: b, config: config, state: state, time: time.Now().Add(-age)}
	g.applyEntry(statemachine.Entry{Membership: &fedfencev1.Membership{Members: []*fedfencev1.Member{{RaftId: 1, Incarnation: 1, Voter: true}}}})
	for study := uint32(1); study <= studyCount; study++ {
		g.applyRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_CreateStudy{CreateStudy: &fedfencev1.CreateStudy{
			Name: fmt.Sprint("study", study), Terms: &fedfencev1.Terms{Scope: consent.ConvertScopeToProto(scope)},
			ParameterCount: parameterCount, ModelHash: getModelHash(study, 0),
			ModelHolders: holders, Config: &fedfencev1.RoundConfig{DurationMs: uint32(roundDuration.Milliseconds()), CohortSize: 22_000, MinContributorCount: 1, ClipNorm: 1},
		}}})
		g.applyRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_AcquireEpoch{AcquireEpoch: &fedfencev1.AcquireEpoch{StudyId: study}}})
	}
	for index := range patientCount {
		g.addPatient(index)
	}
	roundCount := uint64(age / roundDuration)
	for round := range roundCount {
		g.time = g.time.Add(roundDuration)
		for range churnCount {
			g.replaceMandates(rand.IntN(patientCount))
		}
		for study := range uint32(studyCount) {
			g.publishVersion(study+1, round+1)
		}
	}

	g.reportSnapshotSize("unmigrated-snapshot-MB")
	start := time.Now()
	g.applyEntry(statemachine.Entry{ClusterVersion: statemachine.MaxClusterVersion})
	// The migration has ended once no segment has appeared for idleDuration.
	const idleDuration = 30 * time.Second
	segmentCount, lastTime := 0, start
	waitUntil(b, func() bool {
		if count := len(state.ListSegments()); count > segmentCount {
			segmentCount, lastTime = count, time.Now()
		}
		return time.Since(lastTime) > idleDuration
	})
	b.ReportMetric(lastTime.Sub(start).Seconds(), "migration-s")
	g.writeModels()
	g.reportSnapshotSize("snapshot-MB")
	b.ReportMetric(float64(len(state.ListAllSegments())), "segments")
}

func (g *generator) writeModels() {
	readModel := func(_ context.Context, study uint32, version uint64) ([]byte, error) {
		return getModel(study, version), nil
	}
	models, err := modelstore.Open(modelstore.Config{
		FS: vfs.Default, Directory: filepath.Join(g.config.DataDirectory, node.ModelDirectoryName),
		Ledger: g.state, Archive: g.state, Logger: g.config.Logger,
		ListPeers: func() []modelstore.Peer { return []modelstore.Peer{readModel} }, CheckDiskSpace: func(int64) error { return nil },
	})
	require.NoError(g.b, err)
	require.NoError(g.b, models.DeleteEndedCandidates())
	require.NoError(g.b, models.RepairNewVersions(g.b.Context()))
	require.NoError(g.b, models.ArchiveModels(g.b.Context()))
	require.NoError(g.b, models.SaveProgress())
}

func (g *generator) reportSnapshotSize(unit string) {
	directory := filepath.Join(g.config.DataDirectory, "checkpoint")
	_, err := g.state.CreateCheckpoint(g.b.Context(), directory)
	require.NoError(g.b, err)
	var sizeBytes int64
	require.NoError(g.b, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		sizeBytes += info.Size()
		return err
	}))
	require.NoError(g.b, vfs.Default.RemoveAll(directory))
	g.b.ReportMetric(float64(sizeBytes)/1e6, unit)
}
