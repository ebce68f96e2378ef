package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (s script) newHeader() protocol.Header {
	return protocol.Header{Cluster: s.ledger.options.Cluster, Nonce: protocol.NewID(), Patient: protocol.PatientID{1}, KeyGeneration: 1}
}

func (s script) newValidity() protocol.Validity {
	return protocol.Validity{KeyPosition: 1, ClusterVersion: ArchiveClusterVersion, ExpiryMs: s.ledger.GetState().TimeMs + 1000}
}

func (s script) wrapPayload(payload protocol.Payload) operation {
	data, err := payload.Marshal()
	require.NoError(s.t, err)
	return operation{command: NewWriteCommand(payload, &fedfencev1.SignedPayload{Payload: data, Signature: make([]byte, protocol.SignatureSize)})}
}

func (s script) newExpiringGrant(previousPosition uint64) operation {
	grant := s.newWrite(s.t, 1, privateStudy, &scopes[0], 1<<40).grant
	grant.Header, grant.Validity, grant.PreviousPosition = s.newHeader(), s.newValidity(), previousPosition
	return s.wrapPayload(grant)
}

func (s script) advanceLedgerTime(durationMs int64) {
	state := s.ledger.GetState()
	_, err := s.ledger.ApplyEntry(Entry{Index: state.AppliedIndex + 1, TimeMs: state.TimeMs + durationMs, ClockConfirmed: true})
	require.NoError(s.t, err)
}

// requireReasons applies operations in one entry. The reason of an accepted one is 0.
func (s script) requireReasons(expected fedfencev1.RejectionReason, operations ...operation) (last *fedfencev1.Result) {
	s.t.Helper()
	for _, last = range s.applyUnmodeled(operations...) {
		require.Equal(s.t, expected, last.GetRejection().GetReason(), last.GetRejection().GetMessage())
	}
	return last
}

func TestRejectionIsStoredExactlyUntilItsExpiry(t *testing.T) {
	s := newScript(t)
	reinstatement := s.newReview(privateStudy, decisionReinstate, false)
	reinstatement.command.Validity = &fedfencev1.Validity{ClusterVersion: ArchiveClusterVersion, ExpiryMs: s.newValidity().ExpiryMs}
	reinstatementReason := s.applyUnmodeled(reinstatement)[0].GetRejection().GetReason()
	require.NotZero(t, reinstatementReason)
	s.requireReasons(0, s.newReview(privateStudy, decisionSuspend, false))
	grants := make([]operation, maxRejectedGrantCount)
	for i := range grants {
		grants[i] = s.newExpiringGrant(0)
	}
	s.requireReasons(reasonStudyNotActive, grants...)
	s.restartLedger()
	require.True(t, s.requireReasons(reasonQuotaExceeded, s.newExpiringGrant(0)).Rejection.IsRetryable)
	s.requireReasons(reinstatementReason, reinstatement)
	s.requireReasons(0, s.newReview(privateStudy, decisionReinstate, false))

	s.advanceLedgerTime(999)
	s.requireReasons(reasonStudyNotActive, grants...)
	s.advanceLedgerTime(1)
	s.requireReasons(reasonRequestExpired, append(grants, reinstatement)...)
	for _, table := range []schema.Table{schema.ExpiringRejectionTable, schema.RejectedGrantTable, schema.RejectedCallTable} {
		require.Empty(t, listLiveRows(t, s.ledger, table))
	}

	accepted := s.newExpiringGrant(0)
	position := s.requireReasons(0, accepted).Record.Position
	s.advanceLedgerTime(1000)
	require.Equal(t, position, s.requireReasons(0, accepted).Record.Position, "a committed write keeps its receipt after its expiry")
}

func TestCommandThatNamesAVersionWithoutStoredRejectionsNeverApplies(t *testing.T) {
	s := newScript(t)
	for version, expected := range []fedfencev1.RejectionReason{reasonClusterVersion, reasonClusterVersion, 0} {
		suspension := s.newReview(privateStudy, decisionSuspend, false)
		suspension.command.Validity = &fedfencev1.Validity{ClusterVersion: uint32(version + 1)}
		s.requireReasons(expected, suspension)
	}
}

