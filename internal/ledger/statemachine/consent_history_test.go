package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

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
