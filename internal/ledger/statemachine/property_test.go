package statemachine

import (
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	testPatientCount = 4
	testStudyCount   = 2
)

var (
	// The first scope is that of initialTerms. Each other differs from it in one respect.
	scopes = []protocol.Scope{
		{Purpose: "research", Fields: []string{"age", "ecg"}, Compensation: 5, Currency: "USD"},
		{Purpose: "research", Fields: []string{"age", "ecg", "sleep"}, Compensation: 5, Currency: "USD"},
		{Purpose: "research", Fields: []string{"age", "ecg"}, Compensation: 9, Currency: "USD"},
		{Purpose: "research", Fields: []string{"ecg"}, Compensation: 5, Currency: "USD"},
		{Purpose: "research", Fields: []string{"age", "ecg"}, Compensation: 5, Currency: "VND"},
		{Purpose: "marketing", Fields: []string{"age", "ecg"}, Compensation: 5, Currency: "USD"},
	}
	initialTerms = &fedfencev1.Terms{Version: 1, Scope: consent.ConvertScopeToProto(scopes[0])}
	holders      = []*fedfencev1.ModelHolder{{RaftId: 1, Incarnation: 1}}
)

// machine runs a Ledger, a view that follows it, and the naive model side by side.
type machine struct {
	fileSystem *vfs.MemFS
	ledger     *Ledger
	view       *view.View
	log        naiveLog
	entries    []Entry
	timeMs     int64
	key        protocol.PublicKey
	// drawn holds every operation so far, so that any can arrive again, or late.
	drawn          []operation
	sequenceNumber uint64
	// clusterVersion is 0 before upgradeLedger.
	clusterVersion uint32
	// studies are those for which operations are drawn.
	studies []uint32
	// decisions holds the last decision on each command whose rejection is final.
	decisions map[*fedfencev1.Command]fedfencev1.RejectionReason
}

func newMachine(t require.TestingT) *machine {
	key, err := protocol.NewPrivateKey(protocol.Ed25519, [32]byte{})
	require.NoError(t, err)
	m := &machine{fileSystem: vfs.NewCrashableMem(), view: view.New(), timeMs: 1, key: key.PublicKey()}
	m.openLedger(t)
	m.entries = []Entry{{Index: 1, Membership: &fedfencev1.Membership{Members: []*fedfencev1.Member{{RaftId: 1, Incarnation: 1, Voter: true}}}}}
	_, err = m.ledger.ApplyEntry(m.entries[0])
	require.NoError(t, err)
	for patient := range testPatientCount {
		m.applyOperations(t, true, operation{patient: -1, command: &fedfencev1.Command{Actor: "registrar", Kind: &fedfencev1.Command_Enroll{
			Enroll: &fedfencev1.Enroll{PatientId: new(protocol.PatientID{byte(patient)})[:], PublicKey: m.key},
		}}})
	}
	for study := uint32(1); study <= testStudyCount; study++ {
		m.applyOperations(t, true, m.newCreation(study, initialTerms), m.newAcquisition(study))
	}
	return m
}

