package freeport

import (
	"net"
	"net/netip"
	"syscall"
	"testing"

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
	address, err := first.ReserveAddress()
	require.NoError(t, err)
	require.NoError(t, second.ReserveFixedAddress(address))
	second.ReleaseAddresses()
	require.ErrorIs(t, second.bindUDP(address), syscall.EADDRINUSE, "the first reservation ended")

	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	defer listener.Close()
	require.ErrorIs(t, second.ReserveFixedAddress(address), syscall.EADDRINUSE)
}
