package clustertest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
)

// NewPortPool returns a pool whose reservations last until the test ends,
// so that no concurrent test takes the port of a stopped server.
func NewPortPool(t testing.TB) *freeport.Pool {
	ports := new(freeport.Pool)
	t.Cleanup(ports.ReleaseAddresses)
	return ports
}

// ReserveAddresses returns count distinct loopback addresses from NewPortPool.
func ReserveAddresses(t testing.TB, count int) []string {
	ports, addresses := NewPortPool(t), make([]string, count)
	for index := range addresses {
		var err error
		addresses[index], err = ports.ReserveAddress()
		require.NoError(t, err)
	}
	return addresses
}
