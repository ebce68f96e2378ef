package studyfile_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugInitialModelDisclosesThatTheSampleHasAnExtremeValue(t *testing.T) {
	buildInitialModel := func(viralLoad string) []byte {
		path, _ := writeClinicStudy(t, ", ranges: {viral_load: [0, 1e6]}", viralLoad+",asthma,mild")
		return mustSucceed(loadRequest(path)).GetInitialModel()
	}
	typicalModel := buildInitialModel("30")
	require.Equal(t, typicalModel, buildInitialModel("31"))
	require.NotEqual(t, typicalModel, buildInitialModel("740000"), "if the models are now equal, update sample-data-leaks-to-devices.md")
}
