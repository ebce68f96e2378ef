// Package core is the replication protocol of a ledger replica: Raft, recovery,
// membership, request forwarding, the confirmed clock and holds.
//
// A Core performs no I/O, starts no goroutine and reads no clock. Its host calls
// SetTime, supplies inputs, and carries out what TakeOutput returns. Equal inputs
// and an equal seed give equal outputs. The core decides what must be durable
// before a message leaves: the host may send every message in an Output at once.
// A Core is not safe for concurrent use.
package core

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// TickInterval is the period with which the host calls AdvanceTick.
const TickInterval = 50 * time.Millisecond

// StateReader is the part of the ledger that the core reads. It may be ahead of FinishApply.
// No method may wait, because heartbeats would wait with it. Any other read is a Query.
type StateReader interface {
	GetState() statemachine.State
	GetPatientCount() int
	CheckCredential(*v1.Credential) *v1.Rejection
	CheckRound(studyID uint32, epoch, round uint64) *v1.Rejection
}

// Config configures a Core.
type Config struct {
	Address string
	Site    string
	// Seeds are the replicas that an empty disk asks for the membership. A silent member is probed at its seed address too.
	Seeds []*v1.Member
	// KnownMemberNames come from outside the data directory, whose membership may be that of an older copy.
	KnownMemberNames []string
	// KnownVoterNames are those of them that have voted.
	KnownVoterNames []string
	// KnownAppliedIndex, from the same source, is an index that this replica has applied.
	KnownAppliedIndex uint64
	// KnownIncarnation, from the same source, is an incarnation in which this replica has served, possibly from another directory.
	KnownIncarnation uint64
	// LacksKnownMembers is set if that source is missing, as in the directories of earlier releases.
	LacksKnownMembers bool
	// HasLogArchive is set if the host will try to call ObserveArchiveEnd.
	HasLogArchive bool
	Ledger        StateReader
	Random        *rand.Rand
	Logger        *slog.Logger
	// MaxClusterVersion is the highest cluster version that the ledger can apply.
	MaxClusterVersion uint32
	// At most FlushIntervalBytes of entries are applied between ledger flushes. It bounds the replay at a restart.
	FlushIntervalBytes int
	// About RetainedLogBytes of flushed entries are kept at most, so that a slow follower needs no snapshot.
	RetainedLogBytes int
}

// Output is the work that the host must do. At most one Write, one Apply and one
// Flush are outstanding at a time; they may run concurrently with each other.
type Output struct {
	Messages []Message
	// Responses answer SubmitRequest.
	Responses []*peerv1.Response
	// Write is answered with FinishWrite.
	Write *WriteTask
	// Apply is answered with FinishApply.
	Apply *ApplyTask
	// Flush asks to make the ledger durable, and is answered with FinishFlush.
	Flush bool
	// Snapshots are each answered with FinishSnapshot.
	Snapshots []SnapshotTask
	// Queries may run concurrently with everything else.
	Queries []Query
	// Halt, unless nil, is why the host must stop the replica and mark its state as diverged.
	Halt error
	// Deadline, if not 0, is a monotonic time at which the host calls TakeOutput again.
	Deadline time.Duration
}

// Query is a read of the ledger that may wait for the disk or for an apply. The host runs it
// without blocking the core's other inputs, and then calls finish as an input.
type Query func(*statemachine.Ledger) (finish func())

// Message is an envelope and the address of its next hop. Delivery is best effort.
type Message struct {
	Address  string
	Envelope *peerv1.Envelope
}

// WriteTask is a durable append to the log.
type WriteTask struct {
	Record *peerv1.LogRecord
	// CompactIndex, if not 0, is the last entry that the log may delete.
	CompactIndex uint64
}

// ApplyTask replaces the ledger with a received snapshot, or applies committed entries.
type ApplyTask struct {
	Snapshot *peerv1.EntryID
	Entries  []*peerv1.LogEntry
}

// SnapshotTask asks to send a ledger checkpoint. The host adds the checkpoint's fields to Header.
type SnapshotTask struct {
	Address string
	Header  *peerv1.SnapshotHeader
}

