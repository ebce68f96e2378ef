package backup

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of generated survivors")
	seedCount = flag.Uint64("seed-count", 8, "the number of seeds of generated survivors")
)

// generatedRoundCount gives two segments of records, and one each of versions and rounds.
const generatedRoundCount = 1230

// generateModel is the same for most versions, which saves their files.
func generateModel(version uint64) []byte {
	if version%auditindex.BlockSize != 0 && version < generatedRoundCount-3 {
		version = 1
	}
	model, _ := tensor.BuildModel([]tensor.Tensor{{Name: "weight"}}, []float32{float32(version)}, nil)
	return model
}

func hashGeneratedModel(version uint64) []byte { return new(sha256.Sum256(generateModel(version)))[:] }

// generateLog ends with two entries for each round: its opening and its publication.
func generateLog(t *testing.T, cluster protocol.ClusterID) (entries []statemachine.Entry) {
	addEntry := func(entry statemachine.Entry) {
		entry.Index, entry.Term, entry.ClockConfirmed = uint64(len(entries)+1), statemachine.ReplayTerm, true
		entry.TimeMs = int64(entry.Index) * time.Minute.Milliseconds()
		entries = append(entries, entry)
	}
	addRequest := func(command *fedfencev1.Command) {
		command.RequestId, command.Actor = new(protocol.NewID())[:], "aggregator-0"
		addEntry(statemachine.Entry{Commands: []*fedfencev1.Command{command}})
	}
	scope := protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Compensation: 5, Currency: "USD"}
	holders, patient := []*fedfencev1.ModelHolder{{RaftId: 1, Incarnation: 1}}, protocol.PatientID{1}
	addEntry(statemachine.Entry{Membership: &fedfencev1.Membership{Members: []*fedfencev1.Member{{RaftId: 1, Incarnation: 1, Voter: true}}}})
	addRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_CreateStudy{CreateStudy: &fedfencev1.CreateStudy{
		Name: "study", Terms: &fedfencev1.Terms{Scope: consent.ConvertScopeToProto(scope)}, ParameterCount: 1, ModelHash: hashGeneratedModel(0),
		ModelHolders: holders, Config: &fedfencev1.RoundConfig{DurationMs: 180_000, CohortSize: 1, MinContributorCount: 1, ClipNorm: 1},
	}}})
	addRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_AcquireEpoch{AcquireEpoch: &fedfencev1.AcquireEpoch{StudyId: 1}}})
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	grant, err := client.Sign(&protocol.Grant{
		Header: protocol.Header{Cluster: cluster, Nonce: protocol.NewID(), Patient: patient, KeyGeneration: 1},
		Study:  1, Scope: scope, ExpiryMs: 1 << 42, DeviceKeys: []protocol.PublicKey{key.PublicKey()},
	}, key)
	require.NoError(t, err)
	addEntry(statemachine.Entry{Commands: []*fedfencev1.Command{
		{Actor: "registrar", Kind: &fedfencev1.Command_Enroll{Enroll: &fedfencev1.Enroll{PatientId: patient[:], PublicKey: key.PublicKey()}}},
		{Kind: &fedfencev1.Command_Grant{Grant: grant}},
	}})
	addEntry(statemachine.Entry{ClusterVersion: statemachine.MaxClusterVersion})
	for round := uint64(1); round <= generatedRoundCount; round++ {
		addRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: 1, Epoch: 1, Round: round}}})
		addRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{
			StudyId: 1, Epoch: 1, Round: round, ParentVersion: round - 1, ModelHash: hashGeneratedModel(round), ModelHolders: holders,
			Manifest: consent.MarshalBitmap(roaring.BitmapOf(0)), TotalWeight: 1, Counts: &fedfencev1.RoundCounts{},
		}}})
	}
	return entries
}

// formatRoundPath names the candidate of round that has the generated model of version.
func formatRoundPath(round, version uint64) string {
	return fmt.Sprintf("studies/1/0/%d/%d-%x", round/256, round, hashGeneratedModel(version))
}

func writeModelFile(t *testing.T, config *node.Config, relativePath string, data []byte) {
	path := filepath.Join(config.DataDirectory, node.ModelDirectoryName, relativePath)
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), directoryMode), os.WriteFile(path, data, fileMode)))
}

// generatedSurvivor has staged the model of openRound, and lacks its publication.
type generatedSurvivor struct {
	openRound uint64
	// maxSegmentCount stops the archival early, as another schedule would.
	maxSegmentCount int64
	isLost          func() bool
}

