package server

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

func TestReplicaAtItsReserveIsNotReadyWhileAMajorityHasSpace(t *testing.T) {
	t.Parallel()
	var ports freeport.Pool
	t.Cleanup(ports.ReleaseAddresses)
	metricsAddress, err := ports.ReserveAddress()
	require.NoError(t, err)
	c := startCluster(t, func(config *node.Config) {
		if config.Name == "ledger-0" {
			config.MetricsAddress = metricsAddress
		}
	})
	waitForReadiness := func(expectedText string) {
		c.waitUntil(func() bool {
			response, err := http.Get("http://" + metricsAddress + "/readyz")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return strings.HasPrefix(string(body), expectedText)
		})
	}
	waitForReadiness("ok")
	c.areDisksReserved[0].Store(true)
	waitForReadiness("only the reserve for consent writes is free")
	c.areDisksReserved[1].Store(true)
	waitForReadiness("ok")
}
