package server

import (
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/base/poller"
)

func (s *server) reportLoad(load poller.Load) {
	var ledgerLoad schedule.LedgerLoad
	if load.AcceptedCount > 0 || load.ReceivedBytes > 0 {
		// Below these, the traffic of an interval is less than the minimum share that training keeps.
		const busyConnectionCount, busyBytes = 50, 256 << 10
		ledgerLoad = s.loads.measureLoad(time.Now(), load.AcceptedCount >= busyConnectionCount || load.ReceivedBytes >= busyBytes)
	}
	s.aggregator.GetMeter().AddSample(schedule.Sample{
		Interval: load.Interval, InputDelay: load.InputDelay, AcceptedCount: load.AcceptedCount, AcceptQueueLength: load.AcceptQueueLength,
		ReceivedBytes: load.ReceivedBytes, LossCount: load.LossCount, HeartbeatDelay: s.ledger.getHeartbeatDelay(), Ledger: ledgerLoad,
		RoundTripCount: load.SampleCount, MinRoundTrip: load.MinRoundTrip, MedianRoundTrip: load.RoundTrip,
	})
}
