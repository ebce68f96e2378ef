package statemachine

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const archivableBlockCount = 2

// newAgedMachine returns a ledger at cluster version 1, with archivableBlockCount blocks to migrate.
func newAgedMachine(t *testing.T) *machine {
	m := newMachine(t)
	t.Cleanup(func() { require.NoError(t, m.ledger.Close()) })
	m.applyOperations(t, true, m.newWrite(t, 0, 1, &scopes[0], 1<<40))
	for step := range (archivableBlockCount + archive.RetainedBlockCount) * auditindex.BlockSize {
		if patient := 1 + step/50%3; step%50 == 0 {
			m.applyOperations(t, true, m.newWrite(t, patient, 1, &scopes[0], 1<<40), m.newWrite(t, 1+patient%3, 1, nil, 0))
		}
		m.publishVersion(t, 1)
	}
	require.Eventually(t, func() bool {
		blockCount, _ := auditindex.ReadBlockCount(m.ledger.current.Load().db, 1)
		return blockCount == archivableBlockCount+archive.RetainedBlockCount
	}, time.Minute, time.Millisecond)
	require.NoError(t, m.ledger.Close())
	m.openLedger(t)
	require.Empty(t, m.ledger.ListSegments(), "a replica of cluster version 1 could not read this state")
	return m
}

func (m *machine) waitForSegments(t *testing.T) {
	require.Eventually(t, func() bool { return len(m.ledger.ListSegments()) == archivableBlockCount }, time.Minute, time.Millisecond)
}

// describeHistory returns the first size leaves, every root hash, and study 1's manifests.
func describeHistory(t *testing.T, l *Ledger, size uint64) [][]byte {
	values, err := l.ListLeaves(0, size, math.MaxInt)
	require.NoError(t, err)
	for position := range size {
		root, err := l.GetTreeHash(position + 1)
		require.NoError(t, err)
		values = append(values, root[:])
	}
	for number := range l.ListStudies()[0].GetHeadVersion() {
		version, err := l.GetVersion(1, number+1)
		require.NoError(t, err)
		values = append(values, version.GetManifest())
	}
	return values
}

func TestMigrationSurvivesACrashAtEveryWrite(t *testing.T) {
	testprogram.SkipIfShort(t)
	m := newAgedMachine(t)
	size := m.ledger.GetState().Position
	expected := describeHistory(t, m.ledger, size)
	require.NoError(t, m.ledger.Close())

	var mutex sync.Mutex
	var survivors []*vfs.MemFS
	options, random := m.ledger.options, rand.New(rand.NewPCG(1, 2))
	options.FS = errorfs.Wrap(m.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 100} {
				survivors = append(survivors, m.fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	}))
	var err error
	m.ledger, err = Open(options)
	require.NoError(t, err)
	m.upgradeLedger(t)
	m.waitForSegments(t)
	expectedSegments := m.ledger.ListSegments()
	require.NoError(t, m.ledger.Close())

	for _, m.fileSystem = range append(survivors, m.fileSystem.CrashClone(vfs.CrashCloneCfg{})) {
		m.openLedger(t)
		m.reapplyEntries(t)
		m.waitForSegments(t)
		require.Equal(t, expectedSegments, m.ledger.ListSegments())
		require.Equal(t, expected, describeHistory(t, m.ledger, size))
		m.compareAudits(t, 50)
		require.NoError(t, m.ledger.Close())
	}
}

func TestSnapshotWorksWithoutItsSegments(t *testing.T) {
	m := newAgedMachine(t)
	m.upgradeLedger(t)
	m.waitForSegments(t)
	source, options := m.ledger, m.ledger.options
	state, err := source.CreateCheckpoint(t.Context(), "checkpoint")
	require.NoError(t, err)
	options.Directory = "wiped"
	wiped, err := Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, wiped.Close()) }()
	require.NoError(t, wiped.RestoreCheckpoint("checkpoint", state.AppliedIndex))

	records, err := source.ListRecords(0, state.Position, math.MaxInt)
	require.NoError(t, err)
	original := records[slices.IndexFunc(records, func(record *fedfencev1.Record) bool { return record.GetCommand().GetPublish() != nil })]
	altered := proto.CloneOf(original.GetCommand())
	altered.GetPublish().Manifest = records[len(records)-1].GetCommand().GetPublish().GetManifest()
	results, err := wiped.ApplyEntry(Entry{Index: state.AppliedIndex + 1, Commands: []*fedfencev1.Command{original.GetCommand(), altered, m.newWrite(t, 0, 1, nil, 0).command}})
	require.NoError(t, err)
	require.True(t, proto.Equal(original, results[0].GetRecord()))
	require.Equal(t, reasonAlreadyExists, results[1].GetRejection().GetReason(), results[1])
	require.Len(t, results[2].GetRecord().GetEnded(), 1)
	_, err = wiped.SendChanges(t.Context(), 1, func(*fedfencev1.FollowResponse) error { return nil })
	require.NoError(t, err)
	_, err = wiped.ProveInclusion(original.GetPosition()+1, state.Position)
	require.NoError(t, err)
	page, err := wiped.GetAudit(t.Context(), protocol.PatientID{}, 0, 0, nil)
	require.NoError(t, err)
	require.Len(t, page.GetContributions(), reader.DefaultFirstPageSize)
	require.Equal(t, m.log.getHeadVersion(1), page.GetMandates()[0].GetContributionCount())

	_, auditErr := wiped.GetAudit(t.Context(), protocol.PatientID{}, 0, 0, page.GetNextPageToken())
	_, versionErr := wiped.GetVersion(1, 1)
	_, exportErr := wiped.ListRecords(0, state.Position, math.MaxInt)
	for _, err := range []error{auditErr, versionErr, exportErr} {
		require.ErrorAs(t, err, new(*segment.MissingError))
	}
	for _, reference := range wiped.ListSegments() {
		data, err := source.GetSegmentStore().ReadRange(reference.Hash, 0, int64(reference.SizeBytes))
		require.NoError(t, err)
		require.NoError(t, wiped.GetSegmentStore().WriteSegment(reference, data))
	}
	require.Equal(t, describeHistory(t, source, state.Position), describeHistory(t, wiped, state.Position))
}

