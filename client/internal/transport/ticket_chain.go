package transport

import (
	"crypto/tls"
	"encoding/base64"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxChainCount lets a retry at other aggregators leave the chain of the device's own.
const maxChainCount = 3

// TicketChain is a device's series of psk_ke connections to one aggregator. The client enforces its limits too,
// because whoever has stolen a key can also act as the server. It is a secret.
type TicketChain struct {
	Server string `json:"server"`
	// RevokedCount and Sequence are the trustVersion of the first connection.
	RevokedCount       int    `json:"revoked_count"`
	Sequence           uint64 `json:"sequence,omitempty"`
	StartTimeMs        int64  `json:"start_time_ms"`
	ParticipationCount int    `json:"participation_count"`
	// Ticket is nil once it was sent.
	Ticket *tlspsk.Ticket `json:"ticket"`
}

func (c *TicketChain) isUsable(version trustVersion) bool {
	nowMs := time.Now().UnixMilli()
	return c.Ticket != nil && nowMs < c.Ticket.ExpiryMs && trustVersion{c.RevokedCount, c.Sequence} == version &&
		nowMs >= c.StartTimeMs && nowMs-c.StartTimeMs < protocol.MaxChainDuration.Milliseconds() && c.ParticipationCount < protocol.MaxChainParticipationCount
}

// ChainSet holds a device's chains that have a ticket, the most recently used last. Its mutex also guards their fields.
type ChainSet struct {
	mutex  sync.Mutex
	chains []*TicketChain
	// hasFailed is set from a failed psk_ke connection until the next crypto/tls handshake. The cause may be a firewall, which affects every chain.
	hasFailed atomic.Bool
}

func (s *ChainSet) removeLocked(serverName string) (removed *TicketChain) {
	if index := slices.IndexFunc(s.chains, func(c *TicketChain) bool { return c.Server == serverName }); index >= 0 {
		removed = s.chains[index]
		s.chains = slices.Delete(s.chains, index, index+1)
	}
	return removed
}

// takeTicket returns a ticket at most once, or nil.
func (s *ChainSet) takeTicket(serverName string, version trustVersion) (chain *TicketChain, ticket *tlspsk.Ticket) {
	if s.hasFailed.Load() {
		return nil, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if chain = s.removeLocked(serverName); chain == nil || !chain.isUsable(version) {
		return nil, nil
	}
	ticket, chain.Ticket = chain.Ticket, nil
	return chain, ticket
}

// storeTicket replaces the chain of the same aggregator, which keeps only a device's latest ticket.
func (s *ChainSet) storeTicket(chain *TicketChain, ticket *tlspsk.Ticket) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.removeLocked(chain.Server); len(s.chains) == maxChainCount {
		s.chains = slices.Delete(s.chains, 0, 1)
	}
	chain.Ticket, s.chains = ticket, append(s.chains, chain)
}

// FindServer returns the name of the aggregator whose ticket is the latest, or "".
func (s *ChainSet) FindServer() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.chains) == 0 {
		return ""
	}
	return s.chains[len(s.chains)-1].Server
}

// TakeChains moves the chains out of the set. A ticket is in one place at a time, so that no crash makes a device send it twice.
func (s *ChainSet) TakeChains() (taken []TicketChain) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, chain := range s.chains {
		taken, chain.Ticket = append(taken, *chain), nil
	}
	s.chains = nil
	return taken
}

// RestoreChains takes a result of TakeChains, of which the caller must have deleted every stored copy.
func (s *ChainSet) RestoreChains(chains []TicketChain) {
	for _, chain := range chains {
		s.storeTicket(&chain, chain.Ticket)
	}
}

// CountParticipation records an assignment in the attempt's latest response.
func (a *AttemptContext) CountParticipation() {
	if a.chain != nil {
		a.Link.Chains.mutex.Lock()
		defer a.Link.Chains.mutex.Unlock()
		a.chain.ParticipationCount++
	}
}

// receiveTicket stores the ticket of a response, if it has one. header is the value of protocol.TicketHeader.
func (c *connection) receiveTicket(link *Link, header []byte) {
	var ticket *tlspsk.Ticket
	switch conn := c.Conn.(type) {
	case *tlspsk.Conn:
		ticket = conn.TakeTicket()
	case *tls.Conn:
		if identity, err := base64.StdEncoding.AppendDecode(nil, header); err == nil && len(identity) == tlspsk.IdentitySize && c.chainKey != nil {
			ticket = tlspsk.NewExternalTicket(identity, *c.chainKey, protocol.MaxChainDuration)
		}
		c.chainKey = nil
	}
	if ticket != nil {
		link.Chains.storeTicket(c.chain, ticket)
	}
}
