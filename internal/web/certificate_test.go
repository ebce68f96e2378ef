package web

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func TestStalledCertificateFileBlocksNoHandshake(t *testing.T) {
	path := filepath.Join(provision.GetNodePath(nodetest.NewCluster(t, 1, 1).Directory, "ledger-0"), node.CredentialFileName)
	var config *tls.Config
	// The fake clock is in the past, so the first handshake outside the bubble reloads the files.
	synctest.Test(t, func(t *testing.T) {
		var err error
		config, err = LoadServerTLS(path, path)
		require.NoError(t, err)
	})
	nodetest.StallFile(t, path)
	for range 2 {
		certificate, err := config.GetCertificate(nil)
		require.NoError(t, err)
		require.Equal(t, "ledger-0", certificate.Leaf.Subject.CommonName)
	}
}

func TestServeUsesTLSAndFollowsARenewal(t *testing.T) {
	// Any server certificate will do, and a node's credential is one.
	nodes := nodetest.NewCluster(t, 1, 1)
	getCredentialPath := func(name string) string {
		return filepath.Join(provision.GetNodePath(nodes.Directory, name), node.CredentialFileName)
	}
	path := getCredentialPath("ledger-0")
	config, err := LoadServerTLS(path, path)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	serveErr := make(chan error, 1)
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(SharedFiles))
	go func() { serveErr <- ServeListener(ctx, listener, NewHandler(mux), config) }()
	roots, err := nodes.Description.NewCertPool()
	require.NoError(t, err)
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	response, err := browser.Get("https://" + listener.Addr().String() + "/shared/base.css")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.NotEmpty(t, response.Header.Get("Strict-Transport-Security"))
	cancel()
	require.NoError(t, <-serveErr)

	synctest.Test(t, func(t *testing.T) {
		config, err := LoadServerTLS(path, path)
		require.NoError(t, err)
		getNextName := func() string {
			time.Sleep(certificateReloadInterval)
			certificate, err := config.GetCertificate(nil)
			require.NoError(t, err)
			return certificate.Leaf.Subject.CommonName
		}
		require.NoError(t, os.WriteFile(path, []byte("truncated"), 0o600))
		require.Equal(t, "ledger-0", getNextName())
		require.NoError(t, os.Rename(getCredentialPath("aggregator-0"), path))
		require.Equal(t, "aggregator-0", getNextName())
	})
}
