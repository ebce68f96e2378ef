package modelstore

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func (l *fakeLedger) rollBackStudy(source uint64) {
	l.study.HeadVersion++
	l.versions = append(l.versions,
		&fedfencev1.Version{StudyId: studyID, Number: l.study.HeadVersion, SourceVersion: &source, ModelHash: l.versions[source].GetModelHash()})
}

func TestRollbackGetsItsOwnCopyOfTheModel(t *testing.T) {
	f := newStudyFixture(t)
	f.publishModel([]byte("source"))
	f.publishModel([]byte("diverged"))
	f.ledger.rollBackStudy(1)
	require.NoError(t, f.RepairNewVersions(t.Context()))
	require.NoError(t, f.DeleteEndedCandidates())
	f.crashAndReopen()
	require.NoError(t, f.fs.Remove(f.getModelPath(1)))
	f.requireLocalModel(3, []byte("source"))
}

// Only the node that proposed the rollback has fetched the segment, and that may be a gateway.
func TestRollbackToAnEvictedSegmentAsksForThatSegment(t *testing.T) {
	archive := new(fakeArchive)
	f := newArchiveFixture(t, archive)
	f.finishArchiving()
	models := archive.models
	archive.models = nil
	f.ledger.rollBackStudy(1)
	_, _, err := f.ReadModel(t.Context(), studyID, f.ledger.study.HeadVersion)
	require.ErrorIs(t, err, errUnreachable)
	require.ErrorIs(t, f.RepairHeadModels(t.Context()), errUnreachable)
	require.ErrorIs(t, f.RepairNewVersions(t.Context()), errUnreachable)

	archive.models = models
	require.NoError(t, f.RepairHeadModels(t.Context()))
	f.requireFiles(string(initialModel), "65", "1")
}

func TestDerivationUsesTheConfigOfItsRound(t *testing.T) {
	f := newDerivationFixture(t)
	f.ledger.endRound(buildScalarModel(t, 16))
	f.ledger.versions[1].Config, f.ledger.study.Config = f.ledger.study.GetConfig(), &fedfencev1.RoundConfig{ClipNorm: 1}
	f.requireLocalModel(1, buildScalarModel(t, 16))
}

// A restore, or a wiped replica, may reach a rollback before its source.
func TestRollbackWithoutALocalSourceLogsNoCorruption(t *testing.T) {
	f := newStudyFixture(t)
	f.publishModel([]byte("source"))
	require.NoError(t, f.fs.Remove(f.getModelPath(1)))
	f.ledger.rollBackStudy(1)
	var output strings.Builder
	f.config.Logger = slog.New(slog.NewTextHandler(&output, nil))
	_, err := f.ReadLocal(studyID, 2)
	require.ErrorIs(t, err, ErrMissing)
	require.Empty(t, output.String())
}