// writeReplica returns the hexadecimal hashes of the models of which the survivor has a copy.
func (s generatedSurvivor) writeReplica(t *testing.T, config *node.Config, entries []statemachine.Entry) (modelHashes []string) {
	config.Logger = slog.New(slog.DiscardHandler)
	var segmentCount atomic.Int64
	var isApplied atomic.Bool
	stateDirectory := filepath.Join(config.DataDirectory, storage.StateDirectoryName)
	state, err := statemachine.Open(statemachine.Options{Directory: stateDirectory, Cluster: config.Cluster.ID, Logger: config.Logger, CheckDiskSpace: func(uint64) error {
		if !isApplied.Load() || segmentCount.Add(1) > s.maxSegmentCount {
			return os.ErrPermission
		}
		return nil
	}})
	require.NoError(t, err)
	for _, entry := range entries[:len(entries)-1-2*int(generatedRoundCount-s.openRound)] {
		_, err := state.ApplyEntry(entry)
		require.NoError(t, err)
	}
	require.Equal(t, s.openRound-1, state.ListStudies()[0].GetHeadVersion())
	// No segment is written before the archiver has seen the last entry, so their order depends only on the seed.
	for range 2 {
		if err := state.AwaitArchival(t.Context()); !errors.Is(err, os.ErrPermission) {
			require.NoError(t, err)
		}
		isApplied.Store(true)
	}
	var lost []segment.Reference
	for _, reference := range state.ListSegments() {
		// Most segments have manifests, and would otherwise hide every other loss.
		if s.isLost() && (reference.TimeMs == segment.PinnedTimeMs || s.isLost()) {
			lost = append(lost, reference)
		}
	}
	archivedVersion, archivableVersion := state.GetModelArchiveRange(1)
	for ; archivedVersion < archivableVersion && segmentCount.Load() < s.maxSegmentCount; archivedVersion += auditindex.BlockSize {
		var models [auditindex.BlockSize][]byte
		for offset := range models {
			models[offset] = generateModel(archivedVersion + 1 + uint64(offset))
		}
		require.NoError(t, state.ArchiveModels(1, archivedVersion+1, &models, 1))
		if references := state.ListAllSegments(); s.isLost() {
			lost = append(lost, references[len(references)-1])
		} else {
			modelHashes = append(modelHashes, fmt.Sprintf("%x", hashGeneratedModel(archivedVersion+auditindex.BlockSize)))
		}
	}
	for round := archivedVersion + 1; round <= s.openRound; round++ {
		if hash := fmt.Sprintf("%x", hashGeneratedModel(round)); !s.isLost() {
			writeModelFile(t, config, formatRoundPath(round, round), generateModel(round))
			modelHashes = append(modelHashes, hash)
		}
	}
	appliedIndex, err := state.FlushEntries(t.Context())
	require.NoError(t, errors.Join(err, state.Close()))
	for _, reference := range lost {
		require.NoError(t, os.Remove(filepath.Join(stateDirectory, "segments", reference.Hash.String())))
	}
	require.NoError(t, replica.BootstrapFromState(vfs.Default, config.DataDirectory, config.Name, config.Cluster.ID, config.ListLedgerMembers(), appliedIndex))
	return modelHashes
}

// restoredHistory describes what a restore lacks.
type restoredHistory struct {
	Position                    uint64
	LostPositions, LostVersions []uint64
	LostModels                  []string
}

func readRestoredHistory(t *testing.T, directory string) restoredHistory {
	manifest, err := verifyFiles(t.Context(), directory, ignoreStage)
	require.NoError(t, err)
	history := restoredHistory{Position: manifest.Position}
	require.NoError(t, runWithState(t.TempDir(), manifest.getInitialCluster(), func(state *statemachine.Ledger) error {
		_, err := manifest.rebuildState(t.Context(), directory, t.TempDir(), state, ignoreStage)
		require.NoError(t, err)
		for position := range manifest.Position {
			if _, err := state.ListRecords(position, position+1, 1); err != nil {
				history.LostPositions = append(history.LostPositions, position+1)
			}
		}
		for number := range state.ListStudies()[0].GetHeadVersion() + 1 {
			versions, err := state.ListVersions(1, number, 1)
			if err != nil {
				history.LostVersions = append(history.LostVersions, number)
			} else if model := (modelReference{hash: protocol.Hash(versions[0].GetModelHash())}); manifest.isLost(model) {
				history.LostModels = append(history.LostModels, fmt.Sprintf("%x", model.hash[:]))
			} else {
				require.FileExists(t, getModelPath(directory, model.hash))
			}
		}
		return nil
	}))
	return history
}

