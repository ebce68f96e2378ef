// Package portal serves the patient portal: its static files, and a relay from
// the browser to the ledger replicas, whose private CA no browser trusts.
//
// The server has no state and no credential. It relays only public procedures,
// which the patient's signature or enrollment code authorizes at the ledger.
package portal

import (
	"context"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"time"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/web"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxRequestBytes = 16 << 10
	// relayTimeout spans several elections and attempts at every replica. The page retries after it.
	relayTimeout = 5 * time.Second
)

var (
	//go:embed static
	embeddedFiles embed.FS
	//go:embed service-worker.js
	serviceWorkerSource string

	relayedProcedures = []string{
		rpc.EnrollmentServiceRedeemEnrollmentCodeProcedure,
		rpc.StudyServiceListStudiesProcedure,
		rpc.PatientServiceWriteProcedure,
		rpc.PatientServiceGetAuditProcedure,
		rpc.ReceiptServiceGetReceiptProcedure,
	}
)

// Portal is the portal of one cluster.
type Portal struct {
	http.Handler
	// writer has its own connections, so that a revocation never waits behind audits.
	reader, writer *client.Client
}

// New returns the portal of cluster. It opens no connection.
func New(cluster *protocol.Cluster) (*Portal, error) {
	staticFiles, err := fs.Sub(embeddedFiles, "static")
	if err != nil {
		return nil, err
	}
	serviceWorker, err := buildServiceWorker(staticFiles, web.SharedFiles)
	if err != nil {
		return nil, err
	}
	p := new(Portal)
	for _, target := range []**client.Client{&p.reader, &p.writer} {
		if *target, err = client.New(cluster, client.Options{Connections: client.Pooled}); err != nil {
			return nil, err
		}
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(staticFiles))
	mux.HandleFunc("GET /service-worker.js", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/javascript; charset=utf-8")
		_, _ = io.WriteString(writer, serviceWorker)
	})
	mux.HandleFunc("GET /config.json", func(writer http.ResponseWriter, _ *http.Request) {
		web.WriteJSON(writer, http.StatusOK, map[string]any{
			"clusterId": cluster.ID, "previousClusterIds": cluster.PreviousIDs, "currencyScales": protocol.ListCurrencyScales(),
		})
	})
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "ok\n") })
	for _, procedure := range relayedProcedures {
		mux.HandleFunc("POST "+procedure, func(writer http.ResponseWriter, request *http.Request) { p.relayCall(writer, request, procedure) })
	}
	p.Handler = web.NewHandler(mux)
	return p, nil
}

// Close closes the idle connections to the ledger.
func (p *Portal) Close() {
	p.reader.Close()
	p.writer.Close()
}

func (p *Portal) relayCall(writer http.ResponseWriter, request *http.Request, procedure string) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
	if err != nil {
		web.WriteError(writer, http.StatusRequestEntityTooLarge, "resource_exhausted", fmt.Sprintf("request is truncated or exceeds %d bytes", maxRequestBytes))
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), relayTimeout)
	defer cancel()
	exchange := p.reader
	if procedure == rpc.PatientServiceWriteProcedure {
		exchange = p.writer
	}
	statusCode, response, err := exchange.RelayJSON(ctx, procedure, body)
	if err != nil {
		// err names the replicas' addresses, which the public need not learn here.
		slog.Debug("relay failed", "error", err)
		web.WriteError(writer, http.StatusServiceUnavailable, "unavailable", "no ledger majority answered before the timeout, and the outcome of a write is unknown")
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(response)
}

// buildServiceWorker prepends the paths of the page's files and a hash of their
// content. A browser installs a new worker, and so a new cache, when that text changes.
func buildServiceWorker(roots ...fs.FS) (string, error) {
	paths, hash := []string{"/"}, sha256.New()
	for _, root := range roots {
		err := fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			if path != "index.html" {
				paths = append(paths, "/"+path)
			}
			content, err := fs.ReadFile(root, path)
			hash.Write(content)
			return err
		})
		if err != nil {
			return "", err
		}
	}
	encodedPaths, err := json.Marshal(paths)
	return fmt.Sprintf("const CACHE_NAME = '%x';\nconst PATHS = %s;\n%s", hash.Sum(nil), encodedPaths, serviceWorkerSource), err
}
