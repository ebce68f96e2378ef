package poller

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

// The only byte of a connection says whether its claim is valid.
const (
	falseClaim byte = iota
	validClaim
)

// claimServer has one slot and a reserve of two. A session with a false claim holds its slot until it receives from release.
type claimServer struct {
	address           string
	accepted, release chan struct{}
	started           chan byte
}

func startClaimServer(t *testing.T) *claimServer {
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	s := &claimServer{listener.Addr().String(), make(chan struct{}, 100), make(chan struct{}), make(chan byte, 100)}
	t.Cleanup(func() { close(s.release) })
	go func() {
		_ = ServeListener(t.Context(), listener, Config{
			MaxConnectionCount: 1, StallTimeout: time.Hour,
			Interactive: &Interactive{MaxPendingCount: 6, ClaimsPriority: func([]byte) bool { s.accepted <- struct{}{}; return true }},
			NewSession:  func(conn *Conn) Session { return func() error { return s.runSession(conn) } },
		})
	}()
	return s
}

func (s *claimServer) runSession(conn *Conn) error {
	input, err := conn.PeekInput()
	if err != nil {
		return err
	}
	if input[0] == validClaim {
		_ = conn.SetRank(Node) // That rank is never refused, and holds no slot.
	}
	if s.started <- input[0]; input[0] == falseClaim {
		<-s.release
	}
	return io.EOF
}

// sendClaim connects from 127.0.0.sourceByte.
func (s *claimServer) sendClaim(t *testing.T, sourceByte, claim byte) {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, sourceByte)}}).Dial("tcp", s.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = conn.Write([]byte{claim})
	require.NoError(t, err)
}

func TestFalseClaimsNeitherPassNorDisplaceAValidOne(t *testing.T) {
	const validSource, floodSource = 2, 3
	for name, isDistributed := range map[string]bool{"one source floods a new node": false, "many sources flood a known node": true} {
		t.Run(name, func(t *testing.T) {
			s := startClaimServer(t)
			if isDistributed {
				s.sendClaim(t, validSource, validClaim)
				<-s.started
			}
			for range 3 {
				s.sendClaim(t, floodSource, falseClaim)
				<-s.started
			}
			for len(s.accepted) > 0 {
				<-s.accepted
			}
			for index := range byte(40) {
				switch {
				case index == 20:
					s.sendClaim(t, validSource, validClaim)
				case isDistributed:
					s.sendClaim(t, floodSource+index, falseClaim)
				default:
					s.sendClaim(t, floodSource, falseClaim)
				}
				<-s.accepted
			}
			if !isDistributed {
				s.release <- struct{}{}
				require.Equal(t, falseClaim, <-s.started, "the source of the flood was queued first")
			}
			s.release <- struct{}{}
			require.Equal(t, validClaim, <-s.started)
		})
	}
}
