package transport

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// nearSiteLifetime bounds how long a phone that has moved, or a site that has returned, goes unnoticed.
	nearSiteLifetime = time.Minute
	// avoidedSiteLifetime is how long calls start elsewhere after another site has answered in place of the near one.
	avoidedSiteLifetime = 10 * time.Second
)

// siteChoice is what a Link has measured of the ledger's sites. It is never modified.
type siteChoice struct {
	// nearSite is empty until a race has had a winner.
	nearSite, avoidedSite string
	expiryTime            time.Time
}

// racedSocket is the winner of a race, until an attempt takes it.
type racedSocket struct {
	address string
	conn    atomic.Pointer[net.Conn]
}

type racedSocketKey struct{}

func (s *racedSocket) closeIfUnused() {
	if conn := s.conn.Swap(nil); conn != nil {
		_ = (*conn).Close()
	}
}

// dialServer first takes the socket that the call's race has opened.
func (t *Transport) dialServer(attempt *AttemptContext) (net.Conn, error) {
	if socket, ok := attempt.Value(racedSocketKey{}).(*racedSocket); ok && socket.address == attempt.Server.Address {
		if conn := socket.conn.Swap(nil); conn != nil {
			return *conn, nil
		}
	}
	return t.options.Dial(attempt, "tcp", attempt.Server.Address)
}

func (r *retryState) getSiteChoice() *atomic.Pointer[siteChoice] {
	if r.Link != nil {
		return &r.Link.sites
	}
	return &r.servers[0].pooledLink.sites
}

// preferNearSite reorders the ledgers of a call that names no server. Unless the Link knows the near site, it races
// a TCP handshake to each site: that adds no round trip, and costs the losers no TLS. The caller must call release after the call.
func (r *retryState) preferNearSite(ctx context.Context) (_ context.Context, release func()) {
	if r.IsDeviceCall || r.OnlyServer != nil || r.FirstServer != "" || r.PreferredServer != "" || !hasSeveralSites(r.servers) {
		return ctx, func() {}
	}
	known, socket := r.getSiteChoice(), new(racedSocket)
	previous := known.Load()
	var choice siteChoice
	if previous != nil {
		choice = *previous
	}
	if isExpired := time.Now().After(choice.expiryTime); isExpired || choice.nearSite == "" {
		if isExpired {
			choice.avoidedSite, choice.expiryTime = "", time.Now().Add(nearSiteLifetime)
		}
		// Concurrent calls keep the earlier choice meanwhile, so a pool runs one race.
		if pending := choice; choice.nearSite == "" || known.CompareAndSwap(previous, &pending) {
			choice.nearSite = r.raceSites(ctx, choice.avoidedSite, socket)
			known.Store(&choice)
		}
	}
	r.nearSite = choice.nearSite
	return context.WithValue(ctx, racedSocketKey{}, socket), socket.closeIfUnused
}

func hasSeveralSites(servers []*Server) bool {
	return slices.ContainsFunc(servers, func(s *Server) bool { return s.Site != "" && servers[0].Site != "" && s.Site != servers[0].Site })
}

// raceSites dials the first server of each site but avoidedSite. It returns the site that connects first, or "", and gives its connection to socket.
func (r *retryState) raceSites(ctx context.Context, avoidedSite string, socket *racedSocket) string {
	ctx, cancel := context.WithTimeout(ctx, r.transport.getSlowLinkTimeout())
	defer cancel()
	var hasWinner atomic.Bool
	sites, results := []string{"", avoidedSite}, make(chan *Server, len(r.servers))
	for _, target := range r.servers {
		if slices.Contains(sites, target.Site) {
			continue
		}
		sites = append(sites, target.Site)
		go func() {
			conn, err := r.transport.options.Dial(ctx, "tcp", target.Address)
			if err == nil && !hasWinner.Swap(true) {
				socket.address = target.Address
				socket.conn.Store(&conn)
				results <- target
				return
			}
			if results <- nil; err == nil {
				_ = conn.Close()
			}
		}()
	}
	for range len(sites) - 2 {
		if winner := <-results; winner != nil {
			r.PreferredServer = winner.Name
			return winner.Site
		}
	}
	return ""
}

// recordAnsweringSite leaves a near site that has failed, or that is cut off from the majority, so that another site answered first.
func (r *retryState) recordAnsweringSite(site string) {
	if r.nearSite != "" && r.servers[0].Site == r.nearSite && site != r.nearSite {
		r.getSiteChoice().Store(&siteChoice{avoidedSite: r.nearSite, expiryTime: time.Now().Add(avoidedSiteLifetime)})
	}
}

// leaveFirstSite makes the second attempt go to another site, if a server of the same kind is there. The first may have failed with its whole site.
func leaveFirstSite(servers []*Server) []*Server {
	if len(servers) < 3 || servers[1].Site != servers[0].Site {
		return servers
	}
	index := slices.IndexFunc(servers, func(s *Server) bool {
		return s.Site != "" && s.Site != servers[0].Site && isVoter(s) == isVoter(servers[1])
	})
	if index > 0 && servers[0].Site != "" {
		servers[1], servers[index] = servers[index], servers[1]
	}
	return servers
}