// Core is one replica's protocol state.
type Core struct {
	config Config
	name   string
	bootID uint64

	now        time.Duration
	wallTimeMs int64
	tickCount  uint64

	// identity is replaced, never modified. incarnation is its last durable incarnation.
	identity    *peerv1.Identity
	incarnation uint64
	recovery    recovery

	// node is nil while the replica probes. leadership is nil unless it leads.
	node       *raft.RawNode
	election   election
	leadership *leadership
	log        *memoryLog
	writes     writeQueue
	applies    applyQueue
	commits    commitHistory

	diskProgress diskProgress
	// Raft IDs to which the host is sending a snapshot.
	snapshotRecipients map[uint64]bool

	// membership is Raft's configuration. latestMembership may be newer: it is
	// the latest committed one that this replica has heard of.
	membership       committedMembership
	latestMembership committedMembership
	modelsRepaired   bool
	isDiskReserved   bool

	peers      []*peer
	congestion Congestion
	placement  placement
	// clock is the last sample that a majority confirmed. The local wall clock is only one vote.
	clock    ledgerClock
	roots    rootCheck
	damage   latentDamage
	requests requestTable
	output   Output

	archivedPosition uint64
}

// New returns the core of a replica that has just started. The ledger must have
// applied exactly the entries that content marks as committed.
func New(config Config, content *raftlog.Content, now time.Duration) (*Core, error) {
	state := config.Ledger.GetState()
	membershipEntry, err := GetMembershipEntry(state)
	if err != nil {
		return nil, err
	}
	c := &Core{
		config:             config,
		name:               content.Identity.GetName(),
		bootID:             config.Random.Uint64() | 1,
		now:                now,
		identity:           content.Identity,
		incarnation:        content.Identity.GetIncarnation(),
		applies:            applyQueue{appliedIndex: state.AppliedIndex},
		congestion:         Congestion{TimeoutFactor: 1},
		snapshotRecipients: map[uint64]bool{},
		requests: requestTable{
			pending: map[uint64]*pendingRequest{}, waiting: map[uint64]*peerv1.Request{}, unappliedReads: map[uint64]*peerv1.Response{},
		},
	}
	if c.log, err = newMemoryLog(content, state.AppliedIndex); err != nil {
		return nil, err
	}
	for _, seed := range config.Seeds {
		if seed.Name != c.name {
			p := c.getOrAddPeer(seed.Name)
			p.address, p.seedAddress = seed.Address, seed.Address
		}
	}
	c.setMembership(committedMembership{entry: membershipEntry, members: state.Membership.GetMembers()})
	admission := c.identity.GetAdmission()
	c.observeMembership(committedMembership{entry: admission.GetMembershipEntry(), members: admission.GetMembership().GetMembers()})
	c.recovery.timeout, c.recovery.knownPosition = initialRecoveryTimeout, c.identity.GetReportedPosition()
	if c.log.getLastEntry().Index < config.KnownAppliedIndex {
		c.suspectRollback("the node directory remembers a longer log")
	}
	if c.recovery.knownIncarnation = config.KnownIncarnation; c.incarnation < config.KnownIncarnation {
		c.suspectRollback("the node directory remembers a later incarnation")
	}
	c.startProbing("start")
	return c, nil
}

// SetTime sets the monotonic and wall time for the inputs that follow.
func (c *Core) SetTime(monotonic time.Duration, wallTimeMs int64) {
	hasWallTimeJumped := c.wallTimeMs != 0 && wallTimeMs-c.wallTimeMs-(monotonic-c.now).Milliseconds() > maxClockOffset.Milliseconds()
	if c.now, c.wallTimeMs = monotonic, wallTimeMs; hasWallTimeJumped {
		c.discardClockSamples()
	}
}

// AdvanceTick advances timeouts. They count ticks, not elapsed time, so that a replica
// that was starved of CPU does not blame its leader.
func (c *Core) AdvanceTick() {
	c.tickCount++
	c.recordCommitIndex()
	c.tickDiskProgress()
	c.updateClock()
	c.updateCongestion()
	c.tickRecovery()
	c.shareAppliedEntries()
	c.shareLogSuffixes()
	if c.node != nil {
		c.tickRaft()
	}
	c.tickPlacement()
	c.retryRequests(false)
	c.tickRoots()
	c.tickDamage()
	c.tickPeers()
}

