// Package poller serves many short, mostly idle TCP connections at a low CPU cost.
//
// A server at moderate load spends much of its time waking threads: each packet
// ends a sleep, starts the scheduler's search for work, and runs with cold caches.
// On Linux this package therefore collects readiness events at a fixed interval
// and serves them together, and an idle connection holds neither a goroutine nor
// a buffer. The price is up to one interval of latency per round trip, which an
// Interactive port does not pay. Other systems get one goroutine per connection.
package poller

import (
	"net"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
)

// Session serves one connection. It returns nil when a Read returned ErrIdle,
// and is called again when input arrives. Any error closes the connection.
type Session func() error

// Config holds the parameters of ServeListener.
type Config struct {
	// NewSession is called once for each connection.
	NewSession func(*Conn) Session
	// MaxConnectionCount bounds open connections. Further ones wait in the listen queue,
	// and on Linux replace those whose clients have made no progress for netconn.EvictionTimeout.
	MaxConnectionCount int
	// StallTimeout closes a connection whose client makes no progress. IdleTimeout replaces it between two requests.
	StallTimeout, IdleTimeout time.Duration
	// HandshakeTimeout, unless 0, replaces StallTimeout before the first request.
	HandshakeTimeout time.Duration
	// AdjustsCoreCount lets ServeListener lower the GOMAXPROCS of the process while the load is light, on Linux.
	AdjustsCoreCount bool
	// HasUrgentWork, if not nil, reports whether other goroutines of the process need a core without delay.
	// On Linux, ServeListener then runs fewer sessions at once, which costs more CPU time for each.
	HasUrgentWork func() bool
	// FinishBatch, if not nil, is called after the sessions of all waiting input have started, on Linux.
	FinishBatch func()
	// ServesLate, if not nil, reports whether to serve a connection that begins with firstBytes although it has waited too long in the listen queue.
	ServesLate func(firstBytes []byte) bool
	// ReportLoad, if not nil, is called about every 250 ms, on Linux. It must not block.
	ReportLoad func(Load)
	// Interactive, if not nil, replaces the poll interval and the listen queue, on Linux.
	Interactive *Interactive
}

// Interactive configures a port that serves input at once, and that some clients must reach however many others wait.
// It accepts connections even without a free slot or core. They are then pending, and the newest of a class is served first.
type Interactive struct {
	// MaxPendingCount is the number of pending connections above which the oldest is closed.
	MaxPendingCount int
	// ClaimsPriority reports whether a connection that begins with firstBytes may pass the other pending
	// ones, and use a reserve of slots. Anyone can send such bytes, so the session must call SetRank.
	ClaimsPriority func(firstBytes []byte) bool
	// GetClass, if not nil, returns the class of any other pending connection. The classes share the queue and the new sessions by their weights.
	GetClass func(firstBytes []byte) admission.Class
	// FormatRefusal, if not nil, returns the last bytes of a connection that a full queue closes. They ask its client to wait for retryDelay.
	FormatRefusal func(retryDelay time.Duration) []byte
	// FormatQueueNotice, if not nil, returns the first bytes of a connection of the class admission.Revocation or admission.Read that waits
	// on a congested link, while other servers have a backlog too. They ask its client to open no further connection for holdDelay.
	FormatQueueNotice func(holdDelay time.Duration) []byte
	// GetQueueDelay, if not nil, returns the queueing delay of a link that the sessions may share. While it is high,
	// and no handshake is faster, connections without priority stay pending and start at a reduced rate. It must not block.
	GetQueueDelay func() time.Duration
	// IsQueueDelayUnknown, if not nil, reports that the peers which GetQueueDelay measures are silent. Slow handshakes then replace it. It must not block.
	IsQueueDelayUnknown func() bool
	// IsLagging, if not nil, reports whether the server would answer a new read late. Connections of the class
	// admission.Read then stay pending for 250 ms, in which their clients can try another server. It must not block.
	IsLagging func() bool
	// HasBacklog, if not nil, reports whether accepted requests queue for work that further handshakes would
	// slow down. Connections without priority then start at only 200 a second. It must not block.
	HasBacklog func() bool
}

// idleError is temporary, so crypto/tls passes it on and keeps the connection usable.
type idleError struct{}

func (idleError) Error() string   { return "connection has no input" }
func (idleError) Timeout() bool   { return true }
func (idleError) Temporary() bool { return true }

// ErrIdle is the error of a Read that would wait, after MarkIdle.
var ErrIdle net.Error = idleError{}