func TestAllEncodingsOfARevocationAreOneWrite(t *testing.T) {
	for firstIndex := range 2 {
		s := newScript(t)
		header := s.newHeader()
		encodings := []operation{
			s.wrapPayload(&protocol.Revocation{Header: header, Study: privateStudy}),
			s.wrapPayload(&protocol.NamedRevocation{Header: header, StudyName: s.ledger.getHead().getStudy(privateStudy).Name}),
		}
		original := s.requireReasons(0, s.newExpiringGrant(0), encodings[firstIndex]).Record
		require.Len(t, original.Ended, 1)
		grantPosition := s.requireReasons(0, s.newExpiringGrant(original.Position)).Record.Position
		require.Equal(t, original.Position, s.requireReasons(0, encodings[1-firstIndex]).Record.Position)

		s.ledger.options.PreviousClusters, header.Cluster = []protocol.ClusterID{header.Cluster}, protocol.NewID()
		s.ledger.options.Cluster = header.Cluster
		s.requireReasons(0, encodings[1], s.wrapPayload(&protocol.Revocation{Header: header, Study: privateStudy}))
		s.requireReasons(reasonInvalidArgument, s.wrapPayload(&protocol.NamedRevocation{Header: header}))
		require.Equal(t, grantPosition, s.ledger.GetState().Position)
	}
}

func TestRevocationOfAnUnknownNameEndsNothingAndStoresNothing(t *testing.T) {
	s := newScript(t)
	s.requireReasons(0, s.newExpiringGrant(0))
	revocation := s.wrapPayload(&protocol.NamedRevocation{Header: s.newHeader(), StudyName: "absent"})
	require.Empty(t, s.ledger.FindEndedMandates(revocation.command))
	s.requireReasons(reasonNotFound, revocation)
	require.Empty(t, listLiveRows(t, s.ledger, schema.RejectedGrantTable))
}

func TestDeviceRemovalSeesItsOwnEntryAndSurvivesARestart(t *testing.T) {
	s := newScript(t)
	removal := s.wrapPayload(&protocol.DeviceRemoval{Header: s.newHeader(), Key: s.key})
	record := s.requireReasons(0, s.newExpiringGrant(0), removal).Record
	require.Len(t, record.Ended, 1)
	s.restartLedger()
	s.requireReasons(reasonDeviceRemoved, s.newExpiringGrant(record.Position))
	require.Empty(t, s.requireReasons(0, s.wrapPayload(&protocol.NamedRevocation{Header: s.newHeader()})).Record.Ended)

	otherHeader := s.newHeader()
	otherHeader.Patient = protocol.PatientID{}
	otherRemoval := s.wrapPayload(&protocol.DeviceRemoval{Header: otherHeader, Key: s.key})
	require.Len(t, s.ledger.FindEndedMandates(otherRemoval.command), 1, "another patient's mandate for the device stays active")
}

func TestLinkedDevicesAreBounded(t *testing.T) {
	s := newScript(t)
	var links []operation
	var key *protocol.PrivateKey
	for i := range protocol.MaxLinkedDeviceCount + 1 {
		key, _ = protocol.NewPrivateKey(protocol.Ed25519, [32]byte{byte(i)})
		links = append(links, s.wrapPayload(&protocol.DeviceLink{Header: s.newHeader(), Validity: s.newValidity(), Key: key.PublicKey()}))
	}
	results := s.applyUnmodeled(append(links[1:], links[0])...)
	require.Nil(t, results[protocol.MaxLinkedDeviceCount-1].GetRejection())
	require.Equal(t, reasonAlreadyExists, results[protocol.MaxLinkedDeviceCount].GetRejection().GetReason())
	s.requireReasons(0, s.wrapPayload(&protocol.DeviceRemoval{Header: s.newHeader(), Key: key.PublicKey()}))
	s.requireReasons(reasonAlreadyExists, links[0])
	s.requireReasons(0, s.wrapPayload(&protocol.DeviceLink{Header: s.newHeader(), Validity: s.newValidity(), Key: s.key}))
}

func TestGrantOfAnEarlierClusterVersionCannotNameARemovedDevice(t *testing.T) {
	s := newScript(t)
	s.requireReasons(0, s.wrapPayload(&protocol.DeviceRemoval{Header: s.newHeader(), Key: s.key}))
	grant := s.newWrite(t, 1, privateStudy, &scopes[0], 1<<40).grant
	grant.Header = s.newHeader()
	require.False(t, grant.Validity.IsSet())
	s.requireReasons(reasonDeviceRemoved, s.wrapPayload(grant))
}