func (m *machine) openLedger(t require.TestingT) {
	var err error
	m.ledger, err = Open(Options{FS: m.fileSystem, Directory: "state", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	// Small limits make the stream split its messages and send snapshots.
	m.ledger.Limits = reader.Limits{AuditWindowSize: 1000, MessageBytes: 150, MinSnapshotBacklog: 8, CachedEffectCount: 3, MandateBlockLength: 2}
}

func (m *machine) newID() protocol.ID {
	m.sequenceNumber++
	return protocol.ID(binary.BigEndian.AppendUint64(make([]byte, 8), m.sequenceNumber))
}

func (m *machine) newRequest(study uint32, command *fedfencev1.Command) operation {
	command.RequestId, command.Actor = new(m.newID())[:], "actor"
	return operation{command: command, patient: -1, study: study}
}

func (m *machine) newCreation(study uint32, terms *fedfencev1.Terms) operation {
	return m.newRequest(study, &fedfencev1.Command{Kind: &fedfencev1.Command_CreateStudy{CreateStudy: &fedfencev1.CreateStudy{
		Name: fmt.Sprint("study", study), Terms: terms, ParameterCount: 1, ModelHash: make([]byte, 32), ModelHolders: holders,
		Config: &fedfencev1.RoundConfig{DurationMs: 1000, CohortSize: 10, MinContributorCount: 1, ClipNorm: 1},
	}}})
}

func (m *machine) newStateChange(study uint32, state fedfencev1.StudyState, startTimeMs int64) operation {
	return m.newRequest(study, &fedfencev1.Command{Kind: &fedfencev1.Command_SetStudyState{
		SetStudyState: &fedfencev1.SetStudyState{StudyId: study, State: state, StartTimeMs: startTimeMs},
	}})
}

func (m *machine) newRotation(patient int) operation {
	o := m.newRequest(protocol.AllStudies, &fedfencev1.Command{Kind: &fedfencev1.Command_RotateKey{
		RotateKey: &fedfencev1.RotateKey{PatientId: new(protocol.PatientID{byte(patient)})[:], PublicKey: m.key},
	}})
	o.patient = patient
	return o
}

func (m *machine) newAbort(study uint32) operation {
	return m.newRequest(study, &fedfencev1.Command{Kind: &fedfencev1.Command_AbortRound{
		AbortRound: &fedfencev1.AbortRound{StudyId: study, Epoch: m.log.getEpoch(study), Round: m.log.getRoundNumber(study), Reason: "test"},
	}})
}

func (m *machine) newAcquisition(study uint32) operation {
	return m.newRequest(study, &fedfencev1.Command{Kind: &fedfencev1.Command_AcquireEpoch{
		AcquireEpoch: &fedfencev1.AcquireEpoch{StudyId: study, CurrentEpoch: m.log.getEpoch(study)},
	}})
}

// newWrite returns a grant with the given scope, or a revocation if scope is nil.
func (m *machine) newWrite(t require.TestingT, patient int, study uint32, scope *protocol.Scope, lifetimeMs int64) operation {
	o := operation{patient: patient, study: study, keyGeneration: m.log.getKeyGeneration(patient)}
	header := protocol.Header{Nonce: m.newID(), Patient: protocol.PatientID{byte(patient)}, KeyGeneration: o.keyGeneration}
	signed := &fedfencev1.SignedPayload{Signature: make([]byte, protocol.SignatureSize)}
	var payload protocol.Payload = &protocol.Revocation{Header: header, Study: study}
	o.command = &fedfencev1.Command{Kind: &fedfencev1.Command_Revocation{Revocation: signed}}
	if scope != nil {
		o.grant = &protocol.Grant{
			Header: header, Study: study, PreviousPosition: m.log.getPreviousPosition(patient, study),
			Scope: *scope, ExpiryMs: m.timeMs + lifetimeMs, DeviceKeys: []protocol.PublicKey{m.key},
		}
		if m.clusterVersion != 0 {
			o.grant.TermsHash = m.log.getTermsHash(study)
		}
		payload, o.command.Kind = o.grant, &fedfencev1.Command_Grant{Grant: signed}
	}
	var err error
	signed.Payload, err = payload.Marshal()
	require.NoError(t, err)
	return o
}

// newRoundStep opens the study's next round, or publishes the mandates that cover the open one and the extra ones.
func (m *machine) newRoundStep(study uint32, extra ...uint32) operation {
	epoch, round := m.log.getEpoch(study), m.log.getRoundNumber(study)
	if m.log.getOpenPosition(study) == 0 {
		return m.newRequest(study, &fedfencev1.Command{Kind: &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: study, Epoch: epoch, Round: round + 1}}})
	}
	manifest := roaring.BitmapOf(extra...)
	for index := range uint32(len(m.log.listGrants(study))) {
		if m.log.coversOpenRound(study, index, m.timeMs) {
			manifest.Add(index)
		}
	}
	o := m.newRequest(study, &fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{
		StudyId: study, Epoch: epoch, Round: round, ParentVersion: m.log.getHeadVersion(study), ModelHash: make([]byte, 32),
		ModelHolders: holders, Manifest: consent.MarshalBitmap(manifest), TotalWeight: manifest.GetCardinality(),
		Charge: m.log[:m.log.getOpenPosition(study)].getTerms(study).GetPrivacy().GetCharge(),
	}}})
	o.manifest = manifest
	return o
}

