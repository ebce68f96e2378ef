package faults

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"
)

// network has one TCP proxy for each ordered pair of nodes. A blocked link
// stalls its bytes and delivers them late, as TCP does after packet loss.
type network struct {
	ctx   context.Context
	close context.CancelFunc
	// blocked has a key for each blocked link.
	blocked sync.Map
}

type link struct{ sender, receiver *node }

func newNetwork() *network {
	ctx, cancel := context.WithCancel(context.Background())
	return &network{ctx: ctx, close: cancel}
}

// addRoutes starts the proxies from source to all other nodes, and returns the flags that select them.
func (w *network) addRoutes(source *node, nodes []*node) (arguments []string, err error) {
	for _, target := range nodes {
		if target == source {
			continue
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		context.AfterFunc(w.ctx, func() { _ = listener.Close() })
		address := cmp.Or(target.PeerAddress, target.Address)
		arguments = append(arguments, "--route", address+"="+listener.Addr().String())
		go func() {
			for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
				go w.proxyConnection(inbound, address, link{source, target})
			}
		}()
	}
	return arguments, nil
}

func (w *network) proxyConnection(inbound net.Conn, address string, forward link) {
	defer inbound.Close()
	outbound, err := net.Dial("tcp", address)
	if err != nil {
		w.waitUntilUnblocked(link{forward.receiver, forward.sender})
		return
	}
	go w.copyBytes(outbound, inbound, forward)
	w.copyBytes(inbound, outbound, link{forward.receiver, forward.sender})
}

func (w *network) copyBytes(destination, source net.Conn, path link) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for {
		count, readErr := source.Read(buffer)
		w.waitUntilUnblocked(path)
		if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

func (w *network) waitUntilUnblocked(path link) {
	for _, isBlocked := w.blocked.Load(path); isBlocked && w.ctx.Err() == nil; _, isBlocked = w.blocked.Load(path) {
		time.Sleep(20 * time.Millisecond)
	}
}

// blockTraffic stalls what senders send to receivers.
func (w *network) blockTraffic(senders, receivers []*node) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			w.blocked.Store(link{sender, receiver}, true)
		}
	}
}

func (w *network) partitionNodes(a, b []*node) {
	w.blockTraffic(a, b)
	w.blockTraffic(b, a)
}
