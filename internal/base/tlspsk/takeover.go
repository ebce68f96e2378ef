package tlspsk

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
)

// takeoverLabel is that of the exporter (section 7.5) whose output is the client's traffic secret, and then the server's.
const takeoverLabel = "EXPORTER-fedfence-records"

// TakeOver continues an unused crypto/tls connection with this package's records, which need fewer copies and reads, if both peers call it with
// isEnabled. Otherwise the result uses connection. socket is the connection's own, or wraps it, and the result's Close sends no alert.
//
// The client and then the server send their isEnabled as one byte. Neither sends more until then, so crypto/tls has buffered none of the new records.
func TakeOver(connection *tls.Conn, socket net.Conn, isServer, isEnabled bool) (net.Conn, error) {
	own, other := []byte{0}, []byte{0}
	if isEnabled {
		own[0] = 1
	}
	steps := []func() (int, error){func() (int, error) { return connection.Write(own) }, func() (int, error) { return io.ReadFull(connection, other) }}
	if isServer {
		slices.Reverse(steps)
	}
	for _, runStep := range steps {
		if _, err := runStep(); err != nil {
			return nil, fmt.Errorf("agree on the record layer: %w", err)
		}
	}
	if !isEnabled || other[0] != 1 {
		return standardConn{connection, socket}, nil
	}
	state := connection.ConnectionState()
	secrets, err := state.ExportKeyingMaterial(takeoverLabel, nil, 2*sha256.Size)
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: socket, state: established, outbound: newTrafficState(secret(secrets)), inbound: newTrafficState(secret(secrets[sha256.Size:]))}
	if isServer {
		c.inbound, c.outbound = c.outbound, c.inbound
	}
	return c, nil
}

type standardConn struct {
	*tls.Conn
	socket net.Conn
}

// Close does not wait for space in the socket's buffer, as an alert would.
func (c standardConn) Close() error { return c.socket.Close() }
