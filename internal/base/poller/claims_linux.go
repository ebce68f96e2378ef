package poller

import (
	"maps"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// maxVerifiedSourceCount bounds verifiedSources. Beyond it, a new source replaces a random one.
	maxVerifiedSourceCount = 4096
	// sheddingSampleCount random sources are compared to find one with many claims.
	sheddingSampleCount = 8
	ipv6SourceBits      = 64
)

// readSource returns the peer's IPv4 address or IPv6 /64, or the zero value after a reset.
func readSource(descriptor int) netip.Addr {
	switch peer, _ := unix.Getpeername(descriptor); peer := peer.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrFrom4(peer.Addr)
	case *unix.SockaddrInet6:
		address := netip.AddrFrom16(peer.Addr)
		if address.Is4In6() {
			return address.Unmap()
		}
		return netip.PrefixFrom(address, ipv6SourceBits).Masked().Addr()
	}
	return netip.Addr{}
}

// verifiedSources is the set of sources from which a connection has authenticated. It is safe for concurrent use.
type verifiedSources struct {
	mutex   sync.Mutex
	sources map[netip.Addr]bool
}

func (v *verifiedSources) addSource(source netip.Addr) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.sources == nil {
		v.sources = make(map[netip.Addr]bool)
	}
	if len(v.sources) == maxVerifiedSourceCount && !v.sources[source] {
		for replaced := range v.sources {
			delete(v.sources, replaced)
			break
		}
	}
	v.sources[source] = true
}

func (v *verifiedSources) hasSource(source netip.Addr) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return source.IsValid() && v.sources[source]
}

// claimQueue holds the pending connections that claim priority. A claim is unauthenticated until after its
// handshake, so the queue serves source addresses round-robin: a flood then delays only its own source.
type claimQueue struct {
	// bySource has a list, oldest first, for each element of rotation. A list may be empty.
	bySource map[netip.Addr][]pendingConnection
	rotation []netip.Addr
	count    int
}

func (q *claimQueue) addClaim(source netip.Addr, claim pendingConnection) {
	if q.bySource == nil {
		q.bySource = make(map[netip.Addr][]pendingConnection)
	}
	if _, isQueued := q.bySource[source]; !isQueued {
		q.rotation = append(q.rotation, source)
	}
	q.bySource[source] = append(q.bySource[source], claim)
	q.count++
}

// takeClaim removes the newest connection of the next source, and returns its descriptor. count must be positive.
func (q *claimQueue) takeClaim() int {
	for {
		source := q.rotation[0]
		claims := q.bySource[source]
		if q.rotation = q.rotation[1:]; len(claims) > 1 {
			q.rotation, q.bySource[source] = append(q.rotation, source), claims[:len(claims)-1]
		} else {
			delete(q.bySource, source)
		}
		if len(claims) > 0 {
			q.count--
			return claims[len(claims)-1].descriptor
		}
	}
}

// closeExcessClaim closes the oldest connection of a source with many. count must be positive.
func (q *claimQueue) closeExcessClaim() {
	var largestSource netip.Addr
	var largest []pendingConnection
	sampleCount := 0
	for source, claims := range q.bySource {
		if len(claims) > len(largest) {
			largestSource, largest = source, claims
		}
		if sampleCount += min(len(claims), 1); sampleCount == sheddingSampleCount {
			break
		}
	}
	closeDescriptor(largest[0].descriptor)
	q.bySource[largestSource] = largest[1:]
	// While no slot is free, takeClaim removes no empty list.
	if q.count--; len(q.rotation) > 2*q.count {
		q.rotation = slices.DeleteFunc(q.rotation, func(source netip.Addr) bool { return len(q.bySource[source]) == 0 })
		maps.DeleteFunc(q.bySource, func(_ netip.Addr, claims []pendingConnection) bool { return len(claims) == 0 })
	}
}
