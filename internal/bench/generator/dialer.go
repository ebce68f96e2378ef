package generator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/vuong-health-commons/fedfence/internal/netconn"
	"github.com/vuong-health-commons/fedfence/internal/slowlink"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// linkContextKey is the context key of the *slowlink.Link that a call's connections use.
type linkContextKey struct{}

type dialTarget struct {
	resolvedAddress string
	isAggregator    bool
}

// dialer opens and counts the connections of all phones.
type dialer struct {
	targets map[string]dialTarget
	// maxOpenDeviceCount reserves file descriptors for consent writes, which real phones do not share.
	maxOpenDeviceCount                    int64
	openDeviceCount                       atomic.Int64
	deviceConnectionCount, exhaustedCount atomic.Uint64
}

// newDialer resolves each server's name once. A phone resolves names on its
// own CPU, whereas thousands of lookups per second in one process queue up in the
// resolver until the generator stalls: see journal/scale.md.
func newDialer(cluster *protocol.Cluster) (*dialer, error) {
	fileLimit, err := netconn.GetOpenFileLimit()
	if err != nil {
		return nil, err
	}
	d := &dialer{targets: make(map[string]dialTarget), maxOpenDeviceCount: int64(fileLimit) * 9 / 10}
	for i, server := range slices.Concat(cluster.Ledgers, cluster.Aggregators) {
		address, err := net.ResolveTCPAddr("tcp", server.Address)
		if err != nil {
			return nil, fmt.Errorf("resolve the address of %s: %w", server.Name, err)
		}
		d.targets[server.Address] = dialTarget{address.String(), i >= len(cluster.Ledgers)}
	}
	return d, nil
}

func (d *dialer) dialThroughLink(ctx context.Context, network, address string) (net.Conn, error) {
	if link, ok := ctx.Value(linkContextKey{}).(*slowlink.Link); ok {
		return link.WrapDialer(d.dialDirectly)(ctx, network, address)
	}
	return d.dialDirectly(ctx, network, address)
}

func (d *dialer) dialDirectly(ctx context.Context, network, address string) (net.Conn, error) {
	target, dial := d.targets[address], dialServer
	if target.isAggregator {
		dial = d.dialAggregator
	}
	conn, err := dial(ctx, network, target.resolvedAddress)
	if errno, _ := errors.AsType[syscall.Errno](err); slices.Contains(exhaustionErrors, errno) {
		d.exhaustedCount.Add(1)
	}
	return conn, err
}

var exhaustionErrors = []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.EADDRNOTAVAIL, syscall.EADDRINUSE}

func (d *dialer) dialAggregator(ctx context.Context, network, address string) (net.Conn, error) {
	if d.openDeviceCount.Add(1) > d.maxOpenDeviceCount {
		d.openDeviceCount.Add(-1)
		return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.EMFILE}
	}
	conn, err := dialServer(ctx, network, address)
	if err != nil {
		d.openDeviceCount.Add(-1)
		return nil, err
	}
	d.deviceConnectionCount.Add(1)
	return &deviceConn{TCPConn: conn.(*net.TCPConn), dialer: d}, nil
}

// deviceConn counts in dialer.openDeviceCount until it is closed.
type deviceConn struct {
	*net.TCPConn
	dialer    *dialer
	closeOnce sync.Once
}

func (c *deviceConn) Close() error {
	c.closeOnce.Do(func() { c.dialer.openDeviceCount.Add(-1) })
	return c.TCPConn.Close()
}
