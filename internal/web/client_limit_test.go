package web

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientKeepsOwnSlotsWhileSharedOnesAreTaken(t *testing.T) {
	limit := NewClientLimit(1, 1)
	require.NotNil(t, limit.TryAcquireSlot("[2001:db8::1]:1"))
	releaseSlot := limit.TryAcquireSlot("[2001:db8::2]:2")
	require.Nil(t, limit.TryAcquireSlot("[2001:db8::3]:3"))
	require.NotNil(t, limit.TryAcquireSlot("192.0.2.1:1"))
	require.Nil(t, limit.TryAcquireSlot("[::ffff:192.0.2.1]:2"))
	go releaseSlot()
	_, err := limit.AcquireSlot(t.Context(), "192.0.2.1:3")
	require.NoError(t, err)
}

func TestConnectionWithoutSlotIsClosed(t *testing.T) {
	setState := newConnectionHook(NewClientLimit(1, 0))
	openConnection := func() (net.Conn, error) {
		conn, _ := net.Pipe()
		setState(conn, http.StateNew)
		return conn, conn.SetDeadline(time.Time{})
	}
	first, err := openConnection()
	require.NoError(t, err)
	for range 2 {
		refused, err := openConnection()
		require.ErrorIs(t, err, io.ErrClosedPipe)
		setState(refused, http.StateClosed)
	}
	setState(first, http.StateClosed)
	_, err = openConnection()
	require.NoError(t, err)
}
