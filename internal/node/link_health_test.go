package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type linkFixture struct {
	LinkHealth
	now time.Time
}

func (f *linkFixture) completeCall(duration time.Duration, byteCount int) Link {
	call := f.StartCall("peer", f.now)
	f.now = f.now.Add(duration)
	call.RecordProgress(f.now, byteCount)
	call.RecordReply(f.now)
	return f.GetLink("peer", f.now)
}

func TestTimeoutsFollowTheMeasuredRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 20 * time.Millisecond, 500 * time.Millisecond} {
		f := new(linkFixture)
		require.Equal(t, Timeouts{Silence: 1900 * time.Millisecond, Hedge: 1100 * time.Millisecond}, f.GetTimeouts("peer"))
		for range 50 {
			require.Equal(t, LinkHealthy, f.completeCall(roundTrip, 100).State)
		}
		require.InDelta(t, roundTrip, f.completeCall(time.Minute, 1<<30).RoundTrip, 1e6, "a large call is no sample")
		require.InDelta(t, 400*time.Millisecond+3*roundTrip, f.GetTimeouts("peer").Silence, 1e6)
		require.InDelta(t, 100*time.Millisecond+2*roundTrip, f.GetTimeouts("peer").Hedge, 1e6)
		f.StartCall("peer", f.now).RecordFailure(f.now)
		require.Equal(t, 1900*time.Millisecond, f.GetTimeouts("peer").Silence)
	}
}

func TestOpenCallIsSilentOnlyWithoutProgress(t *testing.T) {
	f := new(linkFixture)
	call := f.StartCall("peer", f.now)
	call.RecordProgress(f.now.Add(time.Second), 1)
	require.Equal(t, LinkUnknown, f.GetLink("peer", f.now.Add(2*time.Second)).State)
	require.Equal(t, LinkSilent, f.GetLink("peer", f.now.Add(3*time.Second)).State)
	call.CancelCall()
	call.RecordFailure(f.now)
	require.Equal(t, Link{}, f.GetLink("peer", f.now.Add(3*time.Second)), "a canceled call is no evidence")
}

func TestBackoffDoublesOncePerSeriesOfConcurrentFailures(t *testing.T) {
	f := new(linkFixture)
	for _, expectedMs := range []int64{100, 200, 400, 800, 1600, 3200, 3200} {
		first, second := f.StartCall("peer", f.now), f.StartCall("peer", f.now)
		f.now = f.now.Add(time.Second)
		first.RecordFailure(f.now)
		second.RecordFailure(f.now)
		link := f.GetLink("peer", f.now)
		require.Equal(t, LinkSilent, link.State)
		require.Equal(t, expectedMs, link.RetryTime.Sub(f.now).Milliseconds())
	}
	require.Zero(t, f.completeCall(time.Millisecond, 1).RetryTime)
}

func TestOnlyALargeCallEndsTheSlowState(t *testing.T) {
	f := new(linkFixture)
	link := f.completeCall(10*time.Second, 1_000_000)
	require.Equal(t, Link{State: LinkSlow, BytesPerSecond: 100_000, RetryTime: f.now.Add(minBackoff)}, link)
	require.Equal(t, LinkSlow, f.completeCall(time.Millisecond, 1).State)
	require.Equal(t, LinkHealthy, f.completeCall(10*time.Millisecond, 1_000_000).State)
}

func (f *linkFixture) sendProbes(count int, duration time.Duration) Link {
	for range count {
		f.now = f.now.Add(ProbeInterval)
		f.RecordProbe("peer", f.now.Add(-duration), f.now, duration < ProbeTimeout)
	}
	return f.GetLink("peer", f.now)
}

func TestHoldFollowsDistanceButNotAQueueOrAFailure(t *testing.T) {
	f := new(linkFixture)
	require.False(t, f.sendProbes(1, 600*time.Millisecond).IsDistant, "the first probe includes the handshakes")
	for roundTripMs, expectedMs := range map[int]int64{1: 1000, 200: 1600, 500: 4000, 700: 4000} {
		require.Equal(t, roundTripMs > 500, f.sendProbes(9, time.Duration(roundTripMs)*time.Millisecond).IsDistant)
		f.sendProbes(3, 1500*time.Millisecond)
		f.sendProbes(20, ProbeTimeout)
		require.Equal(t, expectedMs, f.GetTimeouts("peer").GetHoldTimeout().Milliseconds())
	}
}

func TestPeerIsUnreachableOnlyWhileProbesFailAndNothingArrives(t *testing.T) {
	f := &linkFixture{now: time.Unix(0, 0)}
	require.False(t, f.sendProbes(1, ProbeTimeout).IsUnreachable)
	require.True(t, f.sendProbes(1, ProbeTimeout).IsUnreachable)
	require.False(t, f.GetLink("peer", f.now.Add(maxProbeGap)).IsUnreachable, "a peer that is no longer probed may have returned")
	for range 10 {
		f.RecordActivity("peer", f.now)
		require.False(t, f.sendProbes(1, ProbeTimeout).IsUnreachable)
	}
}

func TestOnlyARepeatedFailureOfALargeTransferStartsItsBackoff(t *testing.T) {
	f := new(linkFixture)
	newTransfer := func(size, startSecond int) Transfer {
		startTime := f.now.Add(time.Duration(startSecond) * time.Second)
		return Transfer{Size: size, StartTime: startTime, EndTime: startTime.Add(2 * time.Second), MinBackoff: time.Minute}
	}
	require.False(t, f.RecordFailedTransfer("peer", newTransfer(100, 0)))
	require.False(t, f.RecordFailedTransfer("peer", newTransfer(100, 1)), "one fault ends concurrent transfers")
	f.RecordTransfer("peer", newTransfer(1, 5))
	require.True(t, f.RecordFailedTransfer("peer", newTransfer(100, 8)))
	require.Equal(t, f.now.Add(70*time.Second), f.GetLink("peer", f.now).TransferRetryTime)
	f.RecordTransfer("peer", newTransfer(100, 80))
	require.False(t, f.RecordFailedTransfer("peer", newTransfer(100, 90)))
}
