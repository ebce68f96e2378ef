package coordinator

import (
	"errors"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"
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

// errBelowThreshold ends a collection before it requests sums.
var errBelowThreshold = errors.New("too few contributors")

// isBelowThreshold reports whether the bitmaps of a private round show that it must be aborted. It then takes one pass, as
// a round without updates does. Aborted rounds cost no budget, so a second pass would disclose that some device has uploaded.
func (c *collection) isBelowThreshold() bool {
	return c.study.GetLastRound().GetEstimatesCount() && c.findOrphans().IsEmpty() && checkThreshold(c.study, c.uniteCovered().GetCardinality()) != ""
}

// uniteCovered returns the accepted mandates that are not known to be uncovered.
func (c *collection) uniteCovered() *roaring.Bitmap {
	return roaring.AndNot(c.uniteAccepted(), c.uncovered)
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
