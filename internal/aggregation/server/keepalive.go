package server

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// runKeepalives keeps a connection open to each node that a publication calls,
// until ctx ends. In a long round they would otherwise close as idle. Every
// publication would then dial its own, behind the handshakes of patients.
// The requests are also the coordinator's probes.
func (s *server) runKeepalives(ctx context.Context) {
	for timeutil.Sleep(ctx, coordinator.ProbeInterval) == nil {
		s.sendKeepalives(ctx)
	}
}

func (s *server) sendKeepalives(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, coordinator.ProbeTimeout)
	defer cancel()
	startTime, presence := time.Now(), s.view.GetPresence()
	failedNames := make([]string, len(presence.Replicas)+len(presence.Aggregators))
	var calls sync.WaitGroup
	for i, member := range presence.Replicas {
		calls.Go(func() {
			if sendKeepalive(ctx, s.ledger.httpClient, member.GetAddress()) != nil {
				failedNames[i] = member.GetName()
			}
		})
	}
	for i, peer := range presence.ListReady() {
		calls.Go(func() {
			// On a slow link the reply queues behind a sum, whose call has its own timeout.
			if peer.Name != s.config.Name && sendKeepalive(ctx, s.peers.httpClient, peer.PeerAddress) != nil && s.peers.getTransferCount(peer).Load() == 0 {
				failedNames[len(presence.Replicas)+i] = peer.Name
			}
		})
	}
	calls.Wait()
	s.coordinator.RecordProbes(startTime, slices.DeleteFunc(failedNames, func(name string) bool { return name == "" }))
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