// ReceiveEnvelope handles an envelope from the connection of the replica named sender.
func (c *Core) ReceiveEnvelope(sender string, envelope *peerv1.Envelope) {
	// The transport checks only the sender, which may be a relay that does not know of the revocation.
	if sender == c.name || envelope.From == c.name || envelope.From != sender && c.isNodeRevoked(envelope.From) {
		return
	}
	if c.rejectAddressConflict(envelope) {
		return
	}
	c.getOrAddPeer(sender).directUntil = c.now + c.congestion.ScaleTimeout(linkTimeout)
	if envelope.To != c.name {
		if recipient := c.findPeer(envelope.To); recipient != nil && envelope.From == sender {
			c.sendDirectEnvelope(recipient, envelope)
		}
		return
	}
	origin := c.getOrAddPeer(envelope.From)
	origin.receivedAt = c.now
	isCurrent := origin.observeIncarnation(envelope.Incarnation)
	if envelope.Probe != nil {
		c.receiveProbe(origin, envelope.Probe, isCurrent)
	}
	if !isCurrent {
		return
	}
	c.archivedPosition = max(c.archivedPosition, envelope.ArchivedPosition)
	if envelope.LogSuffix != nil {
		c.appendLogSuffix(envelope.LogSuffix)
	}
	for _, data := range envelope.RaftMessages {
		c.receiveRaftMessage(data)
	}
	for _, request := range envelope.Requests {
		c.receiveRequest(origin.name, request)
	}
	for _, response := range envelope.Responses {
		c.receiveResponse(response)
	}
}

// TakeOutput returns the work that the inputs so far have caused.
func (c *Core) TakeOutput() Output {
	c.processReady()
	c.advanceRecovery()
	c.followLeaderChange()
	c.fillWindows()
	for c.processReady(); c.advanceLeadership(); {
		c.processReady()
	}
	c.sendDueRequests()
	c.startWrite()
	c.startApply()
	c.flushEnvelopes()
	output := c.output
	c.output = Output{}
	return output
}

// SetModelsRepaired records whether this replica stores every published model.
func (c *Core) SetModelsRepaired(repaired bool) {
	c.modelsRepaired = repaired
}

// IsServing reports whether recovery is complete.
func (c *Core) IsServing() bool {
	return c.recovery.phase == phaseServing
}

// GetStatus describes the replica from local state.
func (c *Core) GetStatus() *v1.ReplicaStatus {
	_, clockConfirmed := c.EstimateLedgerTime()
	state := c.config.Ledger.GetState()
	status := &v1.ReplicaStatus{
		Member:            c.describeLocalMember(),
		Serving:           c.IsServing(),
		Leader:            c.findLeader().name,
		Term:              c.log.hardState.GetTerm(),
		Position:          state.Position,
		ClockConfirmed:    clockConfirmed,
		TimeAheadMs:       c.getTimeAheadMs(),
		Stalled:           c.isStalled(),
		DiskReserved:      c.isDiskReserved,
		RecoveryState:     c.recovery.description,
		ClusterVersion:    state.ClusterVersion,
		MaxClusterVersion: c.config.MaxClusterVersion,
	}
	for _, member := range c.latestMembership.members {
		p := c.findPeer(member.Name)
		if p == nil {
			continue
		}
		if senders, _ := c.getDirectSenders(p); c.now >= p.directUntil || !slices.Contains(senders, c.name) {
			status.DisconnectedMembers = append(status.DisconnectedMembers, p.name)
		} else if c.hasClockMismatch(member, p.clockSample) {
			status.ClockMismatchMembers = append(status.ClockMismatchMembers, p.name)
		}
		if p.hasDiverged && c.getFreshStatus(p) != nil && !protocol.IsGateway(p.name) {
			status.DivergedMembers = append(status.DivergedMembers, p.name)
		}
	}
	c.describePlacement(status)
	return status
}

func (c *Core) describeLocalMember() *v1.Member {
	return &v1.Member{
		Name:        c.name,
		Address:     c.config.Address,
		RaftId:      c.identity.RaftId,
		Incarnation: c.incarnation,
		Voter:       c.membership.findByID(c.identity.RaftId).GetVoter(),
	}
}

func (c *Core) requestDeadline(deadline time.Duration) {
	if c.output.Deadline == 0 || deadline < c.output.Deadline {
		c.output.Deadline = deadline
	}
}

// stepLocalMessage delivers a message that Raft addressed to itself.
func (c *Core) stepLocalMessage(message *raftpb.Message) {
	if c.node != nil {
		// Step fails only for a response from a member that has been removed.
		_ = c.node.Step(message)
	}
}