func (m *machine) drawOperation(t *rapid.T) operation {
	patient, study := rapid.IntRange(0, testPatientCount-1).Draw(t, "patient"), rapid.SampledFrom(m.studies).Draw(t, "study")
	scope := scopes[rapid.SampledFrom([]int{0, 0, 0, 0, 0, 1, 2, 3, 4, 5}).Draw(t, "scope")]
	switch kind := rapid.SampledFrom([]string{
		"grant", "round", "grant", "round", "grant", "round", "amend", "bad publish", "revoke", "revoke all", "rotate", "amend", "acquire", "abort",
	}).Draw(t, "kind"); kind {
	case "grant":
		return m.newWrite(t, patient, study, &scope, rapid.SampledFrom([]int64{1 << 40, 1 << 40, 251, 350, 850}).Draw(t, "lifetime_ms"))
	case "revoke":
		return m.newWrite(t, patient, study, nil, 0)
	case "revoke all":
		return m.newWrite(t, patient, protocol.AllStudies, nil, 0)
	case "rotate":
		return m.newRotation(patient)
	case "amend":
		return m.drawTermsOperation(t, study, scope)
	case "acquire":
		return m.newAcquisition(study)
	case "abort":
		return m.newAbort(study)
	case "bad publish":
		grantCount := uint32(len(m.log.listGrants(study)))
		o := m.newRoundStep(study, rapid.SliceOfN(rapid.Uint32Range(max(grantCount, 8)-8, grantCount), 0, 2).Draw(t, "extra")...)
		if publish, flaw := o.command.GetPublish(), rapid.IntRange(0, 3).Draw(t, "flaw"); publish != nil && flaw == 2 {
			publish.ParentVersion++
		} else if publish != nil && flaw == 3 {
			publish.ModelHolders = nil
		}
		return o
	}
	return m.newRoundStep(study)
}

// applyOperations applies the operations as one entry, and compares each result with the model's decision.
func (m *machine) applyOperations(t require.TestingT, clockConfirmed bool, operations ...operation) []*fedfencev1.Result {
	entry := Entry{Index: uint64(len(m.entries) + 1), TimeMs: m.timeMs, ClockConfirmed: clockConfirmed, ClusterVersion: m.clusterVersion}
	for _, o := range operations {
		entry.Commands = append(entry.Commands, o.command)
	}
	m.entries = append(m.entries, entry)
	results, err := m.ledger.ApplyEntry(entry)
	require.NoError(t, err)
	for i, o := range operations {
		position, reason := m.log.decideOperation(o, m.timeMs, clockConfirmed)
		isStudyCall := o.getSubmittedTerms() != nil || o.command.GetReview() != nil || o.command.GetSetStudyState() != nil
		if position == 0 && (o.grant != nil || isStudyCall && m.clusterVersion != 0) {
			reason = m.recordDecision(o.command, reason)
		}
		require.Equal(t, reason, results[i].GetRejection().GetReason(), "command %v: %v", o.command, results[i].GetRejection())
		if reason == reasonMandateNotCovering {
			uncovered, err := consent.ParseBitmap(results[i].GetRejection().GetUncovered())
			require.NoError(t, err)
			require.Equal(t, m.log.listUncoveredMandates(o, m.timeMs), uncovered.ToArray())
		}
		if reason == 0 && position == 0 {
			o.timeMs = m.timeMs
			m.log = append(m.log, o)
			position = len(m.log)
		}
		require.EqualValues(t, position, results[i].GetRecord().GetPosition())
	}
	return results
}

// recordDecision returns reason, unless that would accept a command that was rejected before.
func (m *machine) recordDecision(command *fedfencev1.Command, reason fedfencev1.RejectionReason) fedfencev1.RejectionReason {
	if m.decisions == nil {
		m.decisions = make(map[*fedfencev1.Command]fedfencev1.RejectionReason)
	}
	m.decisions[command] = cmp.Or(reason, m.decisions[command])
	return m.decisions[command]
}

// applyEntry draws operations against the current state, and applies some of them with earlier ones.
func (m *machine) applyEntry(t *rapid.T) {
	var operations []operation
	for range rapid.IntRange(1, 4).Draw(t, "command_count") {
		m.drawn = append(m.drawn, m.drawOperation(t))
		if rapid.IntRange(0, 4).Draw(t, "delivery") == 4 {
			operations = append(operations, m.drawn[rapid.IntRange(0, len(m.drawn)-1).Draw(t, "earlier")])
		} else {
			operations = append(operations, m.drawn[len(m.drawn)-1])
		}
	}
	clockConfirmed := rapid.IntRange(0, 9).Draw(t, "clock") < 9
	if clockConfirmed {
		m.timeMs += rapid.SampledFrom([]int64{0, 1, 100}).Draw(t, "elapsed_ms")
	}
	m.applyOperations(t, clockConfirmed, operations...)
}

