// Package portal serves the patient portal: its static files, and a relay from
// the browser to the ledger replicas, whose private CA no browser trusts.
//
// The server has no credential, and stores only the list of servers and the root key's statement.
// It relays only public procedures,
// which the patient's signature or enrollment code authorizes at the ledger.
package portal

import (
	"cmp"
	"net/http"
	"path/filepath"
	"slices"

	"golang.org/x/sync/singleflight"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/web"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Portal is the portal of one cluster.
type Portal struct {
	http.Handler
	// Each class has its own connections and memory, so that a revocation
	// never waits behind audits, nor an audit behind lists of studies.
	lister, reader, writer relayClass
	healthChecks           singleflight.Group
}

// New returns the portal of cluster. It opens no connection. serverListPath is that of client.Options.
func New(cluster *protocol.Cluster, serverListPath string) (*Portal, error) {
	mux := http.NewServeMux()
	err := registerRelease(mux)
	if err != nil {
		return nil, err
	}
	p := new(Portal)
	options := client.Options{Connections: client.Pooled, MaxPooledConnections: 2 * sharedCallCount, ServerListPath: serverListPath}
	if serverListPath != "" {
		options.StateDirectory = filepath.Dir(serverListPath)
	}
	for _, target := range []*relayClass{&p.lister, &p.reader, &p.writer} {
		target.responseMemory = admission.NewBudget(maxBufferedBytes)
		target.requestLimit = web.NewClientLimit(ownCallCount, sharedRequestCount)
		target.retries = new(retrySchedule)
		target.callLimit = web.NewClientLimit(ownCallCount, sharedCallCount)
		if target.Client, err = client.New(cluster, options); err != nil {
			return nil, err
		}
	}
	mux.HandleFunc("GET /config.json", func(writer http.ResponseWriter, _ *http.Request) {
		cluster := p.getLatestCluster()
		web.WriteJSON(writer, http.StatusOK, map[string]any{
			"clusterId": cluster.ID, "previousClusterIds": cluster.PreviousIDs, "logComplete": cluster.LogComplete,
			"currencyScales": protocol.ListCurrencyScales(), "witnessName": p.getWitnessName(),
		})
	})
	mux.HandleFunc("GET /healthz", p.serveHealth)
	for _, procedure := range relayedProcedures {
		mux.HandleFunc("POST "+procedure, func(writer http.ResponseWriter, request *http.Request) { p.relayCall(writer, request, procedure) })
	}
	p.Handler = web.NewHandler(mux, reloadScript)
	return p, nil
}

// getLatestCluster returns the latest description that any class has learned.
func (p *Portal) getLatestCluster() *protocol.Cluster {
	return slices.MaxFunc([]*protocol.Cluster{p.lister.Cluster(), p.reader.Cluster(), p.writer.Cluster()}, func(a, b *protocol.Cluster) int {
		return cmp.Or(cmp.Compare(len(a.PreviousIDs), len(b.PreviousIDs)), cmp.Compare(a.Sequence, b.Sequence))
	})
}

// Close closes the idle connections to the ledger.
func (p *Portal) Close() {
	p.lister.Close()
	p.reader.Close()
	p.writer.Close()
}
