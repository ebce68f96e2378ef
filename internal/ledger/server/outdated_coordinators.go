package server

import (
	"slices"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// outdatedCoordinatorTimeout lets an aggregator coordinate again after an upgrade that its presence does not show.
const outdatedCoordinatorTimeout = 10 * time.Minute

// outdatedCoordinators declines coordination on behalf of aggregators that know only cluster version 1.
// They cannot publish a later study, and would keep it. Their presence does not identify their release, but their publications do.
type outdatedCoordinators struct {
	// endTimes maps an aggregator's name to a time.Time.
	endTimes sync.Map
}

func (o *outdatedCoordinators) observePublication(name string, publish *fedfencev1.Publish, study *fedfencev1.Study) {
	if publish.GetMaxScaleExponent() == 0 && study.GetConfig().GetMaxScaleExponent() > 0 {
		o.endTimes.Store(name, time.Now().Add(outdatedCoordinatorTimeout))
	}
}

// adjustPresence leaves an aggregator with encodings unchanged, because that has been upgraded.
func (o *outdatedCoordinators) adjustPresence(presence *fedfencev1.AggregatorPresence) {
	if endTime, isFound := o.endTimes.Load(presence.GetName()); isFound && presence.GetEncodings() == 0 && time.Now().Before(endTime.(time.Time)) {
		presence.DeclinesCoordination = true
	}
}

// observeAggregators lets the named aggregator coordinate again if no other would, for the studies that it can publish.
func (o *outdatedCoordinators) observeAggregators(name string, aggregators []*fedfencev1.AggregatorPresence) {
	if !slices.ContainsFunc(aggregators, func(other *fedfencev1.AggregatorPresence) bool {
		return other.GetAgeMs() < aggregatorTimeoutMs && !other.GetDeclinesCoordination()
	}) {
		o.endTimes.Delete(name)
	}
}
