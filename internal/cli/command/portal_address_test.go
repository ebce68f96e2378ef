package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
)

func TestLocalPortalKeepsItsAddress(t *testing.T) {
	directory := t.TempDir()
	var ports freeport.Pool
	defer ports.ReleaseAddresses()
	first, err := ListenForLocalPortal(directory, &ports)
	require.NoError(t, err)
	_, err = ListenForLocalPortal(directory, &ports)
	require.ErrorContains(t, err, portalAddressFileName)
	require.NoError(t, first.Close())
	second, err := ListenForLocalPortal(directory, &ports)
	require.NoError(t, err)
	defer second.Close()
	require.Equal(t, first.Addr(), second.Addr())
}
