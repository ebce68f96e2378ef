package server

import (
	"github.com/prometheus/client_golang/prometheus"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// maxCountedAborts bounds the rounds that a scrape reads per study.
const maxCountedAborts = 10

var abortsDescription = prometheus.NewDesc("fedfence_ledger_consecutive_aborted_rounds",
	"Rounds of a running study that were aborted since one was published, up to 10.", []string{"study"}, nil)

// abortCollector reads the rounds at each scrape, so the count survives restarts and changes of coordinator.
type abortCollector struct{ ledger *statemachine.Ledger }

func (abortCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- abortsDescription
}

func (c abortCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, study := range c.ledger.ListStudies() {
		// Only the names of approved studies are public.
		if consent.CheckOpensRounds(study, c.ledger.GetState().TimeMs) != nil {
			continue
		}
		if count, err := c.countAborts(study); err == nil {
			metrics <- prometheus.MustNewConstMetric(abortsDescription, prometheus.GaugeValue, float64(count), study.GetName())
		}
	}
}

func (c abortCollector) countAborts(study *fedfencev1.Study) (count int, err error) {
	firstNumber := max(study.GetLastRound().GetNumber(), maxCountedAborts+1) - maxCountedAborts
	rounds, err := c.ledger.ListRounds(study.GetId(), firstNumber, maxCountedAborts+1)
	for _, round := range rounds {
		if state := round.GetState(); state == fedfencev1.RoundState_ROUND_STATE_ABORTED {
			count++
		} else if state == fedfencev1.RoundState_ROUND_STATE_PUBLISHED {
			count = 0
		}
	}
	return min(count, maxCountedAborts), err
}
