package modelstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const (
	studyID   = 1
	studyName = "arrhythmia"
)

var (
	initialModel   = []byte("initial model")
	errUnreachable = errors.New("peer is unreachable")
)

// fakeLedger holds at most one study.
type fakeLedger struct {
	mutex    sync.Mutex
	study    *fedfencev1.Study
	rounds   []*fedfencev1.Round
	versions []*fedfencev1.Version
}

func (l *fakeLedger) ListStudies() []*fedfencev1.Study {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.study == nil {
		return nil
	}
	return []*fedfencev1.Study{proto.CloneOf(l.study)}
}

func getPage[T any](items []T, offset uint64, limit int) []T {
	items = items[min(offset, uint64(len(items))):]
	return slices.Clone(items[:min(limit, len(items))])
}

func (l *fakeLedger) ListRounds(_ uint32, firstNumber uint64, limit int) ([]*fedfencev1.Round, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return getPage(l.rounds, firstNumber-1, limit), nil
}

func (l *fakeLedger) ListVersions(_ uint32, firstNumber uint64, limit int) ([]*fedfencev1.Version, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return getPage(l.versions, firstNumber, limit), nil
}

func (l *fakeLedger) createStudy(model []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hash := sha256.Sum256(model)
	l.study = &fedfencev1.Study{Id: studyID, Name: studyName}
	l.versions = []*fedfencev1.Version{{StudyId: studyID, ModelHash: hash[:]}}
}

func (l *fakeLedger) openRound() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	round := &fedfencev1.Round{Number: uint64(len(l.rounds) + 1), State: fedfencev1.RoundState_ROUND_STATE_OPEN, ParentVersion: l.study.HeadVersion}
	l.rounds, l.study.LastRound = append(l.rounds, round), round
	return round.Number
}

// endRound publishes model, or aborts the round if model is nil.
func (l *fakeLedger) endRound(model []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	round := proto.CloneOf(l.study.LastRound)
	round.State = fedfencev1.RoundState_ROUND_STATE_ABORTED
	if model != nil {
		hash := sha256.Sum256(model)
		round.State = fedfencev1.RoundState_ROUND_STATE_PUBLISHED
		l.study.HeadVersion++
		l.versions = append(l.versions, &fedfencev1.Version{StudyId: studyID, Number: l.study.HeadVersion, Round: round.Number, ModelHash: hash[:]})
	}
	l.rounds[len(l.rounds)-1], l.study.LastRound = round, round
}

// fixture is a Store on a crashable file system that counts and intercepts operations.
type fixture struct {
	*Store
	t              *testing.T
	ledger         *fakeLedger
	fs             *vfs.MemFS
	peers          []Peer
	diskErr        error
	operationCount atomic.Int64
	intercept      func(errorfs.Op) error
}

func newFixture(t *testing.T, ledger *fakeLedger) *fixture {
	f := &fixture{t: t, ledger: ledger, fs: vfs.NewCrashableMem()}
	f.openStore()
	return f
}

// newStudyFixture returns a fixture whose study has version 0.
func newStudyFixture(t *testing.T) *fixture {
	f := newFixture(t, new(fakeLedger))
	require.NoError(t, f.StageInitialModel(studyName, initialModel))
	f.ledger.createStudy(initialModel)
	return f
}

func (f *fixture) openStore() {
	var err error
	f.Store, err = Open(Config{
		FS: errorfs.Wrap(f.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			f.operationCount.Add(1)
			if f.intercept != nil {
				return f.intercept(operation)
			}
			return nil
		})),
		Directory: "/models", Ledger: f.ledger, Logger: slog.New(slog.DiscardHandler),
		ListPeers:      func() []Peer { return f.peers },
		CheckDiskSpace: func(int64) error { return f.diskErr },
	})
	require.NoError(f.t, err)
}

// crashAndReopen discards every write that was not fsynced.
func (f *fixture) crashAndReopen() {
	f.fs = f.fs.CrashClone(vfs.CrashCloneCfg{})
	f.openStore()
}

// countSyncs returns a counter of the fsyncs from now on.
func (f *fixture) countSyncs() *int {
	syncCount := 0
	f.intercept = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			syncCount++
		}
		return nil
	}
	return &syncCount
}

func (f *fixture) publishModel(model []byte) {
	require.NoError(f.t, f.StageModel(studyID, f.ledger.openRound(), model))
	f.ledger.endRound(model)
}

func (f *fixture) fetchModel(_ context.Context, studyID uint32, version uint64) ([]byte, error) {
	return f.ReadLocal(studyID, version)
}

func (f *fixture) requireLocalModel(version uint64, expected []byte) {
	f.t.Helper()
	model, err := f.ReadLocal(studyID, version)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, model)
}

func (f *fixture) getModelPath(version uint64) string {
	model, err := f.getCommittedModel(studyID, version)
	require.NoError(f.t, err)
	return model.path
}

func (f *fixture) overwriteFile(path, content string) {
	require.NoError(f.t, f.files.WriteFile(path, []byte(content)))
}

// listContents returns the content of every file under directory, except the progress file.
func (f *fixture) listContents(directory string) []string {
	names, err := f.fs.List(directory)
	require.NoError(f.t, err)
	var contents []string
	for _, name := range names {
		path := f.fs.PathJoin(directory, name)
		info, err := f.fs.Stat(path)
		require.NoError(f.t, err)
		if info.IsDir() {
			contents = append(contents, f.listContents(path)...)
		} else if !strings.HasSuffix(name, ".json") {
			data, err := readFile(f.fs, path, 1<<20)
			require.NoError(f.t, err)
			contents = append(contents, string(data))
		}
	}
	return contents
}

func (f *fixture) requireFiles(expected ...string) {
	f.t.Helper()
	require.ElementsMatch(f.t, expected, f.listContents("/models"))
}
