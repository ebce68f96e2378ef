package freeport

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPoolsReturnDistinctBindablePorts(t *testing.T) {
	var pools [2]Pool
	defer pools[0].Release()
	defer pools[1].Release()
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

func TestReserveRefusesReservedAndListeningPorts(t *testing.T) {
	var first, second Pool
	defer second.Release()
	address, err := first.ReserveAddress()
	require.NoError(t, err)
	require.Error(t, second.Reserve(address))

	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	first.Release()
	require.Error(t, second.Reserve(address))

	require.NoError(t, listener.Close())
	require.NoError(t, second.Reserve(address))
}
