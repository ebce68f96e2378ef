package modelstore

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugFlippedBitInTheProgressFileRefusesOpenRounds(t *testing.T) {
	f := newStudyFixture(t)
	f.publishModel([]byte("first"))
	require.NoError(t, f.DeleteEndedCandidates())
	require.NoError(t, f.SaveProgress())
	content, err := readFile(f.fs, f.getProgressPath(), maxProgressSizeBytes)
	require.NoError(t, err)
	f.overwriteFile(f.getProgressPath(), strings.Replace(string(content), `"cleaned_round":1`, `"cleaned_round":9`, 1))
	f.crashAndReopen()
	require.ErrorIs(t, f.StageModel(studyID, f.ledger.openRound(), []byte("second")), ErrRoundEnded,
		"if the damage is now detected, update damaged-progress-file-stops-publication.md")
}
