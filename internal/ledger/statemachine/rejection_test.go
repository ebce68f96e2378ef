package statemachine

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Studies of newRejectionMachine. Study 1 has an open round, and study 2 has none.
const (
	closedStudy = testStudyCount + 1 + iota
	pausedStudy
	futureStudy
	unknownStudy
)

// Mandates of study 1 in newRejectionMachine. Only the first covers the open round.
const (
	coveringMandate = iota
	revokedMandate
	expiredMandate
	narrowMandate
	lateMandate
	unknownMandate
)

// rotatedPatient has key generation 2. Every other patient has 1.
const rotatedPatient = 1

func (m *machine) newCommand(command *fedfencev1.Command) *fedfencev1.Command {
	return m.newRequest(0, command).command
}

// newRejectionMachine returns a ledger in which each check can fail, and for each kind a command that passes all.
func newRejectionMachine(t require.TestingT) (*machine, map[string]*fedfencev1.Command) {
	m := newMachine(t)
	newCreation := func(name string) *fedfencev1.Command {
		command := m.newCommand(proto.CloneOf(m.log[testPatientCount].command))
		command.GetCreateStudy().Name = name
		return command
	}
	for i, state := range []fedfencev1.StudyState{studyClosed, studyPaused, studyActive} {
		study := uint32(closedStudy + i)
		m.applyOperations(t, true, operation{patient: -1, command: newCreation(strings.Repeat("a", 1+i))}, m.newAcquisition(study),
			m.newStateChange(study, state, math.MaxInt64))
	}
	m.applyOperations(t, true, m.newWrite(t, 0, 1, &scopes[0], 1<<40), m.newWrite(t, rotatedPatient, 1, &scopes[0], 1<<40),
		m.newWrite(t, 2, 1, &scopes[0], 1000), m.newWrite(t, 3, 1, &scopes[3], 1<<40), m.newRoundStep(1),
		m.newRotation(rotatedPatient))
	m.timeMs += 1000
	m.applyOperations(t, true, m.newWrite(t, rotatedPatient, 1, &scopes[0], 1<<40))
	return m, map[string]*fedfencev1.Command{
		"enroll": {Actor: "registrar", Kind: &fedfencev1.Command_Enroll{Enroll: &fedfencev1.Enroll{PatientId: new(protocol.PatientID{9})[:], PublicKey: m.key}}},
		"registrar revoke": m.newCommand(&fedfencev1.Command{Kind: &fedfencev1.Command_RegistrarRevoke{
			RegistrarRevoke: &fedfencev1.RegistrarRevoke{PatientId: new(protocol.PatientID{})[:]},
		}}),
		"amend": m.newAmendment(1, &fedfencev1.Terms{Scope: consent.ConvertScopeToProto(scopes[1])}).command, "abort": m.newAbort(1).command,
		"grant": m.newWrite(t, rotatedPatient, 2, &scopes[0], 1<<40).command, "revoke": m.newWrite(t, rotatedPatient, 1, nil, 0).command,
		"rotate": m.newRotation(0).command, "create": newCreation("new"), "set state": m.newStateChange(1, studyPaused, 0).command,
		"acquire": m.newAcquisition(1).command, "open": m.newRoundStep(2).command, "publish": m.newRoundStep(1).command,
	}
}

// applyCommand applies one command without the naive model, and requires a rejected one to change nothing.
func (m *machine) applyCommand(t require.TestingT, command *fedfencev1.Command, clockConfirmed bool) *fedfencev1.Result {
	state, rows := m.ledger.GetState(), listDerivedRows(t, m.ledger)
	results, err := m.ledger.ApplyEntry(Entry{Index: state.AppliedIndex + 1, TimeMs: m.timeMs, ClockConfirmed: clockConfirmed, Commands: []*fedfencev1.Command{command}})
	require.NoError(t, err)
	require.NotEqual(t, results[0].GetRecord() == nil, results[0].GetRejection() == nil)
	if results[0].GetRejection() != nil {
		require.Equal(t, state.Position, m.ledger.GetState().Position)
		require.Equal(t, rows, listDerivedRows(t, m.ledger))
	}
	return results[0]
}

// changePayload returns a change of the signed payload of a grant or revocation.
func changePayload[T protocol.Payload](t *testing.T, change func(T)) func(*fedfencev1.Command) {
	return func(command *fedfencev1.Command) {
		signed := command.GetGrant()
		if signed == nil {
			signed = command.GetRevocation()
		}
		payload, err := schema.ParseRecordedPayload[T](signed)
		require.NoError(t, err)
		change(payload)
		signed.Payload, err = payload.Marshal()
		require.NoError(t, err)
	}
}

func addMandate(index uint32) func(*fedfencev1.Command) {
	return func(command *fedfencev1.Command) {
		command.GetPublish().Manifest, command.GetPublish().TotalWeight = consent.MarshalBitmap(roaring.BitmapOf(coveringMandate, index)), 2
	}
}

