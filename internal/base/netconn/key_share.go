package netconn

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
)

// minHybridHelloSize is that of an X25519MLKEM768 key share, plus the mandatory fields of a ClientHello.
const minHybridHelloSize = 1216 + 70

// countingConn counts the bytes that were read, up to about minHybridHelloSize.
type countingConn struct {
	net.Conn
	readCount int
}

func (c *countingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.readCount = min(c.readCount+count, minHybridHelloSize)
	return count, err
}

// NetConn returns the wrapped connection.
func (c *countingConn) NetConn() net.Conn { return c.Conn }

// NewTLSServer is tls.Server for a configuration that was passed to AcceptOfferedKeyShare.
func NewTLSServer(conn net.Conn, config *tls.Config) *tls.Conn {
	return tls.Server(&countingConn{Conn: conn}, config)
}

// TLSListener is a listener for http.Server.ServeTLS with a configuration that was passed to AcceptOfferedKeyShare.
type TLSListener struct{ net.Listener }

// Accept implements net.Listener.
func (l TLSListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &countingConn{Conn: conn}, nil
}

// AcceptOfferedKeyShare makes a server use the classical key share of a client that lists a post-quantum
// group without a share for it. crypto/tls would send a HelloRetryRequest, which costs a round trip.
// It does not show a ClientHello's shares, but a short message cannot hold a post-quantum one.
func AcceptOfferedKeyShare(config *tls.Config) {
	getClassical := sync.OnceValue(func() *tls.Config {
		classical := config.Clone()
		classical.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384, tls.CurveP521}
		return classical
	})
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		conn, isCounted := hello.Conn.(*countingConn)
		if isCounted && conn.readCount < minHybridHelloSize && slices.ContainsFunc(hello.SupportedCurves, func(curve tls.CurveID) bool {
			return slices.Contains(getClassical().CurvePreferences, curve)
		}) {
			return getClassical(), nil
		}
		return nil, nil //nolint:nilnil // crypto/tls then keeps the configuration.
	}
}
