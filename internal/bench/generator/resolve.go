package generator

import (
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// newServerDialer resolves each server's name once. A phone resolves names on its
// own CPU, whereas thousands of lookups per second in one process queue up in the
// resolver until the generator stalls: see journal/scale.md.
func newServerDialer(cluster *protocol.Cluster) (func(ctx context.Context, network, address string) (net.Conn, error), error) {
	resolved := make(map[string]string)
	for _, server := range slices.Concat(cluster.Ledgers, cluster.Aggregators) {
		address, err := net.ResolveTCPAddr("tcp", server.Address)
		if err != nil {
			return nil, fmt.Errorf("resolve the address of %s: %w", server.Name, err)
		}
		resolved[server.Address] = address.String()
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		return dialServer(ctx, network, resolved[address])
	}, nil
}