// reapplyEntries applies the entries that the ledger lacks, as a replica does from its Raft log.
func (m *machine) reapplyEntries(t require.TestingT) {
	for _, entry := range m.entries[m.ledger.GetState().AppliedIndex:] {
		_, err := m.ledger.ApplyEntry(entry)
		require.NoError(t, err)
	}
	require.EqualValues(t, len(m.log), m.ledger.GetState().Position)
}

func (m *machine) crashLedger(t *rapid.T) {
	survivor := m.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, m.ledger.Close())
	m.fileSystem = survivor
	m.openLedger(t)
	m.reapplyEntries(t)
}

// restoreCheckpoint replaces the ledger's files with a checkpoint, as a snapshot does.
func (m *machine) restoreCheckpoint(t *rapid.T) {
	directory := fmt.Sprint("checkpoint-", m.newID())
	state, err := m.ledger.CreateCheckpoint(context.Background(), directory)
	require.NoError(t, err)
	m.applyEntry(t)
	require.NoError(t, m.ledger.RestoreCheckpoint(directory, state.AppliedIndex))
	m.reapplyEntries(t)
}

// updateView calls afterMessage once v has applied each message. With expandsBlocks, v gets the messages of an earlier release.
func (m *machine) updateView(t *rapid.T, v *view.View, expandsBlocks bool, afterMessage func(*fedfencev1.FollowResponse)) {
	send := func(message *fedfencev1.FollowResponse) error {
		for _, mandate := range message.Granted {
			patient := m.log[mandate.GrantPosition-1].patient
			firstIndex := slices.IndexFunc(m.log.listGrants(mandate.StudyId), func(position int) bool { return m.log[position-1].patient == patient })
			require.EqualValues(t, firstIndex, mandate.Index-mandate.FirstIndexOffset)
		}
		defer afterMessage(message)
		return v.ApplyMessage(message)
	}
	if expandsBlocks {
		send = reader.ExpandMandateBlocks(send)
	}
	_, err := m.ledger.SendChanges(context.Background(), v.StartStream(), send)
	require.NoError(t, err)
}

func (m *machine) compareView(t *rapid.T) {
	m.updateView(t, m.view, rapid.Bool().Draw(t, "expands_blocks"), func(*fedfencev1.FollowResponse) {})
	m.requireExactView(t, m.view)
}

// compareConcurrentSnapshots starts a second snapshot within a first one and after further entries, so that it finds outdated blocks in the cache.
func (m *machine) compareConcurrentSnapshots(t *rapid.T) {
	first, isInterrupted := view.New(), false
	m.updateView(t, first, false, func(message *fedfencev1.FollowResponse) {
		if len(message.MandateBlocks) > 0 && !isInterrupted {
			second := view.New()
			m.applyEntry(t)
			m.updateView(t, second, false, func(*fedfencev1.FollowResponse) {})
			m.requireExactView(t, second)
			isInterrupted = true
		}
	})
	m.requireExactView(t, first)
}

func (m *machine) requireExactView(t *rapid.T, v *view.View) {
	for _, study := range m.studies {
		info := v.GetStudy(study)
		require.Equal(t, m.log.getHeadVersion(study), info.GetHeadVersion())
		for index := 0; m.log.getOpenPosition(study) > 0 && index <= len(m.log.listGrants(study)); index++ {
			require.Equal(t, m.log.coversOpenRound(study, uint32(index), m.timeMs),
				v.AuthorizesDevice(study, uint32(index), m.key.Fingerprint(), consent.ConvertRoundFromProto(info.GetLastRound()), m.timeMs))
		}
	}
}

