package modelstore

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFlippedBitInTheProgressFileRefusesNoRound(t *testing.T) {
	f := newStudyFixture(t)
	f.publishModel([]byte("first"))
	require.NoError(t, f.DeleteEndedCandidates())
	require.NoError(t, f.SaveProgress())
	content, err := readFile(f.fs, f.getProgressPath(), maxProgressSizeBytes)
	require.NoError(t, err)
	f.overwriteFile(f.getProgressPath(), strings.Replace(string(content), `"cleaned_round":1`, `"cleaned_round":9`, 1))
	f.crashAndReopen()
	require.NoError(t, f.StageModel(studyID, f.ledger.openRound(), []byte("second")))
}

func TestProgressFileOfAnEarlierReleaseIsUsed(t *testing.T) {
	f := newStudyFixture(t)
	f.overwriteFile(f.getProgressPath(), `{"format_version":1,"studies":{"1":{"next_version":1}}}`)
	f.openStore()
	require.EqualValues(t, 1, f.getProgress(studyID).NextVersion)
}