func TestEachRejectionNamesItsCauseAndChangesNothing(t *testing.T) {
	type command = fedfencev1.Command
	otherKey, err := protocol.NewPrivateKey(protocol.Ed25519, [32]byte{1})
	require.NoError(t, err)
	var m *machine
	// The ledger never gives these reasons: REQUEST_EXPIRED concerns audit requests, and CODE_CANCELLED enrollment codes.
	untested := maps.Clone(fedfencev1.RejectionReason_name)
	delete(untested, int32(fedfencev1.RejectionReason_REJECTION_REASON_UNSPECIFIED))
	delete(untested, int32(fedfencev1.RejectionReason_REJECTION_REASON_REQUEST_EXPIRED))
	delete(untested, int32(fedfencev1.RejectionReason_REJECTION_REASON_CODE_CANCELLED))
	// The tests of signed terms, credentials, closures, restores and the cluster version have these.
	for _, reason := range []fedfencev1.RejectionReason{reasonTermsChanged, reasonCredentialRevoked, reasonAccountClosed, reasonAwaitsReconciliation, reasonClusterVersion} {
		delete(untested, int32(reason))
	}
	for _, test := range []struct {
		kind string
		// A nil change applies the valid command without a confirmed clock.
		change  func(*command)
		reason  fedfencev1.RejectionReason
		message string
	}{
		{"acquire", func(c *command) { c.Kind = nil }, reasonInvalidArgument, "no kind"},
		{"acquire", func(c *command) { c.RequestId = c.RequestId[1:] }, reasonInvalidArgument, "request_id has 15 bytes"},
		{"acquire", func(c *command) { c.Actor = "" }, reasonInvalidArgument, "actor has 0 bytes"},
		{"acquire", func(c *command) { c.RequestId = m.log[testPatientCount].command.RequestId }, reasonAlreadyExists, "used for a different command"},
		{"acquire", func(c *command) { c.GetAcquireEpoch().CurrentEpoch = 0 }, reasonStaleEpoch, "epoch is 0"},
		{"acquire", func(c *command) { c.GetAcquireEpoch().StudyId = unknownStudy }, reasonNotFound, "does not exist"},

		{"enroll", func(c *command) { c.GetEnroll().PatientId = nil }, reasonInvalidArgument, "patient_id"},
		{"enroll", func(c *command) { c.GetEnroll().PublicKey = m.key[:20] }, reasonInvalidArgument, "key"},
		{"enroll", func(c *command) { c.RequestId = make([]byte, 16) }, reasonInvalidArgument, "request_id must be unset"},
		{"enroll", func(c *command) { c.GetEnroll().PatientId[0], c.GetEnroll().PublicKey = 0, otherKey.PublicKey() }, reasonAlreadyExists, "another key"},
		{"registrar revoke", func(c *command) { c.GetRegistrarRevoke().PatientId[0] = 9 }, reasonNotFound, "not enrolled"},
		{"rotate", func(c *command) { c.GetRotateKey().PatientId[0] = 9 }, reasonNotFound, "not enrolled"},
		{"rotate", func(c *command) { c.GetRotateKey().KeyGeneration = 1 }, reasonAlreadyExists, "key generation 1"},
		{"rotate", func(c *command) { c.GetRotateKey().PublicKey = nil }, reasonInvalidArgument, "key"},

		{"grant", func(c *command) { c.GetGrant().Payload = c.GetGrant().Payload[:90] }, reasonInvalidArgument, "truncated"},
		{"grant", func(c *command) { c.GetGrant().Payload = make([]byte, maxCommandBytes) }, reasonInvalidArgument, "above the limit"},
		{"grant", func(c *command) { c.GetGrant().Signature = nil }, reasonInvalidArgument, "signature has 0 bytes"},
		{"grant", func(c *command) { c.Actor = "registrar" }, reasonInvalidArgument, "must be unset"},
		{"grant", func(c *command) { c.Kind = &fedfencev1.Command_Revocation{Revocation: c.GetGrant()} }, reasonInvalidArgument, "domain tag"},
		{"grant", changePayload(t, func(g *protocol.Grant) { g.Cluster[0]++ }), reasonInvalidArgument, "names cluster"},
		{"grant", changePayload(t, func(g *protocol.Grant) { g.Patient[0] = 9 }), reasonBadSignature, "no enrolled key"},
		{"grant", changePayload(t, func(g *protocol.Grant) { g.KeyGeneration++ }), reasonBadSignature, "no enrolled key"},
		{"grant", changePayload(t, func(g *protocol.Grant) { g.KeyGeneration-- }), reasonStaleKeyGeneration, "key generation 1"},
		{"grant", changePayload(t, func(g *protocol.Grant) { g.Study = unknownStudy }), reasonNotFound, "does not exist"},
		{"grant", changePayload(t, func(g *protocol.Grant) { g.Study = closedStudy }), reasonStudyNotActive, "is closed"},
		{"grant", changePayload(t, func(g *protocol.Grant) { g.PreviousPosition = 0 }), reasonGrantConflict, "previous position 0"},
		{"revoke", changePayload(t, func(r *protocol.Revocation) { r.KeyGeneration-- }), reasonStaleKeyGeneration, "key generation 1"},
		{"revoke", changePayload(t, func(r *protocol.Revocation) { r.Study = unknownStudy }), reasonNotFound, "does not exist"},

		{"create", func(c *command) { c.GetCreateStudy().Name = "../study" }, reasonInvalidArgument, "must begin with"},
		{"create", func(c *command) { c.GetCreateStudy().Name = "study1" }, reasonAlreadyExists, "already exists"},
		{"create", func(c *command) { c.GetCreateStudy().Title = strings.Repeat("a", maxTitleBytes+1) }, reasonInvalidArgument, "title has 201 bytes"},
		{"create", func(c *command) { c.GetCreateStudy().Terms = nil }, reasonInvalidArgument, "purpose"},
		{"create", func(c *command) { c.GetCreateStudy().ParameterCount = 0 }, reasonInvalidArgument, "parameter_count is 0"},
		{"create", func(c *command) { c.GetCreateStudy().Config = nil }, reasonInvalidArgument, "duration_ms is 0"},
		{"create", func(c *command) { c.GetCreateStudy().Config.MinContributorCount = 11 }, reasonInvalidArgument, "cohort_size is 10"},
		{"create", func(c *command) { c.GetCreateStudy().Config.ClipNorm = math.NaN() }, reasonInvalidArgument, "clip_norm is NaN"},
		{"create", func(c *command) { c.GetCreateStudy().Config.MaxWeight = 1 << 16 }, reasonInvalidArgument, "max_weight is 65536"},
		{"create", func(c *command) { c.GetCreateStudy().ModelHolders = nil }, reasonModelNotDurable, "0 of 1 voters"},
		{"amend", func(c *command) { c.Actor = "other" }, reasonNotOwner, "does not own"},
		{"amend", func(c *command) { c.GetAmendTerms().Terms.Version = 3 }, reasonInvalidArgument, "terms.version is 3"},
		{"amend", func(c *command) { c.GetAmendTerms().StudyId = closedStudy }, reasonStudyNotActive, "is closed"},
		{"set state", func(c *command) { c.Actor = "other" }, reasonNotOwner, "does not own"},
		{"set state", func(c *command) { c.GetSetStudyState().State = 9 }, reasonInvalidArgument, "state is 9"},
		{"set state", func(c *command) { c.GetSetStudyState().StudyId = closedStudy }, reasonStudyNotActive, "is closed"},

		{"open", func(c *command) { c.GetOpenRound().Epoch = 0 }, reasonStaleEpoch, "epoch is 0"},
		{"open", func(c *command) { c.Actor = "other" }, reasonStaleEpoch, "does not hold epoch 1"},
		{"open", func(c *command) { c.GetOpenRound().Round = 2 }, reasonWrongRound, "round is 2"},
		{"open", func(c *command) { c.GetOpenRound().StudyId, c.GetOpenRound().Round = 1, 2 }, reasonWrongRound, "still open"},
		{"open", func(c *command) { c.GetOpenRound().StudyId = pausedStudy }, reasonStudyNotActive, "is paused"},
		{"open", func(c *command) { c.GetOpenRound().StudyId = futureStudy }, reasonStudyNotActive, "start_time_ms"},
		{"open", nil, reasonClockUnconfirmed, "clock"},
		{"abort", func(c *command) { c.GetAbortRound().Epoch = 0 }, reasonStaleEpoch, "epoch is 0"},
		{"abort", func(c *command) { c.GetAbortRound().Round = 2 }, reasonWrongRound, "not open"},
		{"abort", func(c *command) { c.GetAbortRound().Reason = "" }, reasonInvalidArgument, "reason has 0 bytes"},

		{"publish", func(c *command) { c.GetPublish().Epoch = 0 }, reasonStaleEpoch, "epoch is 0"},
		{"publish", func(c *command) { c.Actor = "other" }, reasonStaleEpoch, "does not hold epoch 1"},
		{"publish", func(c *command) { c.GetPublish().StudyId = unknownStudy }, reasonNotFound, "does not exist"},
		{"publish", func(c *command) { c.GetPublish().StudyId = 2 }, reasonWrongRound, "not open"},
		{"publish", func(c *command) { c.GetPublish().Round = 2 }, reasonWrongRound, "not open"},
		{"publish", func(c *command) { c.GetPublish().ParentVersion = 1 }, reasonWrongParent, "parent_version is 1"},
		{"publish", func(c *command) { c.GetPublish().Manifest = nil }, reasonTooFewContributors, "0 contributors"},
		{"publish", func(c *command) { c.GetPublish().Manifest = c.GetPublish().Manifest[:5] }, reasonInvalidArgument, "manifest"},
		{"publish", func(c *command) { c.GetPublish().ModelHash = nil }, reasonInvalidArgument, "model_hash has 0 bytes"},
		{"publish", func(c *command) { c.GetPublish().TotalWeight = 0 }, reasonInvalidArgument, "total_weight is 0"},
		{"publish", func(c *command) { c.GetPublish().TotalWeight = 2 }, reasonInvalidArgument, "total_weight is 2"},
		{"publish", func(c *command) { c.GetPublish().ModelHolders[0].Incarnation++ }, reasonModelNotDurable, "0 of 1 voters"},
		{"publish", nil, reasonClockUnconfirmed, "clock"},
		{"publish", addMandate(revokedMandate), reasonMandateNotCovering, "1 of 2 mandates"},
		{"publish", addMandate(expiredMandate), reasonMandateNotCovering, "1 of 2 mandates"},
		{"publish", addMandate(narrowMandate), reasonMandateNotCovering, "1 of 2 mandates"},
		{"publish", addMandate(lateMandate), reasonMandateNotCovering, "1 of 2 mandates"},
		{"publish", addMandate(unknownMandate), reasonMandateNotCovering, "1 of 2 mandates"},
	} {
		delete(untested, int32(test.reason))
		t.Run(test.kind+"/"+test.message, func(t *testing.T) {
			var valid map[string]*command
			m, valid = newRejectionMachine(t)
			defer func() { require.NoError(t, m.ledger.Close()) }()
			invalid := proto.CloneOf(valid[test.kind])
			if test.change != nil {
				test.change(invalid)
			}
			rejection := m.applyCommand(t, invalid, test.change != nil).GetRejection()
			require.Equal(t, test.reason, rejection.GetReason(), rejection.GetMessage())
			require.Contains(t, rejection.GetMessage(), test.message)
			// The rejection left nothing in memory that refuses the valid command.
			require.Nil(t, m.applyCommand(t, valid[test.kind], true).GetRejection())
		})
	}
	delete(untested, int32(reasonQuotaExceeded)) // See quota_test.go.
	delete(untested, int32(reasonDeviceRemoved)) // See signed_writes_test.go.
	require.Empty(t, untested, "rejection reasons without a test case")
}

