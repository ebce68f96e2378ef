package audit

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// ConfigState holds what a study's reviewers approved besides its terms, and what it has paid. It is exported only for encoding/gob.
type ConfigState struct {
	// Config is that of the next round. PendingConfig is nil unless an amendment changes it.
	Config, PendingConfig *configSummary
	// Paid is in minor units, by currency.
	Paid map[string]uint64
}

type configSummary struct {
	// Encoding omits the fields that the ledger sets.
	Encoding string
	// CompensationBudget is 0 for no limit.
	CompensationBudget, MaxContributorCount uint64
	DurationMs                              uint32
}

// summarizeConfig returns nil if config is nil.
func summarizeConfig(config *fedfencev1.RoundConfig, defaultBudget uint64) *configSummary {
	if config = proto.CloneOf(config); config == nil {
		return nil
	}
	config.MinContributorCount, config.MaxScaleExponent, config.StatisticCount = 0, 0, 0
	if config.GetTargetClippedShare() > 0 {
		config.ClipNorm = 0 // Each version changes it.
	}
	config.MaxWeight, config.CompensationBudget = max(config.GetMaxWeight(), 1), cmp.Or(config.GetCompensationBudget(), defaultBudget)
	encoding, _ := proto.MarshalOptions{Deterministic: true}.Marshal(config) // A message that was parsed is valid.
	return &configSummary{string(encoding), config.GetCompensationBudget(), consent.GetMaxContributorCount(config), config.GetDurationMs()}
}

// approveConfig requires an approval to name a changed configuration, and a budget above the default that is new in its currency.
func (c *ConfigState) approveConfig(named *fedfencev1.RoundConfig, isNewCurrency bool) error {
	isChanged := c.PendingConfig != nil
	c.Config, c.PendingConfig = cmp.Or(c.PendingConfig, c.Config), nil
	isRequired := isChanged || isNewCurrency && c.Config.CompensationBudget > consent.DefaultCompensationBudget
	if isRequired && (named == nil || *summarizeConfig(named, 0) != *c.Config) {
		return fmt.Errorf("approval does not name the submitted configuration, with compensation_budget %d", c.Config.CompensationBudget)
	}
	return nil
}

// checkPayment returns an error unless the round's budget can pay contributorCount more updates. Any budget can pay nothing.
func (c *ConfigState) checkPayment(round *roundState, contributorCount uint64) error {
	total := c.Paid[round.Terms.Currency] + contributorCount*round.Terms.Compensation
	if round.CompensationBudget != 0 && round.Terms.Compensation != 0 && total > round.CompensationBudget {
		return fmt.Errorf("%d updates raise the total paid to %d, above the compensation budget of %d",
			contributorCount, total, round.CompensationBudget)
	}
	return nil
}

func (c *ConfigState) payContributors(round *roundState, contributorCount uint64) error {
	err := c.checkPayment(round, contributorCount)
	if c.Paid == nil {
		c.Paid = make(map[string]uint64)
	}
	c.Paid[round.Terms.Currency] += contributorCount * round.Terms.Compensation
	return err
}
