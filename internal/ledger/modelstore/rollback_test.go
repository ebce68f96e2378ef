package modelstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestRollbackGetsItsOwnCopyOfTheModel(t *testing.T) {
	f := newStudyFixture(t)
	f.publishModel([]byte("source"))
	f.publishModel([]byte("diverged"))
	f.ledger.study.HeadVersion++
	f.ledger.versions = append(f.ledger.versions,
		&fedfencev1.Version{StudyId: studyID, Number: 3, SourceVersion: new(uint64(1)), ModelHash: f.ledger.versions[1].GetModelHash()})
	require.NoError(t, f.RepairNewVersions(t.Context()))
	require.NoError(t, f.DeleteEndedCandidates())
	f.crashAndReopen()
	require.NoError(t, f.fs.Remove(f.getModelPath(1)))
	f.requireLocalModel(3, []byte("source"))
}

func TestDerivationUsesTheConfigOfItsRound(t *testing.T) {
	f := newDerivationFixture(t)
	f.ledger.endRound(buildScalarModel(t, 16))
	f.ledger.versions[1].Config, f.ledger.study.Config = f.ledger.study.GetConfig(), &fedfencev1.RoundConfig{ClipNorm: 1}
	f.requireLocalModel(1, buildScalarModel(t, 16))
}
