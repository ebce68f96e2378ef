package mirror

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

func TestKnownBugPartitionAfterRepeatedCopyFailuresKeepsBothCopiesInOneSite(t *testing.T) {
	e, v, links := &remoteFailure{fixedClock{now: time.Unix(100, 0)}}, view.New(), new(node.LinkHealth)
	v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{Aggregators: []*fedfencev1.AggregatorPresence{
		{Name: "self", Site: "a", ProcessId: 1}, {Name: "local", Site: "a", ProcessId: 2}, {Name: "remote", Site: "b", ProcessId: 3},
	}}, e.now, e.now)
	r, copies := New(Config{Name: "self", View: v, Links: links, Environment: e}), []Copy{{Header: new(fedfencev1.UpdateHeader)}}
	for range 2 {
		r.sendCopies(copies)
		e.now = e.now.Add(100 * time.Millisecond)
		links.RecordProbe("remote", e.now, e.now, true)
	}

	// The partition begins: the remote site answers no further probe.
	e.now = e.now.Add(copyRetryInterval / 2)
	links.RecordProbe("remote", e.now, e.now, false)
	require.EqualValues(t, 2, r.sendCopies(copies).GetProcessId(),
		"if the mirror in the own site now takes no copy, update second-partition-loses-acknowledged-updates.md")
	e.now = e.now.Add(copyRetryInterval)
	require.Nil(t, r.sendCopies(copies))
}