// bufferSize holds most requests and responses, so that each takes one system call.
const bufferSize = 64 << 10

var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// Conn is a buffered net.Conn with the timeouts of Config in place of deadlines. Written
// bytes are sent when the buffer is full, before a Read waits, and at the close.
// Only its Session may use it.
type Conn struct {
	socket
	idle, hasRequest bool
	// The buffers are borrowed only while they hold bytes.
	inputBuffer, outputBuffer *[bufferSize]byte
	input                     []byte
	outputSize                int
}

// MarkIdle allows a Read that needs more input to return ErrIdle instead of waiting.
func (c *Conn) MarkIdle() {
	if !c.idle && c.hasRequest {
		c.endRequest()
	}
	c.idle = true
}

// MarkBusy records the start of a request, and makes Read wait for input, as it does at first.
func (c *Conn) MarkBusy() {
	c.beginRequest(!c.hasRequest)
	c.idle, c.hasRequest = false, true
}

// PeekInput returns at least one byte of input without consuming it. The bytes are valid until the next Read.
func (c *Conn) PeekInput() ([]byte, error) {
	if len(c.input) == 0 {
		if err := c.fillInput(); err != nil {
			return nil, err
		}
	}
	return c.input, nil
}

// Read implements net.Conn.
func (c *Conn) Read(p []byte) (int, error) {
	if len(c.input) == 0 && len(p) >= bufferSize/2 {
		return c.receiveInput(func() []byte { return p })
	}
	if _, err := c.PeekInput(); err != nil {
		return 0, err
	}
	count := copy(p, c.input)
	if c.input = c.input[count:]; len(c.input) == 0 {
		c.releaseInput()
	}
	return count, nil
}

func (c *Conn) fillInput() error {
	count, err := c.receiveInput(func() []byte {
		c.inputBuffer = buffers.Get().(*[bufferSize]byte)
		return c.inputBuffer[:]
	})
	if count > 0 {
		c.input = c.inputBuffer[:count]
	}
	return err
}

// receiveInput reads at least one byte. It calls getBuffer only after a wait, so that a waiting connection borrows none.
func (c *Conn) receiveInput(getBuffer func() []byte) (int, error) {
	if err := c.Flush(); err != nil {
		return 0, err
	}
	for {
		if err := c.awaitInput(c.idle); err != nil {
			return 0, err
		}
		count, err := c.receiveBytes(getBuffer())
		if count > 0 {
			return count, nil
		}
		if c.releaseInput(); err != nil {
			return 0, err
		}
	}
}

func (c *Conn) releaseInput() {
	if c.inputBuffer != nil {
		buffers.Put(c.inputBuffer)
		c.inputBuffer, c.input = nil, nil
	}
}

// Write implements net.Conn.
func (c *Conn) Write(p []byte) (int, error) {
	for written := 0; written < len(p); {
		if c.outputBuffer == nil {
			c.outputBuffer = buffers.Get().(*[bufferSize]byte)
		}
		count := copy(c.outputBuffer[c.outputSize:], p[written:])
		written += count
		if c.outputSize += count; c.outputSize == bufferSize {
			if err := c.Flush(); err != nil {
				return 0, err
			}
		}
	}
	return len(p), nil
}

// Flush sends the buffered bytes.
func (c *Conn) Flush() error {
	if c.outputBuffer == nil {
		return nil
	}
	err := c.sendBytes(c.outputBuffer[:c.outputSize])
	buffers.Put(c.outputBuffer)
	c.outputBuffer, c.outputSize = nil, 0
	return err
}

// Close does nothing: the connection closes when its Session returns an error.
func (*Conn) Close() error { return nil }

// flushAndCloseSocket sends what is buffered and closes the socket.
func (c *Conn) flushAndCloseSocket() {
	if c.outputSize > 0 {
		c.sendLastBytes(c.Flush)
	}
	c.releaseInput()
	c.closeSocket(c.hasRequest)
}

// SetDeadline does nothing.
func (*Conn) SetDeadline(time.Time) error { return nil }

// SetReadDeadline does nothing.
func (*Conn) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline does nothing.
func (*Conn) SetWriteDeadline(time.Time) error { return nil }

// LocalAddr returns an empty address. Asking the system would cost a call per connection.
func (*Conn) LocalAddr() net.Addr { return &net.TCPAddr{} }

// RemoteAddr returns an empty address, as LocalAddr does.
func (*Conn) RemoteAddr() net.Addr { return &net.TCPAddr{} }
