package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newUsableChain(server string) TicketChain {
	now := time.Now()
	return TicketChain{Server: server, StartTimeMs: now.Add(-time.Hour).UnixMilli(), Ticket: &tlspsk.Ticket{ExpiryMs: now.Add(time.Hour).UnixMilli()}}
}

func TestClientEndsAChainWhateverItsServerAllows(t *testing.T) {
	for name, change := range map[string]func(*TicketChain){
		"":               func(c *TicketChain) { c.ParticipationCount = protocol.MaxChainParticipationCount - 1 },
		"turns":          func(c *TicketChain) { c.ParticipationCount = protocol.MaxChainParticipationCount },
		"duration":       func(c *TicketChain) { c.StartTimeMs -= protocol.MaxChainDuration.Milliseconds() },
		"clock set back": func(c *TicketChain) { c.StartTimeMs += 2 * time.Hour.Milliseconds() },
		"expiry":         func(c *TicketChain) { c.Ticket.ExpiryMs = c.StartTimeMs },
		"revoked node":   func(c *TicketChain) { c.RevokedCount++ },
		"statement":      func(c *TicketChain) { c.Sequence++ },
		"other server":   func(c *TicketChain) { c.Server = "b" },
	} {
		var set ChainSet
		chain := newUsableChain("a")
		change(&chain)
		set.RestoreChains([]TicketChain{chain})
		_, ticket := set.takeTicket("a", trustVersion{})
		require.Equal(t, name == "", ticket != nil, name)
	}
}

func TestTicketIsInOnePlaceAtATime(t *testing.T) {
	var set ChainSet
	set.RestoreChains([]TicketChain{newUsableChain("a"), newUsableChain("b"), newUsableChain("c"), newUsableChain("d"), newUsableChain("c")})
	require.Equal(t, "c", set.FindServer())
	for _, isFirst := range []bool{true, false} {
		_, ticket := set.takeTicket("d", trustVersion{})
		require.Equal(t, isFirst, ticket != nil)
	}
	taken := set.TakeChains()
	require.Len(t, taken, 2)
	require.Equal(t, "b", taken[0].Server)
	_, ticket := set.takeTicket("b", trustVersion{})
	require.Nil(t, ticket)
}
