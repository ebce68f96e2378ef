package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	sessionFormatVersion = 1
	sessionSuffix        = ".session"
)

// sessionFile holds what a device can get again at the cost of traffic, so an unreadable file is discarded.
type sessionFile struct {
	FormatVersion int `json:"format_version"`
	// Owner is CLUSTER_ID/PATIENT_ID/DEVICE_KEY_FINGERPRINT.
	Owner            string                 `json:"owner"`
	Token            []byte                 `json:"token,omitempty"`
	Servers          string                 `json:"servers"`
	AggregatorTicket *transport.SavedTicket `json:"aggregator_ticket,omitempty"`
	LedgerTicket     *transport.SavedTicket `json:"ledger_ticket,omitempty"`
	// Chains is empty while a session runs.
	Chains []transport.TicketChain `json:"chains,omitempty"`
	// Schedules has the study of each Participant as its key, or protocol.AllStudies.
	Schedules map[uint32]savedSchedule `json:"schedules"`
}

type savedSchedule struct {
	scheduleState
	// SaveTime and the schedule's times are readings of the wall clock.
	SaveTime time.Time `json:"save_time"`
}

// ResetSessionState makes the device whose state is at path start as a newly linked one: for 15
// minutes, it reads its mandates often. Its mandates, pending revocations and spent budget remain.
func ResetSessionState(path string) error {
	if err := os.Remove(jsonfile.ResolvePath(path) + sessionSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// restoreServers lets a revocation outside a session use the stored server list and revoked nodes, and makes every call store them.
func (p *Patient) restoreServers() {
	p.client.transport.Directory.AddCacheFile(p.statePath + ".servers")
	var content sessionFile
	if jsonfile.ReadValue(p.statePath+sessionSuffix, sessionFormatVersion, &content) == nil && strings.HasPrefix(content.Owner, p.client.Cluster().ID.String()) {
		p.client.transport.Directory.RestoreServers(content.Servers)
	}
}

// sessionStore is one Participant's view of a sessionFile. It stores nothing if the patient has no statePath.
type sessionStore struct {
	patient *Patient
	device  *Device
	study   uint32
}

func (s sessionStore) formatOwner() string {
	return fmt.Sprintf("%s/%s/%s", s.device.client.Cluster().ID, s.patient.id, s.device.key.PublicKey().Fingerprint())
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
		s.device.client.transport.Directory.PostponeDiscovery()
	}
	s.device.client.transport.Directory.RestoreServers(content.Servers)
	s.device.link.RestoreTicket(content.AggregatorTicket)
	s.patient.link.RestoreTicket(content.LedgerTicket)
	if len(content.Chains) > 0 {
		s.takeChains()
	}
	saved, isFound := content.Schedules[s.study]
	// After a step in either direction, the device comes early, and gets its appointments again.
	// A clock that resets at each boot would otherwise never reach them.
	wallTime, now := s.device.client.options.Now(), time.Now()
	if state = saved.convertTimes(getLaterTime(wallTime, saved.SaveTime), now); wallTime.Before(saved.SaveTime) {
		state.makeCallsDue(now)
	}
	return state, isFound
}

// takeChains deletes the stored tickets durably before the device can send one.
func (s sessionStore) takeChains() {
	var content sessionFile
	var chains []transport.TicketChain
	if jsonfile.UpdateValue(s.patient.statePath+sessionSuffix, sessionFormatVersion, &content, func() error {
		if content.Owner == s.formatOwner() {
			chains, content.Chains = content.Chains, nil
		}
		return nil
	}) == nil {
		s.device.link.Chains.RestoreChains(chains)
	}
}

// saveState moves the device's psk_ke tickets to the file if the session has ended.
func (s sessionStore) saveState(state scheduleState, hasEnded bool) error {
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
		content.Servers = s.device.client.transport.Directory.EncodeServers()
		content.AggregatorTicket, content.LedgerTicket = s.device.link.EncodeTicket(), s.patient.link.EncodeTicket()
		if hasEnded {
			// The stored chains are those of another Participant, whose session ended first.
			content.Chains = append(content.Chains, s.device.link.Chains.TakeChains()...)
		}
		wallTime := s.device.client.options.Now().UTC()
		content.Schedules[s.study] = savedSchedule{state.convertTimes(time.Now(), wallTime), wallTime}
		return nil
	})
	if err != nil {
		return fmt.Errorf("save the session's state: %w", err)
	}
	return nil
}
