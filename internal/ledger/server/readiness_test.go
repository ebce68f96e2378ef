package server

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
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

func TestKnownBugRemovalLeavesNoMajorityWithDiskSpace(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.areDisksReserved[2].Store(true)
	c.waitUntil(func() bool { return c.getReplicaStatus(2).GetDiskReserved() })
	// If the procedure now refuses the removal, update removal-leaves-unhealthy-majority.md.
	callWithRetries(c, c.connectAs(pki.RoleOperator, 0).RemoveMember, &fedfencev1.RemoveMemberRequest{Name: "ledger-1"})
}
