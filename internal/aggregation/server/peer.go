package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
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
	timeout := time.After(viewLagTimeout)
	for {
		changed := s.view.WatchChanges()
		response, err := s.coordinator.GrantQuota(ctx, request)
		if !errors.Is(err, coordinator.ErrNotCoordinating) {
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
	response := s.aggregator.ReturnQuota(request)
	response.Usage.KnownLimits = slices.Concat(response.GetUsage().GetKnownLimits(), s.coordinator.ListGrantedLimits(request))
	return response, nil
}

func (s peerService) PushBookings(_ context.Context, request *fedfencev1.PushBookingsRequest) (*fedfencev1.PushBookingsResponse, error) {
	response, err := s.bookingSync.ReceiveBookings(request)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return response, nil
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

// isCallPermitted admits a ledger only to the counts, which it relays to a study's readers.
func isCallPermitted(role pki.Role, procedure string) bool {
	return role == pki.RoleAggregator || role == pki.RoleLedger && procedure == fedfencev1connect.AggregatorServiceGetProgressProcedure
}

// newPeerServer returns the server of the peer port. Only aggregators may
// collect, because the difference between two collections is one patient's update.
func (s *server) newPeerServer() *httpserver.Server {
	_, handler := fedfencev1connect.NewAggregatorServiceHandler(peerService{s},
		connect.WithCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxPeerRequestBytes))
	errorWriter := connect.NewErrorWriter()
	return httpserver.New(httpserver.Config{
		Handler: s.config.RefuseRevokedNodes(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if identity, _ := pki.GetPeerIdentity(request.TLS); !isCallPermitted(identity.Role, request.URL.Path) {
				_ = errorWriter.Write(writer, request, connect.NewError(connect.CodePermissionDenied, errors.New("this call requires the aggregator role")))
				return
			}
			handler.ServeHTTP(writer, request)
		})),
		TLS: s.config.NewServerTLSConfig(), MaxConnectionCount: maxPeerConnectionCount, Logger: s.config.Logger,
	})
}

// peerClients reaches each aggregator by its address, and this one directly.
type peerClients struct {
	localName  string
	local      fedfencev1connect.AggregatorServiceClient
	httpClient *http.Client
	// remote maps a peer address to its client.
	remote sync.Map
	// transferCounts maps a peer's name to the result of getTransferCount.
	transferCounts sync.Map
}

// getTransferCount returns the number of sums that are being collected from peer.
func (c *peerClients) getTransferCount(peer view.Peer) *atomic.Int64 {
	count, _ := c.transferCounts.LoadOrStore(peer.Name, new(atomic.Int64))
	return count.(*atomic.Int64)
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
