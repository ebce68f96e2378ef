package server

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
)

func (s *server) registerMetrics(store *retention.Store) {
	addGauge := func(name, help string, read func() float64) {
		s.config.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "fedfence_aggregator_" + name, Help: help}, read))
	}
	addCounter := func(name, help string, read func() uint64) {
		s.config.Metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "fedfence_aggregator_" + name, Help: help}, func() float64 { return float64(read()) }))
	}
	addCounter("updates_accepted_alone_total", "Updates that were acknowledged without a mirror.", s.aggregator.CountAcceptedAlone)
	addCounter("lost_updates_total", "Acknowledged updates that no aggregator supplied, in the rounds that this one coordinated.", s.coordinator.CountLostUpdates)
	addCounter("lost_shares_total", "Shares of failed aggregators whose counts nobody supplied, in the rounds that this one coordinated.", s.coordinator.CountLostShares)
	addGauge("unmirrored_updates", "Updates of open rounds that only this aggregator retains.", func() float64 {
		return float64(s.aggregator.GetReplicator().CountUnmirrored())
	})
	startedAt := time.Now()
	addGauge("view_age_seconds", "Time since the last quorum-confirmed read that the view has reached, or since the start.", func() float64 {
		return min(time.Since(s.view.GetConfirmedAt()), time.Since(startedAt)).Seconds()
	})
	addGauge("view_position", "Ledger position through which the view is complete.", func() float64 {
		return float64(s.view.GetPosition())
	})
	addGauge("retained_memory_bytes", "Memory that holds the updates of open rounds, and their copies.", func() float64 {
		return float64(store.GetUsedBytes())
	})
	addGauge("cohort_capacity_ratio", "Smallest fraction of a study's cohort that the aggregators have capacity for.", s.getCohortFraction)
	addGauge("cpu_saturated", "1 if this aggregator's CPU was saturated in the last 30 s.", func() float64 {
		cpu, _ := s.aggregator.GetMeter().GetLimits()
		return convertSaturation(cpu)
	})
	addGauge("link_saturated", "1 if this aggregator's link to the devices was saturated in the last 30 s.", func() float64 {
		_, link := s.aggregator.GetMeter().GetLimits()
		return convertSaturation(link)
	})
	addGauge("round_overdue_seconds", "Longest time for which a round has been past its deadline without ending.", s.getMaxOverdueSeconds)
}

func (s *server) getCohortFraction() float64 {
	fraction := s.aggregator.GetCohortFraction()
	for _, study := range s.view.ListLiveStudies() {
		if limit := s.coordinator.GetReducedCohortSize(study); limit > 0 && study.GetLastRound().GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN {
			fraction = min(fraction, float64(limit)/float64(study.GetConfig().GetCohortSize()))
		}
	}
	return fraction
}

func convertSaturation(limit schedule.Limit) float64 {
	if limit.IsRecent() {
		return 1
	}
	return 0
}

func (s *server) getMaxOverdueSeconds() float64 {
	timeMs, _ := s.view.GetTime(time.Now())
	var overdueMs int64
	for _, study := range s.view.ListLiveStudies() {
		if round := study.GetLastRound(); round.GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN {
			overdueMs = max(overdueMs, timeMs-round.GetCloseTimeMs())
		}
	}
	return float64(overdueMs) / 1000
}
