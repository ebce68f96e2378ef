package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lastingFaultNodeCount nodes are the three replicas, and then the aggregators.
const lastingFaultNodeCount = 3 + aggregatorCount

var lastingFaultWorkload = options{studyCount: 4, patientCount: 16}

// requireLastingProgress requires that revocations are acknowledged, and that each study publishes, in every interval of 8 s.
func (e *exchange) requireLastingProgress() {
	for _, p := range e.patients[:4] {
		acknowledgedCount, headVersions := len(e.acknowledgements), make(map[uint32]uint64)
		for id := uint32(1); id <= uint32(e.studyCount); id++ {
			headVersions[id] = e.getStudy(id).GetHeadVersion()
			p.revokeMandate(id)
		}
		e.RunFor(8 * time.Second)
		require.Len(e.t, e.acknowledgements[acknowledgedCount:], e.studyCount, "revocations of patient %d", p.index)
		for id, version := range headVersions {
			require.Greater(e.t, e.getStudy(id).GetHeadVersion(), version, "study %d in interval %d", id, p.index)
		}
	}
}

func TestStudiesPublishWithAnyOneLinkCut(t *testing.T) {
	for from := range lastingFaultNodeCount {
		for to := range lastingFaultNodeCount {
			for _, isBidirectional := range []bool{false, true} {
				if from == to || isBidirectional && from > to {
					continue
				}
				t.Run(fmt.Sprintf("from=%d,to=%d,bidirectional=%t", from, to, isBidirectional), func(t *testing.T) {
					e := newRunningExchange(t, lastingFaultWorkload)
					names := e.listNodeNames()
					if e.Network.BlockLink(names[from], names[to]); isBidirectional {
						e.Network.BlockLink(names[to], names[from])
					}
					e.requireLastingProgress()
					e.Network.UnblockLinks()
				})
			}
		}
	}
}

func TestStudiesPublishWithAnyOneServerDistant(t *testing.T) {
	for index := range lastingFaultNodeCount {
		t.Run(fmt.Sprint("node=", index), func(t *testing.T) {
			e := newRunningExchange(t, lastingFaultWorkload)
			e.Network.NodeDelays = map[string]time.Duration{e.listNodeNames()[index]: 100 * time.Millisecond}
			e.requireLastingProgress()
		})
	}
}

func TestStudiesPublishWithAnyOneServerSlow(t *testing.T) {
	const pauseTime, period = 150 * time.Millisecond, 200 * time.Millisecond
	for index := range lastingFaultNodeCount {
		t.Run(fmt.Sprint("node=", index), func(t *testing.T) {
			e := newRunningExchange(t, lastingFaultWorkload)
			for delay := time.Duration(0); delay < 32*time.Second; delay += period {
				e.ScheduleAction(delay, func() {
					if index < len(e.Replicas) {
						e.Replicas[index].PauseProcess(pauseTime)
					} else {
						e.processes[index-len(e.Replicas)].pauseProcess(pauseTime)
					}
				})
			}
			e.requireLastingProgress()
		})
	}
}