// FuzzApply requires that no command fails the ledger, and that a repetition has the result of the original.
func FuzzApply(f *testing.F) {
	m, valid := newRejectionMachine(f)
	require.NoError(f, m.ledger.Close())
	for _, kind := range slices.Sorted(maps.Keys(valid)) {
		f.Add(schema.AppendMessage(nil, valid[kind]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		command := new(fedfencev1.Command)
		if proto.Unmarshal(data, command) != nil || ValidateCommand(protocol.ClusterID{}, command) != nil {
			return
		}
		m, _ := newRejectionMachine(t)
		first, rows := m.applyCommand(t, command, true), listDerivedRows(t, m.ledger)
		require.NoError(t, m.ledger.Close())
		m.openLedger(t)
		defer func() { require.NoError(t, m.ledger.Close()) }()
		require.True(t, proto.Equal(first, m.applyCommand(t, command, true)))
		require.Equal(t, rows, listDerivedRows(t, m.ledger))
	})
}

// FuzzParseRow requires that each row which parses has exactly one encoding.
func FuzzParseRow(f *testing.F) {
	f.Add(appendProgress(nil, State{Position: 1, ClusterVersion: MaxClusterVersion}))
	f.Add(schema.ConsentEvent{Study: 1, IsGrant: true}.AppendValue(nil))
	f.Add(schema.MandateRow{Fingerprints: make([]byte, schema.FingerprintSize), Scope: []byte{1}}.AppendValue(nil))
	f.Add(schema.VersionRow{Version: &fedfencev1.Version{Number: 1}, Compensation: 5}.AppendValue(nil))
	f.Fuzz(func(t *testing.T, value []byte) {
		if state := new(State); parseProgress(value, state) == nil {
			require.Equal(t, value, appendProgress(nil, *state))
		}
		if event, err := schema.ParseConsentEvent(value); err == nil {
			require.Equal(t, value, event.AppendValue(nil))
		}
		if row, err := schema.ParseMandateRow(schema.GetMandateKey(1, 1), value); err == nil {
			require.Equal(t, value, row.AppendValue(nil))
		}
		if row := new(schema.VersionRow); row.ParseValue(value) == nil {
			require.Equal(t, value[:8], row.AppendValue(nil)[:8])
		}
	})
}
