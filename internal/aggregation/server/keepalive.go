package server

import (
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	// keepaliveInterval is below every idle timeout, and bounds how long a restarted node has no connection.
	keepaliveInterval = 3 * time.Second
	keepaliveTimeout  = 3 * time.Second
)

// runKeepalives keeps a connection open to each node that a publication calls,
// until ctx ends. In a long round they would otherwise close as idle. Every
// publication would then dial its own, behind the handshakes of patients.
func (s *server) runKeepalives(ctx context.Context) {
	for timeutil.Sleep(ctx, keepaliveInterval) == nil {
		s.sendKeepalives(ctx)
	}
}

func (s *server) sendKeepalives(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, keepaliveTimeout)
	defer cancel()
	presence := s.view.GetPresence()
	var calls sync.WaitGroup
	for _, member := range presence.Replicas {
		calls.Go(func() { sendKeepalive(ctx, s.ledger.httpClient, member.GetAddress()) })
	}
	for _, peer := range presence.ListReady() {
		if peer.Name != s.config.Name {
			calls.Go(func() { sendKeepalive(ctx, s.peers.httpClient, peer.PeerAddress) })
		}
	}
	calls.Wait()
}

// sendKeepalive sends "OPTIONS *", which net/http answers without calling a
// handler. An HTTP/2 ping would not reset an idle timeout. Failures are ignored.
func sendKeepalive(ctx context.Context, client *http.Client, address string) {
	request := &http.Request{Method: http.MethodOptions, URL: &url.URL{Scheme: "https", Host: address, Path: "*"}}
	if response, err := client.Do(request.WithContext(ctx)); err == nil {
		_ = response.Body.Close()
	}
}