func (m *machine) compareAudits(t require.TestingT, pageSize uint32) {
	for patient := range testPatientCount {
		var actual []contribution
		merged := m.readAudit(t, patient, pageSize, func() {})
		for _, c := range merged.GetContributions() {
			actual = append(actual, contribution{c.GetMandate().GetStudyId(), c.GetMandate().GetIndex(), c.GetVersion(), c.GetPinnedPosition(), c.GetCompensation()})
		}
		require.Equal(t, m.log.listContributions(patient), actual)
		var expectedEarned, actualEarned uint64
		for _, c := range actual {
			expectedEarned += c.compensation
		}
		for _, mandate := range merged.GetMandates() {
			actualEarned += mandate.GetEarned()
			isLatest := m.log.getPreviousPosition(patient, mandate.GetMandate().GetStudyId()) == mandate.GetGrantPosition()
			require.Equal(t, isLatest, mandate.GetEndPosition() == 0)
		}
		require.Equal(t, expectedEarned, actualEarned)
		m.compareParticipation(t, patient, merged)
		m.compareLastVersions(t, patient, merged.GetRevocations())
		require.Len(t, merged.GetMandates(), m.log.countOperations(func(o operation) bool { return o.patient == patient && o.grant != nil }))
		require.Len(t, merged.GetRevocations(), m.log.countOperations(func(o operation) bool { return o.patient == patient && o.grant == nil }))
	}
}

// runHistory applies random operations on the studies, with faults in between, and then compares the view, the audits and the other reads.
func (m *machine) runHistory(t *rapid.T, stepCount int, studies ...uint32) {
	m.studies = studies
	flush := func(t *rapid.T) {
		_, err := m.ledger.FlushEntries(context.Background())
		require.NoError(t, err)
	}
	for range stepCount {
		for range 5 {
			m.applyEntry(t)
		}
		rapid.SampledFrom([]func(*rapid.T){m.compareView, m.compareView, m.compareView, m.compareConcurrentSnapshots, flush, m.crashLedger, m.restoreCheckpoint}).Draw(t, "action")(t)
	}
	m.compareView(t)
	m.compareAudits(t, rapid.Uint32Range(0, 3).Draw(t, "page_size"))
	m.checkReads(t)
}

// checkUntilCovered checks batches of random histories until property reports that one has reached the state
// that coverage describes. A small RAPID_CHECKS can miss that state. The first violation ends the test.
func checkUntilCovered(t *testing.T, coverage string, property func(*rapid.T) (isCovered bool)) {
	const maxBatchCount = 40
	seedFlag := flag.Lookup("rapid.seed").Value.(flag.Getter)
	firstSeed := seedFlag.Get().(uint64)
	setSeed := func(seed uint64) { require.NoError(t, seedFlag.Set(strconv.FormatUint(seed, 10))) }
	defer setSeed(firstSeed)
	isCovered := false
	for batchCount := 0; !isCovered; batchCount++ {
		require.Less(t, batchCount, maxBatchCount, "no generated history %s", coverage)
		// With a fixed seed, every batch would have the same histories.
		if firstSeed != 0 {
			setSeed(firstSeed + uint64(batchCount)<<32)
		}
		rapid.Check(t, func(t *rapid.T) { isCovered = property(t) || isCovered })
	}
}

func TestLedgerAgreesWithNaiveReplay(t *testing.T) {
	testprogram.SkipIfShort(t)
	checkUntilCovered(t, "published a version", func(t *rapid.T) bool {
		m := newMachine(t)
		defer func() { require.NoError(t, m.ledger.Close()) }()
		m.runHistory(t, 12, 1, 2)
		return m.log.getHeadVersion(1) > 0
	})
}

func TestAuditsAgreeAcrossIndexBlocks(t *testing.T) {
	m := newMachine(t)
	defer func() { require.NoError(t, m.ledger.Close()) }()
	m.applyOperations(t, true, m.newWrite(t, 0, 1, &scopes[0], 1<<40))
	for step := range 2*auditindex.BlockSize + 10 {
		// Patient 0 stays. The others grant and revoke at different periods.
		for patient := 1; patient < testPatientCount; patient++ {
			if period := 20 * patient; step%period == 0 {
				m.applyOperations(t, true, m.newWrite(t, patient, 1, &scopes[0], 1<<40))
			} else if step%period == 13*patient {
				m.applyOperations(t, true, m.newWrite(t, patient, 1, nil, 0))
			}
		}
		m.applyOperations(t, true, m.newRoundStep(1))
		m.applyOperations(t, true, m.newRoundStep(1))
	}
	require.EqualValues(t, 2*auditindex.BlockSize+10, m.log.getHeadVersion(1))
	for _, pageSize := range []uint32{0, 7, auditindex.BlockSize} {
		m.compareAudits(t, pageSize)
	}
}
