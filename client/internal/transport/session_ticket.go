package transport

import (
	"crypto/tls"
	"time"
)

// maxSavedRoundTrip is that of the slowest supported link. A longer one was a server's queue.
const maxSavedRoundTrip = 3 * time.Second

// trustVersion changes whenever the client stops trusting a node or an authority.
type trustVersion struct {
	revokedCount int
	sequence     uint64
}

// savedSession is a TLS session, with the trustVersion at which its connection began.
type savedSession struct {
	state   *tls.ClientSessionState
	version trustVersion
}

// sessionCache resumes no session from before a revocation: the revoked node
// has the key of its ticket, and would need no certificate to continue it.
type sessionCache struct {
	link    *Link
	version trustVersion
	// withholdsTicket keeps the ticket for a later handshake. Offering it twice would link two connections.
	withholdsTicket bool
}

func (c sessionCache) Get(string) (*tls.ClientSessionState, bool) {
	if saved := c.link.session.Load(); saved != nil && saved.version == c.version && !c.withholdsTicket {
		return saved.state, saved.state != nil
	}
	return nil, false
}

func (c sessionCache) Put(_ string, state *tls.ClientSessionState) {
	c.link.session.Store(&savedSession{state, c.version})
}

// SavedTicket is the stored form of a savedSession.
type SavedTicket struct {
	Ticket       []byte `json:"ticket"`
	State        []byte `json:"state"`
	RevokedCount int    `json:"revoked_count"`
	Sequence     uint64 `json:"sequence,omitempty"`
	// RoundTripMs spares the next process a timeout on a slow link.
	RoundTripMs int64 `json:"round_trip_ms,omitempty"`
}

func (l *Link) EncodeTicket() *SavedTicket {
	saved := l.session.Load()
	if saved == nil || saved.state == nil {
		return nil
	}
	ticket, state, err := saved.state.ResumptionState()
	if err != nil {
		return nil
	}
	encoded, err := state.Bytes()
	if err != nil {
		return nil
	}
	return &SavedTicket{ticket, encoded, saved.version.revokedCount, saved.version.sequence, min(l.GetRoundTrip(), maxSavedRoundTrip).Milliseconds()}
}

// RestoreTicket keeps a session that the link has already.
func (l *Link) RestoreTicket(saved *SavedTicket) {
	if saved == nil {
		return
	}
	l.roundTrip.CompareAndSwap(0, int64(time.Duration(saved.RoundTripMs)*time.Millisecond))
	if state, err := tls.ParseSessionState(saved.State); err == nil {
		resumption, _ := tls.NewResumptionState(saved.Ticket, state) // A nil state is not offered.
		l.session.CompareAndSwap(nil, &savedSession{resumption, trustVersion{saved.RevokedCount, saved.Sequence}})
	}
}
