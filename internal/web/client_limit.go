package web

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
)

// ClientLimit gives each client address a few slots of its own, and lets all share a larger
// number. One client then cannot exclude another, and a proxy or a NAT still gets many slots.
type ClientLimit struct {
	ownSlots    *admission.KeyedLimit[netip.Prefix]
	sharedSlots *semaphore.Weighted
}

// NewClientLimit returns a limit of ownCount slots for each IPv4 address or IPv6 /64, and sharedCount further ones.
func NewClientLimit(ownCount, sharedCount int) *ClientLimit {
	return &ClientLimit{admission.NewKeyedLimit[netip.Prefix](ownCount), semaphore.NewWeighted(int64(sharedCount))}
}

// TryAcquireSlot returns the function that releases a slot of remoteAddress, or nil if none is free.
func (l *ClientLimit) TryAcquireSlot(remoteAddress string) (releaseSlot func()) {
	addressAndPort, _ := netip.ParseAddrPort(remoteAddress) // Other addresses share the zero prefix.
	address := addressAndPort.Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64))
	if l.ownSlots.TryAcquire(prefix, 1) {
		return func() { l.ownSlots.Release(prefix, 1) }
	}
	if l.sharedSlots.TryAcquire(1) {
		return l.releaseSharedSlot
	}
	return nil
}

// AcquireSlot is TryAcquireSlot, but waits for a shared slot until ctx ends.
func (l *ClientLimit) AcquireSlot(ctx context.Context, remoteAddress string) (releaseSlot func(), err error) {
	if releaseSlot := l.TryAcquireSlot(remoteAddress); releaseSlot != nil {
		return releaseSlot, nil
	}
	if err := l.sharedSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return l.releaseSharedSlot, nil
}

func (l *ClientLimit) releaseSharedSlot() { l.sharedSlots.Release(1) }

// newConnectionHook returns an http.Server.ConnState that closes each new connection for which limit has no slot.
func newConnectionHook(limit *ClientLimit) func(net.Conn, http.ConnState) {
	var releaseFunctions sync.Map
	return func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			if releaseSlot := limit.TryAcquireSlot(conn.RemoteAddr().String()); releaseSlot != nil {
				releaseFunctions.Store(conn, releaseSlot)
			} else {
				_ = conn.Close()
			}
		case http.StateClosed, http.StateHijacked:
			if releaseSlot, isFound := releaseFunctions.LoadAndDelete(conn); isFound {
				releaseSlot.(func())()
			}
		default:
		}
	}
}