func TestArchivedTilesAgreeWithTheManifests(t *testing.T) {
	g := newSmallStudy(t, 600)
	for range (archive.RetainedBlockCount + 2) * auditindex.BlockSize {
		g.publishVersion()
	}
	require.Eventually(t, func() bool { return len(g.ledger.ListSegments()) == 2 }, time.Minute, time.Millisecond)
	tables := describeTables(g.ledger.current.Load(), g.patients)
	require.NoError(t, g.ledger.Close())
	g.openLedger()
	require.Equal(t, tables, describeTables(g.ledger.current.Load(), g.patients))
	expected := make([][]uint64, len(g.patients))
	for number := g.versionCount; number > 0; number-- {
		version, err := g.ledger.GetVersion(1, number)
		require.NoError(t, err)
		manifest, err := consent.ParseBitmap(version.GetManifest())
		require.NoError(t, err)
		for _, index := range manifest.ToArray() {
			expected[index] = append(expected[index], number)
		}
	}
	for index, patient := range g.patients {
		page, err := g.ledger.GetAudit(t.Context(), patient, 0, reader.MaxAuditPageSize, nil)
		require.NoError(t, err)
		var actual []uint64
		for _, contribution := range page.GetContributions() {
			actual = append(actual, contribution.GetVersion())
		}
		require.Equal(t, expected[index], actual)
	}
}

func TestNewLedgerReadsTheSegmentsOfADamagedOne(t *testing.T) {
	m := newAgedMachine(t)
	m.upgradeLedger(t)
	m.waitForSegments(t)
	state, err := m.ledger.CreateCheckpoint(t.Context(), "checkpoint")
	require.NoError(t, err)
	expected := describeHistory(t, m.ledger, state.Position)
	require.NoError(t, m.ledger.Close())
	require.NoError(t, m.fileSystem.Rename("state", "damaged"))
	require.NoError(t, MoveSegments(m.fileSystem, "damaged", "state"))
	m.openLedger(t)
	require.NoError(t, m.ledger.RestoreCheckpoint("checkpoint", state.AppliedIndex))
	require.Equal(t, expected, describeHistory(t, m.ledger, state.Position))
}

func TestGapsBetweenModelSegmentsSurviveARestartAndASnapshot(t *testing.T) {
	m := newAgedMachine(t)
	m.upgradeLedger(t)
	m.waitForSegments(t)
	archiveBlocks := func(ledger *Ledger, firstVersions ...uint64) {
		for _, first := range firstVersions {
			require.NoError(t, ledger.ArchiveModels(1, first, &[auditindex.BlockSize][]byte{{byte(first / auditindex.BlockSize)}}, 0))
		}
		_, err := ledger.FlushEntries(t.Context())
		require.NoError(t, err)
	}
	requireUnarchived := func(ledger *Ledger, expectedVersions map[uint64]uint64) {
		for version, expected := range expectedVersions {
			require.Equal(t, expected, ledger.FindUnarchivedVersion(1, version), "version is %d", version)
		}
	}
	archiveBlocks(m.ledger, 65, 257)
	require.NoError(t, m.ledger.Close())
	m.openLedger(t)
	requireUnarchived(m.ledger, map[uint64]uint64{0: 0, 1: 1, 64: 64, 65: 129, 128: 129, 256: 256, 257: 321, 400: 400})
	firstModels, err := m.ledger.ListModelSegments()
	require.NoError(t, err)
	require.Len(t, firstModels, 2)

	state, err := m.ledger.CreateCheckpoint(t.Context(), "checkpoint")
	require.NoError(t, err)
	options := m.ledger.options
	options.Directory = "recipient"
	recipient, err := Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, recipient.Close()) }()
	archiveBlocks(recipient, 1, 193, 385)
	require.NoError(t, recipient.RestoreCheckpoint("checkpoint", state.AppliedIndex))
	requireUnarchived(recipient, map[uint64]uint64{1: 129, 193: 321, 385: 449})
	model, err := recipient.ReadArchivedModel(1, 193)
	require.NoError(t, err)
	require.Equal(t, []byte{3}, model)
	archiveBlocks(recipient, 129)
	requireUnarchived(recipient, map[uint64]uint64{1: 321})
}
