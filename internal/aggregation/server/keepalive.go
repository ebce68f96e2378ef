package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// countHealthyProbes returns how many healthy nodes are probed in each interval, so that an aggregator's cost does not grow with their
// number. Among many nodes, a failed call finds a broken link before a probe does, and the probes only keep the connections open.
func countHealthyProbes(nodeCount int) int {
	const maxSmallCount, smallProbeCount, minProbeCount, maxIntervalCount = 15, 5, 2, 25
	if nodeCount <= maxSmallCount {
		return smallProbeCount
	}
	return max(minProbeCount, (nodeCount+maxIntervalCount-1)/maxIntervalCount)
}

// probeSchedule has the time at which each node last answered a probe, unless a call to it has failed since. The zero value is empty.
type probeSchedule struct {
	mutex       sync.Mutex
	answerTimes map[string]time.Time
}

type probeTarget struct {
	client        *http.Client
	name, address string
}

// selectTargets returns the targets without an answer, and the healthy ones with the oldest answers.
func (p *probeSchedule) selectTargets(targets []probeTarget) []probeTarget {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slices.SortStableFunc(targets, func(a, b probeTarget) int { return p.answerTimes[a.name].Compare(p.answerTimes[b.name]) })
	suspectCount := sort.Search(len(targets), func(index int) bool { return !p.answerTimes[targets[index].name].IsZero() })
	targets = targets[:min(len(targets), suspectCount+countHealthyProbes(len(targets)))]
	for _, target := range targets {
		delete(p.answerTimes, target.name)
	}
	return targets
}

func (p *probeSchedule) recordAnswer(name string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.answerTimes == nil {
		p.answerTimes = make(map[string]time.Time)
	}
	p.answerTimes[name] = time.Now()
}

// recordCall makes a node whose call has failed a target in every interval, until it answers.
func (p *probeSchedule) recordCall(name string, err error) {
	if err != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.answerTimes, name)
	}
}

// runKeepalives keeps a connection open to each node that a publication calls,
// until ctx ends. In a long round they would otherwise close as idle. Every
// publication would then dial its own, behind the handshakes of patients.
// The requests are also the probes of the link health table, so a slow one does not delay the next.
func (s *server) runKeepalives(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for timeutil.SleepUntilMultiple(ctx, node.ProbeInterval) == nil {
		calls.Go(func() { s.sendKeepalives(ctx) })
	}
}

func (s *server) sendKeepalives(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, node.ProbeTimeout)
	defer cancel()
	var targets []probeTarget
	presence := s.view.GetPresence()
	for _, member := range presence.Replicas {
		if !protocol.IsGateway(member.GetName()) {
			targets = append(targets, probeTarget{s.ledger.httpClient, member.GetName(), member.GetAddress()})
		}
	}
	for _, peer := range presence.ListReady() {
		if peer.Name != s.config.Name {
			targets = append(targets, probeTarget{s.peers.httpClient, peer.Name, peer.PeerAddress})
		}
	}
	var calls sync.WaitGroup
	for _, target := range s.environment.probes.selectTargets(targets) {
		calls.Go(func() { s.probeNode(ctx, target) })
	}
	// An aggregator whose heartbeats fail is not ready, but keeps its updates. A publication that lacks them waits while it answers.
	for _, peer := range presence.Aggregators {
		if !peer.IsReady() && peer.Name != s.config.Name && min(peer.GetSilence(), time.Since(s.links.GetActivityTime(peer.Name))) < coordinator.HolderSilenceTimeout {
			calls.Go(func() {
				if sendKeepalive(ctx, s.peers.httpClient, peer.PeerAddress) == nil {
					s.links.RecordActivity(peer.Name, time.Now())
				}
			})
		}
	}
	calls.Wait()
}

// probeNode closes a connection on which nothing has arrived during the probe, so that the next call dials again.
func (s *server) probeNode(ctx context.Context, target probeTarget) {
	var connection atomic.Pointer[tls.Conn]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if used, isTLS := info.Conn.(*tls.Conn); isTLS && info.Reused {
			connection.Store(used)
		}
	}})
	startTime := time.Now()
	err := sendKeepalive(ctx, target.client, target.address)
	if s.coordinator.RecordProbe(target.name, startTime, err); err == nil {
		s.environment.probes.recordAnswer(target.name)
		return
	}
	// Connections to replicas have pings of their own.
	isSilent := errors.Is(err, context.DeadlineExceeded) && s.links.GetActivityTime(target.name).Before(startTime)
	if used := connection.Load(); used != nil && isSilent && target.client == s.peers.httpClient {
		_ = used.NetConn().Close()
	}
}

// sendKeepalive sends "OPTIONS *", which net/http answers without calling a
// handler. An HTTP/2 ping would not reset an idle timeout.
func sendKeepalive(ctx context.Context, client *http.Client, address string) error {
	request := &http.Request{Method: http.MethodOptions, URL: &url.URL{Scheme: "https", Host: address, Path: "*"}}
	response, err := client.Do(request.WithContext(ctx))
	if err != nil {
		return err
	}
	return response.Body.Close()
}
