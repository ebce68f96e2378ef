package coordinator

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

// checkThreshold returns the reason to abort the study's last round with count contributors, or "".
// A study with a secret threshold has one reason for every count, also below the signed minimum.
func checkThreshold(study *fedfencev1.Study, count uint64) string {
	seed, minCount := study.GetThresholdSeed(), study.GetConfig().GetMinContributorCount()
	switch {
	case count >= privacy.DrawThreshold(seed, study.GetLastRound().GetNumber(), minCount):
		return ""
	case len(seed) > 0 && minCount > 1:
		return fmt.Sprintf(consent.ReasonBelowThresholdFormat, count, minCount)
	}
	return fmt.Sprintf(consent.ReasonTooFewFormat, count, minCount)
}

// getSizingConfig returns the study's configuration with consent.GetSufficientCount as its minimum.
// Devices can observe a reduced cohort, so its size must not depend on a secret threshold.
func getSizingConfig(study *fedfencev1.Study) *fedfencev1.RoundConfig {
	if len(study.GetThresholdSeed()) == 0 {
		return study.GetConfig()
	}
	config := proto.CloneOf(study.GetConfig())
	config.MinContributorCount = consent.GetSufficientCount(study)
	return config
}
