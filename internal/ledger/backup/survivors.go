package backup

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// survivorTimeout bounds a call to a node that may no longer exist.
const survivorTimeout = 5 * time.Second

// Survivor is the answer of one node of the previous cluster.
type Survivor struct {
	Name string
	// Contact is nil if Err is set.
	Contact *fedfencev1.LedgerContact
	Err     error
	// successor is the cluster that has replaced the previous one according to the node, or nil.
	successor *protocol.Cluster
}

func listServers(cluster *protocol.Cluster) []protocol.Server {
	return slices.Concat(cluster.Ledgers, cluster.Gateways, cluster.Aggregators)
}

// askSurvivors asks every node of the cluster for its last contact with a ledger majority, which changes nothing.
func (s *Sources) askSurvivors(ctx context.Context, credentialPath string) []Survivor {
	servers := listServers(s.Cluster)
	survivors := make([]Survivor, len(servers))
	var calls sync.WaitGroup
	for index, server := range servers {
		role, address := pki.RoleLedger, server.Address
		if index >= len(servers)-len(s.Cluster.Aggregators) {
			role, address = pki.RoleAggregator, s.findPeerAddress(server)
		}
		successors := make(chan *protocol.Cluster, 1)
		calls.Go(func() { successors <- fetchSuccessor(ctx, s.Cluster, server.Address) })
		calls.Go(func() {
			contact, err := fetchContact(ctx, s.Cluster, credentialPath, pki.Identity{Role: role, Name: server.Name}, address)
			successor := <-successors
			if err != nil && successor != nil {
				contact, err = &fedfencev1.LedgerContact{SuccessorId: successor.ID[:]}, nil
			}
			survivors[index] = Survivor{server.Name, contact, err, successor}
		})
	}
	calls.Wait()
	return survivors
}

// findPeerAddress assumes the default, which is the next port, unless the cluster directory has the aggregator's settings.
func (s *Sources) findPeerAddress(aggregator protocol.Server) string {
	if settings, err := node.LoadSettings(provision.GetNodePath(s.ClusterDirectory, aggregator.Name)); err == nil {
		return settings.PeerAddress
	}
	host, port, _ := net.SplitHostPort(aggregator.Address) // The dial reports an invalid address.
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+1))
}

// newTransport accepts only the node of cluster with the expected identity.
func newTransport(cluster *protocol.Cluster, expected pki.Identity, address string, credentials ...tls.Certificate) (*http.Transport, error) {
	roots, err := cluster.NewCertPool()
	if err != nil {
		return nil, err
	}
	return &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{
		Certificates: credentials, RootCAs: roots, ServerName: expected.Role.GetServerName(), MinVersion: tls.VersionTLS13,
		VerifyConnection: func(state tls.ConnectionState) error {
			if actual, _ := pki.GetPeerIdentity(&state); actual != expected || slices.Contains(cluster.RevokedNodes, actual.Name) {
				return fmt.Errorf("%s has the certificate of %v, expected an unrevoked one of %v", address, actual, expected)
			}
			return nil
		},
	}}, nil
}

// probeMajority reports whether a replica or gateway completes a public read, which needs a majority and no credential.
func probeMajority(ctx context.Context, cluster *protocol.Cluster) bool {
	ctx, cancel := context.WithTimeout(ctx, survivorTimeout)
	defer cancel()
	var isServing atomic.Bool
	var calls sync.WaitGroup
	for _, server := range slices.Concat(cluster.Ledgers, cluster.Gateways) {
		calls.Go(func() {
			transport, err := newTransport(cluster, pki.Identity{Role: pki.RoleLedger, Name: server.Name}, server.Address)
			if err != nil {
				return
			}
			defer transport.CloseIdleConnections()
			studies := fedfencev1connect.NewStudyServiceClient(&http.Client{Transport: transport}, "https://"+server.Address)
			if _, err := studies.GetClusterInfo(ctx, new(fedfencev1.GetClusterInfoRequest)); err == nil {
				isServing.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return isServing.Load()
}

func fetchContact(ctx context.Context, cluster *protocol.Cluster, credentialPath string, expected pki.Identity, address string) (*fedfencev1.LedgerContact, error) {
	credential, _, err := pki.LoadCredential(credentialPath)
	if err != nil {
		return nil, fmt.Errorf("not asked, for lack of the operator's credential: %w", err)
	}
	transport, err := newTransport(cluster, expected, address, credential)
	if err != nil {
		return nil, err
	}
	defer transport.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, survivorTimeout)
	defer cancel()
	response, err := fedfencev1connect.NewRecoveryServiceClient(&http.Client{Transport: transport}, "https://"+address).GetLedgerContact(ctx, new(fedfencev1.GetLedgerContactRequest))
	return response.GetContact(), err
}

// fetchSuccessor returns the cluster that has replaced previous according to the node at address, or nil.
// A successor's node refuses previous's credentials, and sources that were copied before the fence do not name it.
func fetchSuccessor(ctx context.Context, previous *protocol.Cluster, address string) *protocol.Cluster {
	ctx, cancel := context.WithTimeout(ctx, survivorTimeout)
	defer cancel()
	statement, err := node.ExchangeStatement(ctx, address, nil)
	if err != nil {
		return nil
	}
	if latest, err := previous.ApplyStatement(statement); err == nil && latest.ID != previous.ID {
		return latest
	}
	return nil
}

// announceSuccessor gives the statement to the nodes of previous, and returns the names of those that answered.
// Replicas and gateways then halt, and aggregators pass it to clients and to replicas that return.
func announceSuccessor(ctx context.Context, previous *protocol.Cluster, statement []byte) []string {
	ctx, cancel := context.WithTimeout(ctx, survivorTimeout)
	defer cancel()
	servers := listServers(previous)
	names := make([]string, len(servers))
	var calls sync.WaitGroup
	for index, server := range servers {
		calls.Go(func() {
			if _, err := node.ExchangeStatement(ctx, server.Address, statement); err == nil {
				names[index] = server.Name
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
