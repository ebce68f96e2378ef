package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestOnlyReportsOfActiveMandatesSurviveTheCleanup(t *testing.T) {
	const activePatient, revokedPatient, regrantedPatient, expiredPatient = 0, 1, 2, 3
	m := newMachine(t)
	defer func() { require.NoError(t, m.ledger.Close()) }()
	applyEntry := func(commands ...*fedfencev1.Command) {
		results, err := m.ledger.ApplyEntry(Entry{Index: m.ledger.GetState().AppliedIndex + 1, TimeMs: m.timeMs, ClockConfirmed: true, ClusterVersion: ArchiveClusterVersion, Commands: commands})
		require.NoError(t, err)
		for _, result := range results {
			require.Nil(t, result.GetRejection())
		}
	}
	var reports []*fedfencev1.Command
	grantMandate := func(patient int, lifetimeMs int64, deviceIndex uint32) (position uint64) {
		m.applyOperations(t, true, m.newWrite(t, patient, 1, &scopes[0], lifetimeMs))
		status := &fedfencev1.DeviceStatus{GrantPosition: m.ledger.GetState().Position, State: fedfencev1.DeviceState_DEVICE_STATE_NOT_ELIGIBLE}
		reports = append(reports, &fedfencev1.Command{Kind: &fedfencev1.Command_StoreDeviceReports{StoreDeviceReports: &fedfencev1.StoreDeviceReports{
			PatientId: new(protocol.PatientID{byte(patient)})[:],
			Reports:   []*fedfencev1.DeviceReport{{StudyId: 1, DeviceIndex: deviceIndex, Status: status, ExpiryMs: m.timeMs + lifetimeMs}},
		}}})
		return status.GrantPosition
	}
	countRows := func() (rowCount int) {
		require.NoError(t, schema.ScanPrefix(m.ledger.current.Load().db, schema.DeviceReportTable.NewKey(), func(schema.Key, []byte) error {
			rowCount++
			return nil
		}))
		return rowCount
	}
	activePosition := grantMandate(activePatient, 1<<40, 0)
	grantMandate(revokedPatient, 1<<40, 0)
	grantMandate(regrantedPatient, 1<<40, 1)
	grantMandate(expiredPatient, 1000, 0)
	applyEntry(reports...)
	require.NoError(t, m.ledger.DeleteEndedDeviceReports(t.Context()))
	require.Equal(t, len(reports), countRows())

	m.timeMs += 1000
	applyEntry(m.newWrite(t, revokedPatient, 1, nil, 0).command, m.newWrite(t, regrantedPatient, 1, &scopes[0], 1<<40).command)
	require.NoError(t, m.ledger.DeleteEndedDeviceReports(t.Context()))
	require.Equal(t, 1, countRows())
	status, err := m.ledger.GetDeviceStatus(1, protocol.PatientID{activePatient}, 0, activePosition)
	require.NoError(t, err)
	require.Equal(t, fedfencev1.DeviceState_DEVICE_STATE_NOT_ELIGIBLE, status.GetState())
}
