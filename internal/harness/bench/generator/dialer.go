package generator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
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
	targets                               map[string]dialTarget
	deviceConnections                     *connectionSet
	deviceConnectionCount, exhaustedCount atomic.Uint64
}

// newDialer resolves each server's name once. A phone resolves names on its
// own CPU, whereas thousands of lookups per second in one process queue up in the
// resolver until the generator stalls: see journal/measurements/scale.md.
func newDialer(cluster *protocol.Cluster) (*dialer, error) {
	fileLimit, err := netconn.GetOpenFileLimit()
	if err != nil {
		return nil, err
	}
	d := &dialer{targets: make(map[string]dialTarget), deviceConnections: newConnectionSet(fileLimit * 9 / 10)}
	for i, server := range slices.Concat(cluster.Aggregators, cluster.Ledgers, cluster.Gateways) {
		address, err := net.ResolveTCPAddr("tcp", server.Address)
		if err != nil {
			return nil, fmt.Errorf("resolve the address of %s: %w", server.Name, err)
		}
		d.targets[server.Address] = dialTarget{address.String(), i < len(cluster.Aggregators)}
	}
	return d, nil
}

// wrapWithLink returns a function that dials through the slow link of its context, if there is one.
func wrapWithLink(dial slowlink.DialFunc) slowlink.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if link, ok := ctx.Value(linkContextKey{}).(*slowlink.Link); ok {
			return link.WrapDialer(dial)(ctx, network, address)
		}
		return dial(ctx, network, address)
	}
}

func (d *dialer) dialAsPatient(ctx context.Context, network, address string) (net.Conn, error) {
	return d.dialTarget(ctx, dialServer, network, address)
}

func (d *dialer) dialAsDevice(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := d.dialTarget(ctx, d.deviceConnections.dialConnection, network, address)
	if err == nil && d.targets[address].isAggregator {
		d.deviceConnectionCount.Add(1)
	}
	return conn, err
}

func (d *dialer) dialTarget(ctx context.Context, dial slowlink.DialFunc, network, address string) (net.Conn, error) {
	conn, err := dial(ctx, network, cmp.Or(d.targets[address].resolvedAddress, address))
	if errno, _ := errors.AsType[syscall.Errno](err); slices.Contains(exhaustionErrors, errno) {
		d.exhaustedCount.Add(1)
	}
	return conn, err
}

var exhaustionErrors = []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.EADDRNOTAVAIL, syscall.EADDRINUSE}
