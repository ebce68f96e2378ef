package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	sessionFormatVersion = 1
	sessionSuffix        = ".session"
	// maxSavedRoundTrip is that of the slowest supported link. A longer one was a server's queue.
	maxSavedRoundTrip = 3 * time.Second
)

// sessionFile holds what a device can get again at the cost of traffic, so an unreadable file is discarded.
type sessionFile struct {
	FormatVersion int `json:"format_version"`
	// Owner is CLUSTER_ID/PATIENT_ID/DEVICE_KEY_FINGERPRINT.
	Owner            string       `json:"owner"`
	Token            []byte       `json:"token,omitempty"`
	Servers          string       `json:"servers"`
	AggregatorTicket *savedTicket `json:"aggregator_ticket,omitempty"`
	LedgerTicket     *savedTicket `json:"ledger_ticket,omitempty"`
	// Schedules has the study of each Participant as its key, or protocol.AllStudies.
	Schedules map[uint32]savedSchedule `json:"schedules"`
}

type savedSchedule struct {
	scheduleState
	// SaveTime and the schedule's times are readings of the wall clock.
	SaveTime time.Time `json:"save_time"`
}

// savedTicket is the stored form of a savedSession.
type savedTicket struct {
	Ticket       []byte `json:"ticket"`
	State        []byte `json:"state"`
	RevokedCount int    `json:"revoked_count"`
	// RoundTripMs spares the next process a timeout on a slow link.
	RoundTripMs int64 `json:"round_trip_ms,omitempty"`
}

func (l *link) encodeTicket() *savedTicket {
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
	return &savedTicket{ticket, encoded, saved.revokedCount, min(l.getRoundTrip(), maxSavedRoundTrip).Milliseconds()}
}

// restoreTicket keeps a session that the link has already.
func (l *link) restoreTicket(saved *savedTicket) {
	if saved == nil {
		return
	}
	l.roundTrip.CompareAndSwap(0, int64(convertMilliseconds(saved.RoundTripMs)))
	if state, err := tls.ParseSessionState(saved.State); err == nil {
		resumption, _ := tls.NewResumptionState(saved.Ticket, state) // A nil state is not offered.
		l.session.CompareAndSwap(nil, &savedSession{resumption, saved.RevokedCount})
	}
}

// ResetSessionState makes the device whose state is at path start as a newly linked one: for 15
// minutes, it reads its mandates often. Its mandates, pending revocations and spent budget remain.
func ResetSessionState(path string) error {
	if err := os.Remove(jsonfile.ResolvePath(path) + sessionSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// restoreServers lets a revocation that precedes any session use the stored server list and revoked nodes.
func (p *Patient) restoreServers() {
	var content sessionFile
	if jsonfile.ReadValue(p.statePath+sessionSuffix, sessionFormatVersion, &content) == nil && strings.HasPrefix(content.Owner, p.client.cluster.ID.String()) {
		p.client.directory.restoreServers(content.Servers)
	}
}

// sessionStore is one Participant's view of a sessionFile. It stores nothing if the patient has no statePath.
type sessionStore struct {
	patient *Patient
	device  *Device
	study   uint32
}

func (s sessionStore) formatOwner() string {
	return fmt.Sprintf("%s/%s/%s", s.device.client.cluster.ID, s.patient.id, s.device.key.PublicKey().Fingerprint())
}

// loadState restores the token, the tickets and the server list, and returns any saved schedule on the monotonic clock.
func (s sessionStore) loadState() (state scheduleState, isFound bool) {
	var content sessionFile
	if s.patient.statePath == "" {
		return state, false
	}
	if err := jsonfile.ReadValue(s.patient.statePath+sessionSuffix, sessionFormatVersion, &content); err != nil || content.Owner != s.formatOwner() {
		_ = ResetSessionState(s.patient.statePath) // If the file remains, saveState fails.
		return state, false
	}
	if len(content.Token) == protocol.MACSize && s.device.token.CompareAndSwap(nil, (*protocol.MAC)(content.Token)) && s.patient.linked != nil {
		// In an outage of the aggregators, each new process would otherwise ask the ledger for others. Reads of the mandates do that.
		s.device.client.directory.isOutageNew.Store(true)
	}
	s.device.client.directory.restoreServers(content.Servers)
	s.device.link.restoreTicket(content.AggregatorTicket)
	s.patient.link.restoreTicket(content.LedgerTicket)
	saved, isFound := content.Schedules[s.study]
	// After a step back, no time counts as elapsed. After a step forward, the device comes early, and gets its appointments again.
	return saved.convertTimes(getLaterTime(s.device.client.options.Now(), saved.SaveTime), time.Now()), isFound
}

func (s sessionStore) saveState(state scheduleState) error {
	if s.patient.statePath == "" {
		return nil
	}
	content := sessionFile{FormatVersion: sessionFormatVersion}
	err := jsonfile.UpdateValue(s.patient.statePath+sessionSuffix, sessionFormatVersion, &content, func() error {
		if owner := s.formatOwner(); content.Owner != owner || content.Schedules == nil {
			content = sessionFile{FormatVersion: sessionFormatVersion, Owner: owner, Schedules: map[uint32]savedSchedule{}}
		}
		if token := s.device.token.Load(); token != nil {
			content.Token = token[:]
		}
		content.Servers = s.device.client.directory.encodeServers()
		content.AggregatorTicket, content.LedgerTicket = s.device.link.encodeTicket(), s.patient.link.encodeTicket()
		wallTime := s.device.client.options.Now().UTC()
		content.Schedules[s.study] = savedSchedule{state.convertTimes(time.Now(), wallTime), wallTime}
		return nil
	})
	if err != nil {
		return fmt.Errorf("save the session's state: %w", err)
	}
	return nil
}
