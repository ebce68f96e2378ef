package statemachine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestConsentHistoryHasEveryWindowAndNeedsNoManifest(t *testing.T) {
	m := newAgedMachine(t)
	m.upgradeLedger(t)
	m.waitForSegments(t)
	state, err := m.ledger.CreateCheckpoint(t.Context(), "checkpoint")
	require.NoError(t, err)
	options := m.ledger.options
	options.Directory = "wiped"
	wiped, err := Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, wiped.Close()) }()
	require.NoError(t, wiped.RestoreCheckpoint("checkpoint", state.AppliedIndex))
	entry := Entry{Index: state.AppliedIndex + 1}
	entry.Commands = append(entry.Commands, m.newWrite(t, 0, 1, nil, 0).command)
	_, err = wiped.ApplyEntry(entry)
	require.NoError(t, err)
	_, err = wiped.GetAudit(t.Context(), protocol.PatientID{}, 0, reader.MaxAuditPageSize, nil)
	require.ErrorAs(t, err, new(*segment.MissingError))

	windows := *wiped.Reader
	windows.Limits.AuditWindowSize = 1
	first, err := windows.GetConsentHistory(t.Context(), protocol.PatientID{}, 0, nil)
	require.NoError(t, err)
	second, err := windows.GetConsentHistory(t.Context(), protocol.PatientID{}, 0, first.GetNextPageToken())
	require.NoError(t, err)
	require.Equal(t, first.GetMandates()[0].GetEndPosition(), second.GetRevocations()[0].GetPosition())
	require.Empty(t, second.GetNextPageToken())
}

func TestConsentHistoryNeedsNoSegmentWhoseRepairHasFailed(t *testing.T) {
	m := newSpannedLedger(t)
	m.migrateSpans(t)
	require.NoError(t, m.ledger.AppendRestore(protocol.NewID(), new(fedfencev1.Restore)))
	readHistories := func() (histories []*fedfencev1.GetAuditResponse) {
		for patient := range byte(testPatientCount) {
			history, err := m.ledger.GetConsentHistory(t.Context(), protocol.PatientID{patient}, 0, nil)
			require.NoError(t, err)
			histories = append(histories, history)
		}
		return histories
	}
	complete := readHistories()
	require.NoError(t, m.fileSystem.RemoveAll("state/segments"))
	_, err := m.ledger.GetConsentHistory(t.Context(), protocol.PatientID{1}, 0, nil)
	require.ErrorAs(t, err, new(*segment.MissingError), "no repair was attempted")
	failSegmentRepairs(t, m.ledger)

	for patient, actual := range readHistories() {
		expected := complete[patient]
		expected.Mandates = slices.DeleteFunc(expected.Mandates, func(mandate *fedfencev1.AuditMandate) bool {
			return mandate.State != fedfencev1.MandateState_MANDATE_STATE_SUSPENDED
		})
		for _, revocation := range expected.Revocations[:len(expected.Revocations)-1] {
			if revocation.Kind != fedfencev1.RevocationKind_REVOCATION_KIND_KEY_ROTATION {
				revocation.Kind, revocation.Nonce = fedfencev1.RevocationKind_REVOCATION_KIND_RECORD_UNAVAILABLE, nil
			}
		}
		require.Equal(t, expected.String(), actual.String())
	}
	_, err = m.ledger.GetAudit(t.Context(), protocol.PatientID{1}, 0, 1, nil)
	require.ErrorAs(t, err, new(*segment.MissingError))
}

// failSegmentRepairs marks every segment of l as unavailable. Their files must be missing.
func failSegmentRepairs(t *testing.T, l *Ledger) {
	replicator, err := segment.NewReplicator(l.segments, func() []segment.Source { return nil }, nil)
	require.NoError(t, err)
	for _, reference := range l.ListSegments() {
		require.ErrorIs(t, replicator.RepairSegment(t.Context(), reference), segment.ErrLost)
	}
}