func TestGeneratedSurvivorsGiveOneResultInEveryOrderAndRepetition(t *testing.T) {
	testprogram.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, cluster := rand.New(rand.NewPCG(seed, 0)), nodetest.NewCluster(t, 3, 1)
			entries := generateLog(t, cluster.Description.ID)
			var modelHashes []string
			for index, config := range cluster.Ledgers {
				lossPercent, damage := []int{0, 25, 50, 50}[random.IntN(4)], rand.New(rand.NewPCG(seed, uint64(index+1)))
				survivor := generatedSurvivor{
					openRound:       []uint64{320, 704, 1216, generatedRoundCount - 1, generatedRoundCount, generatedRoundCount}[random.IntN(6)],
					maxSegmentCount: random.Int64N(60), isLost: func() bool { return damage.IntN(100) < lossPercent },
				}
				t.Logf("survivor %d: round %d, at most %d segments, %d%% loss", index, survivor.openRound, survivor.maxSegmentCount, lossPercent)
				modelHashes = append(modelHashes, survivor.writeReplica(t, config, entries)...)
			}
			var results []restoredHistory
			for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}, slices.Concat(random.Perm(3), random.Perm(3))} {
				directory := t.TempDir()
				for _, index := range order {
					_, err := mergeReplica(t.Context(), directory, cluster.Ledgers[index], ignoreStage)
					require.NoError(t, err, order)
				}
				results = append(results, readRestoredHistory(t, directory))
				require.Equal(t, results[0], results[len(results)-1], order)
			}
			for _, hash := range results[0].LostModels {
				require.False(t, slices.Contains(modelHashes, hash), "a survivor has the lost model %s", hash)
			}
		})
	}
}

func TestBackupFailsWithoutAnyFileOfItsSnapshot(t *testing.T) {
	cluster, directory, random := nodetest.NewCluster(t, 1, 1), t.TempDir(), rand.New(rand.NewPCG(1, 1))
	generatedSurvivor{704, 100, func() bool { return random.IntN(3) > 0 }}.writeReplica(t, cluster.Ledgers[0], generateLog(t, cluster.Description.ID))
	_, err := mergeReplica(t.Context(), directory, cluster.Ledgers[0], ignoreStage)
	require.NoError(t, err)
	paths, err := filepath.Glob(getSnapshotPath(directory, "*"))
	require.NoError(t, err)
	require.Greater(t, len(paths), 2, "the state, the index and a segment")
	for _, path := range paths {
		require.NoError(t, os.Rename(path, path+".moved"))
		_, err := updateManifest(t.Context(), directory, cluster.Description, func(*Manifest) error { return nil })
		require.ErrorContains(t, err, path)
		require.NoError(t, os.Rename(path+".moved", path))
	}
}

func TestStagedDerivationAndInitialModelWaitForTheirRecords(t *testing.T) {
	const round = generatedRoundCount - 1
	cluster, directory := nodetest.NewCluster(t, 3, 1), t.TempDir()
	entries := generateLog(t, cluster.Description.ID)
	testLog{"-", []uint64{2}, 0}.writeReplica(t, cluster.Ledgers[0], nil)
	for index, config := range cluster.Ledgers[1:] {
		generatedSurvivor{round + uint64(index), 0, func() bool { return true }}.writeReplica(t, config, entries)
	}
	derivation, err := proto.Marshal(&fedfencev1.ModelDerivation{TotalWeight: 1, TermHashes: [][]byte{{0}}, LastTerm: tensor.Sum{tensor.MaxQuantized}.PackValues()})
	require.NoError(t, err)
	writeModelFile(t, cluster.Ledgers[0], fmt.Sprintf("initial/00-%x", hashGeneratedModel(0)), generateModel(0))
	writeModelFile(t, cluster.Ledgers[1], formatRoundPath(round-1, round-1), generateModel(round-1))
	writeModelFile(t, cluster.Ledgers[1], formatRoundPath(round, round)+"-00.derivation1", derivation)
	writeModelFile(t, cluster.Ledgers[1], formatRoundPath(round, 2*round), generateModel(2*round))
	for _, config := range cluster.Ledgers {
		_, err := mergeReplica(t.Context(), directory, config, ignoreStage)
		require.NoError(t, err)
	}
	for _, version := range []uint64{0, round} {
		require.FileExists(t, getModelPath(directory, protocol.Hash(hashGeneratedModel(version))), version)
	}
	candidates, err := os.ReadDir(filepath.Join(directory, "candidates"))
	require.NoError(t, err)
	require.Empty(t, candidates, "the unpublished candidate is deleted")
}
