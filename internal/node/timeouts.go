package node

import (
	"time"

	"github.com/vuong-health-commons/fedfence/internal/consent"
)

const (
	// MaxRoundTrip is the longest supported round trip between servers. A longer one cannot confirm a clock within the permitted offset.
	MaxRoundTrip = 2 * consent.MaxClockOffsetMs * time.Millisecond
	// ProbeInterval is the time between two probes of a link. It is below every idle timeout.
	ProbeInterval = time.Second
	// ProbeTimeout is the wait for a probe's reply. It allows for the TCP and TLS handshakes at MaxRoundTrip.
	ProbeTimeout = 4 * MaxRoundTrip
	// LocalHoldTimeout is the longest hold within one site, and below cluster version 4.
	LocalHoldTimeout = time.Second
	// minSilenceTimeout and minHedgeTimeout allow for the scheduling delay of a busy peer.
	minSilenceTimeout, minHedgeTimeout = 400 * time.Millisecond, 100 * time.Millisecond
)

// Timeouts holds the timeouts of calls to one peer, or to the most distant of several. Each is a time for the peer's work, plus round trips.
type Timeouts struct {
	// Silence is the time without progress after which a call fails. It covers the TCP and TLS handshakes.
	Silence time.Duration
	// Hedge is the time without progress after which the caller also uses another peer. The first call continues.
	Hedge time.Duration
	// RoundTrip is Link.BaseRoundTrip. The methods use it, so that a failed peer delays a round no longer than its distance explains.
	RoundTrip time.Duration
}

func deriveTimeouts(link Link) Timeouts {
	roundTrip := min(link.RoundTrip+4*link.RoundTripDeviation, MaxRoundTrip)
	// A failure may mean that the round trip has grown, and only a call that succeeds can measure it.
	if link.RoundTrip == 0 || link.State == LinkSilent {
		roundTrip = MaxRoundTrip
	}
	return Timeouts{Silence: minSilenceTimeout + 3*roundTrip, Hedge: minHedgeTimeout + 2*roundTrip, RoundTrip: min(link.BaseRoundTrip, ProbeTimeout)}
}

// GetCollectTimeout returns the wait for a ready aggregator's share, without the time for computing its sum. It allows for a retransmission.
func (t Timeouts) GetCollectTimeout() time.Duration { return time.Second + 2*t.RoundTrip }

// GetSilentCollectTimeout returns the wait for an aggregator that is not ready. It may still hold updates, but most likely it is down.
func (t Timeouts) GetSilentCollectTimeout() time.Duration {
	return 100*time.Millisecond + t.RoundTrip*5/4
}

// GetRecountTimeout returns a coordinator's wait for an aggregator's unused quota.
func (t Timeouts) GetRecountTimeout() time.Duration { return 300*time.Millisecond + t.RoundTrip*5/4 }

// GetQuotaTimeout returns the wait for a block of quota, which may follow a recount. Within one site it is below a device's timeout of 1 s.
func (t Timeouts) GetQuotaTimeout() time.Duration { return 2 * t.GetRecountTimeout() }

// GetLedgerTimeout returns the wait for a call that a replica may forward to the leader, and the leader to a majority.
func (t Timeouts) GetLedgerTimeout() time.Duration { return 2*time.Second + 3*t.RoundTrip }

// GetHoldTimeout returns the longest hold, which is twice the four round trips of a publication's retry.
func (t Timeouts) GetHoldTimeout() time.Duration {
	return min(max(LocalHoldTimeout, 8*t.RoundTrip), consent.MaxHoldTimeoutMs*time.Millisecond)
}
