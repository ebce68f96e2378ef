package mirror

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

func TestMirrorsFormARingThatLeavesEachSite(t *testing.T) {
	// Each letter is the site of one aggregator, and each word lists the candidates of one.
	for sites, expected := range map[string]string{
		"aaa":    "12 20 01",
		"aab":    "21 20 10",
		"aabb":   "231 320 103 012",
		"aabbcc": "24351 35240 41503 50412 13025 02134",
	} {
		var presence view.Presence
		for index, site := range sites {
			presence.Aggregators = append(presence.Aggregators, view.Peer{Name: string(rune('0' + index)), Site: string(site), ProcessID: 1})
		}
		words := make([]string, len(sites))
		for index, peer := range presence.Aggregators {
			for _, candidate := range listCandidates(presence, peer.Name) {
				words[index] += candidate.Name
			}
		}
		require.Equal(t, expected, strings.Join(words, " "), sites)
	}
}

type fixedClock struct {
	Environment
	now time.Time
}

func (c fixedClock) ReadClock() time.Time { return c.now }

func TestMirrorInTheOwnSiteReplacesOnlyASlowLink(t *testing.T) {
	now := time.Unix(100, 0)
	for name, test := range map[string]struct {
		endCall  func(*node.LinkCall)
		expected string
	}{
		"stalled": {func(*node.LinkCall) {}, "remote"},
		"failed":  {func(call *node.LinkCall) { call.RecordFailure(now) }, ""},
		"slow":    {func(call *node.LinkCall) { call.RecordProgress(now, 64<<10); call.RecordReply(now) }, "local"},
	} {
		v, links := view.New(), new(node.LinkHealth)
		v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Aggregators: []*fedfencev1.AggregatorPresence{
			{Name: "self", Site: "a", ProcessId: 1}, {Name: "local", Site: "a", ProcessId: 2}, {Name: "remote", Site: "b", ProcessId: 3},
		}}, now, now)
		test.endCall(links.StartCall("remote", now.Add(-5*time.Second)))
		r := New(Config{Name: "self", View: v, Links: links, Environment: fixedClock{now: now}})
		mirror, _ := r.chooseMirror(r.listCandidates())
		require.Equal(t, test.expected, mirror.Name, name)
	}
}

// remoteFailure fails every batch to the aggregator "remote".
type remoteFailure struct{ fixedClock }

func (*remoteFailure) SendBatch(peer view.Peer, _ Batch, _ *node.LinkCall, _ time.Duration) (*fedfencev1.MirrorReply, error) {
	if peer.Name == "remote" {
		return nil, io.ErrClosedPipe
	}
	return &fedfencev1.MirrorReply{ProcessId: 2}, nil
}

func TestMirrorInTheOwnSiteReplacesARemoteOneThatAnswersAndTakesNoCopies(t *testing.T) {
	for _, answersProbes := range []bool{false, true} {
		e, v, links := &remoteFailure{fixedClock{now: time.Unix(100, 0)}}, view.New(), new(node.LinkHealth)
		v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Aggregators: []*fedfencev1.AggregatorPresence{
			{Name: "self", Site: "a", ProcessId: 1}, {Name: "local", Site: "a", ProcessId: 2}, {Name: "remote", Site: "b", ProcessId: 3},
		}}, e.now, e.now)
		r, copies := New(Config{Name: "self", View: v, Links: links, Environment: e}), []Copy{{Header: new(fedfencev1.UpdateHeader)}}
		require.Nil(t, r.sendCopies(copies))
		for range 5 {
			e.now = e.now.Add(time.Second)
			links.RecordProbe("remote", e.now, e.now, answersProbes)
			require.Equal(t, answersProbes, r.sendCopies(copies) != nil)
		}
	}
}

func TestMirrorInTheOwnSiteTakesNoCopyInASecondPartition(t *testing.T) {
	e, v, links := &remoteFailure{fixedClock{now: time.Unix(100, 0)}}, view.New(), new(node.LinkHealth)
	v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Aggregators: []*fedfencev1.AggregatorPresence{
		{Name: "self", Site: "a", ProcessId: 1}, {Name: "local", Site: "a", ProcessId: 2}, {Name: "remote", Site: "b", ProcessId: 3},
	}}, e.now, e.now)
	r, copies := New(Config{Name: "self", View: v, Links: links, Environment: e}), []Copy{{Header: new(fedfencev1.UpdateHeader)}}
	for partitionIndex := range 3 {
		for range 2 {
			e.now = e.now.Add(time.Millisecond)
			require.Nil(t, r.sendCopies(copies), "partition %d", partitionIndex)
		}
		e.now = e.now.Add(3 * time.Second)
		links.RecordProbe("remote", e.now, e.now, true)
	}
}
