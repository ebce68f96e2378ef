package freeport

import (
	"net"
	"net/netip"
	"os/exec"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPoolsReturnDistinctBindablePorts(t *testing.T) {
	var pools [2]Pool
	defer pools[0].ReleaseAddresses()
	defer pools[1].ReleaseAddresses()
	// 300 unreserved draws from portCount ports would collide with probability 0.999.
	isSeen := map[string]bool{}
	for index := range 300 {
		address, err := pools[index%2].ReserveAddress()
		require.NoError(t, err)
		require.False(t, isSeen[address], address)
		isSeen[address] = true
		parsed := netip.MustParseAddrPort(address)
		require.True(t, parsed.Addr().IsLoopback())
		require.Less(t, parsed.Port(), uint16(16384))
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
}

func TestFixedAddressIsHandedOverUnlessItHasAListener(t *testing.T) {
	var first, second Pool
	defer first.ReleaseAddresses()
	defer second.ReleaseAddresses()
	address, err := first.ReserveAddress()
	require.NoError(t, err)
	require.NoError(t, second.ReserveFixedAddress(address))
	second.ReleaseAddresses()
	require.ErrorIs(t, second.bindUDP(address, nil), syscall.EADDRINUSE, "the first reservation ended")
	require.NoError(t, second.ReserveFixedAddress(address))
	first.ReleaseAddresses()
	require.ErrorIs(t, first.bindUDP(address, nil), syscall.EADDRINUSE, "the second reservation ended with the first")

	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	defer listener.Close()
	require.ErrorIs(t, second.ReserveFixedAddress(address), syscall.EADDRINUSE)
}

func TestForkedChildrenHoldNoReservedPort(t *testing.T) {
	var forks sync.WaitGroup
	t.Cleanup(forks.Wait)
	for range 4 {
		forks.Go(func() {
			for t.Context().Err() == nil {
				assert.NoError(t, exec.Command("true").Run())
			}
		})
	}
	var pool Pool
	defer pool.ReleaseAddresses()
	for range 300 {
		address, err := pool.ReserveAddress()
		require.NoError(t, err)
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
}
