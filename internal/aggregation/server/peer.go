package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const (
	// viewLagTimeout is how long a quota request waits for this aggregator's
	// view to show the round that the caller's view already shows.
	viewLagTimeout = 200 * time.Millisecond
	// maxPeerRequestBytes admits the largest bitmap.
	maxPeerRequestBytes = 64 << 20
	// maxPeerConnectionCount bounds the connections that have not yet shown the certificate of a node.
	maxPeerConnectionCount = 400
)

// peerService implements AggregatorService.
type peerService struct{ *server }

func (s peerService) RequestQuota(ctx context.Context, request *fedfencev1.RequestQuotaRequest) (*fedfencev1.RequestQuotaResponse, error) {
	// Requests that overlap would each start a recount, which calls every aggregator.
	stored, _ := s.environment.quotaLocks.LoadOrStore(request.GetStudyId(), semaphore.NewWeighted(1))
	lock := stored.(*semaphore.Weighted)
	timeout := time.After(viewLagTimeout + s.coordinator.GetTimeouts().RoundTrip/2)
	for {
		changed := s.view.WatchChanges()
		if err := lock.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		// The next requests need the recount, also if this one is canceled.
		response, err := s.coordinator.GrantQuota(context.WithoutCancel(ctx), request)
		if lock.Release(1); !errors.Is(err, coordinator.ErrNotCoordinating) {
			return response, err
		}
		select {
		case <-changed:
		case <-timeout:
			return nil, connect.NewError(connect.CodeFailedPrecondition, err)
		}
	}
}

func (s peerService) ReturnQuota(_ context.Context, request *fedfencev1.ReturnQuotaRequest) (*fedfencev1.ReturnQuotaResponse, error) {
	return s.aggregator.ReturnQuota(request), nil
}

func (s peerService) Collect(_ context.Context, request *fedfencev1.CollectRequest) (*fedfencev1.CollectResponse, error) {
	response, err := s.aggregator.CollectShare(request)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return response, nil
}

func (s peerService) GetProgress(_ context.Context, request *fedfencev1.GetProgressRequest) (*fedfencev1.GetProgressResponse, error) {
	response := s.aggregator.GetProgress(request)
	if limit := s.coordinator.GetReducedCohortSize(s.view.GetStudy(request.GetStudyId())); limit > 0 {
		response.CohortCapacity = min(cmp.Or(response.GetCohortCapacity(), limit), limit)
	}
	return response, nil
}

// isCallPermitted admits a ledger only to the counts, which it relays to a study's readers, and an operator only to the last ledger contact.
func isCallPermitted(role pki.Role, procedure string) bool {
	if procedure == fedfencev1connect.RecoveryServiceGetLedgerContactProcedure {
		return role == pki.RoleOperator
	}
	return role == pki.RoleAggregator || role == pki.RoleLedger && procedure == fedfencev1connect.AggregatorServiceGetProgressProcedure
}

// newPeerServer returns the server of the peer port. Only aggregators may
// collect, because the difference between two collections is one patient's update.
func (s *server) newPeerServer() *httpserver.Server {
	handler := http.NewServeMux()
	handler.Handle(fedfencev1connect.NewRecoveryServiceHandler(s.contacts, connect.WithReadMaxBytes(1<<10)))
	handler.Handle(fedfencev1connect.NewAggregatorServiceHandler(peerService{s},
		connect.WithCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxPeerRequestBytes)))
	errorWriter := connect.NewErrorWriter()
	return httpserver.New(httpserver.Config{
		Handler: s.config.RefuseRevokedNodes(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if identity, _ := pki.GetPeerIdentity(request.TLS); !isCallPermitted(identity.Role, request.URL.Path) {
				_ = errorWriter.Write(writer, request, connect.NewError(connect.CodePermissionDenied, errors.New("this call requires the aggregator role")))
				return
			}
			handler.ServeHTTP(writer, request)
		})),
		NodeProtocols: map[string]func(*tls.Conn, pki.Identity){mirror.Protocol: s.serveMirrorStream},
		TLS:           s.config.NewServerTLSConfig(), WatchCertificate: s.config.WatchCertificate, MaxConnectionCount: maxPeerConnectionCount, Logger: s.config.Logger,
	})
}

// peerClients reaches each aggregator by its address, and this one directly.
type peerClients struct {
	localName  string
	local      fedfencev1connect.AggregatorServiceClient
	httpClient *http.Client
	// remote maps a peer address to its client.
	remote sync.Map
}

func (c *peerClients) getClient(peer view.Peer) fedfencev1connect.AggregatorServiceClient {
	if peer.Name == c.localName {
		return c.local
	}
	client, ok := c.remote.Load(peer.PeerAddress)
	if !ok {
		client, _ = c.remote.LoadOrStore(peer.PeerAddress, fedfencev1connect.NewAggregatorServiceClient(node.ProgressClient{Client: c.httpClient}, "https://"+peer.PeerAddress, clientOptions))
	}
	return client.(fedfencev1connect.AggregatorServiceClient)
}
