package operations

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// debianStreamModule is loaded if it exists. Other builds of nginx have the module built in.
const debianStreamModule = "/usr/lib/nginx/modules/ngx_stream_module.so"

// startProxy runs the shipped configuration in front of server, and returns the server with the proxy's address.
func (e *exchange) startProxy(nginxPath string, server protocol.Server) protocol.Server {
	var ports freeport.Pool
	e.T.Cleanup(ports.ReleaseAddresses)
	address, err := ports.ReserveAddress()
	require.NoError(e.T, err)
	shipped, err := os.ReadFile("../../../deploy/nginx/fedfence.conf")
	require.NoError(e.T, err)
	require.Contains(e.T, string(shipped), "listen 7410 ")
	nodeAddresses := regexp.MustCompile(`10\.0\.0\.1\d:7410`)
	require.Len(e.T, nodeAddresses.FindAll(shipped, -1), 4)
	config := "daemon off; master_process off; pid nginx.pid; events {}\n" +
		strings.Replace(nodeAddresses.ReplaceAllLiteralString(string(shipped), server.Address), "listen 7410", "listen "+address, 1)
	if _, err := os.Stat(debianStreamModule); err == nil {
		config = fmt.Sprintf("load_module %s;\n%s", debianStreamModule, config)
	}
	directory := e.T.TempDir()
	require.NoError(e.T, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(config), 0o600))
	startProcess(e.T, exec.CommandContext(e.T.Context(), nginxPath, "-p", directory, "-c", "nginx.conf", "-e", "stderr"))
	return protocol.Server{Name: server.Name, Address: address}
}

func TestClientsBehindNginxTrainAndLearnOfRevocations(t *testing.T) {
	testprogram.RunInParallel(t)
	nginxPath := testprogram.RequireProgram(t, "nginx")
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 2})
	proxied := *e.Description
	proxied.Ledgers = []protocol.Server{e.startProxy(nginxPath, e.Description.Ledgers[0])}
	proxied.Aggregators = []protocol.Server{e.startProxy(nginxPath, e.Description.Aggregators[0]), e.startProxy(nginxPath, e.Description.Aggregators[1])}
	options := client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		assert.Contains(t, proxied.ListServers().EncodeHeader(), address, "the client bypassed the proxy")
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	e.Public = clustertest.NewClient(t, &proxied, options)
	credential, err := e.LoadCredential(pki.RoleResearcher)
	require.NoError(t, err)
	options.Credential = &credential
	e.createStudy(clustertest.NewClient(t, &proxied, options), "study")
	e.startLoad(new(eventLog), e.enrollPatients(3), nil)
	e.waitForNewVersion()

	e.revokeNode("aggregator-1")
	e.waitForRevocationCount(e.Public, 1)
	require.Equal(t, proxied.Aggregators[:1], e.Public.ListServers().Aggregators)
	e.waitForNewVersion()
	e.waitForNewVersion()
}
