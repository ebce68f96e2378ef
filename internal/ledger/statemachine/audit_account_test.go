package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// closeAccount closes that of patient 0, unless the cluster version ignores closes_account.
func (m *machine) closeAccount(t *testing.T) {
	m.timeMs++
	o := m.newRequest(protocol.AllStudies, &fedfencev1.Command{Kind: &fedfencev1.Command_RegistrarRevoke{
		RegistrarRevoke: &fedfencev1.RegistrarRevoke{PatientId: new(protocol.PatientID)[:], ClosesAccount: true},
	}})
	o.patient = 0
	m.applyOperations(t, true, o)
}

func TestLaterAuditPageHasKeyGenerationAndClosureOfTheFirst(t *testing.T) {
	m := newBusyMachine(t)
	m.upgradeLedger(t)
	var firstPages []*fedfencev1.GetAuditResponse
	for range 3 {
		first, err := m.ledger.GetAudit(t.Context(), protocol.PatientID{}, 0, 1, nil)
		require.NoError(t, err)
		firstPages = append(firstPages, first)
		m.applyOperations(t, true, m.newRotation(0))
		m.closeAccount(t)
	}
	for i, first := range firstPages {
		require.Equal(t, i > 0, first.ClosureTimeMs != 0)
		second, err := m.ledger.GetAudit(t.Context(), protocol.PatientID{}, 0, 1, first.NextPageToken)
		require.NoError(t, err)
		require.Equal(t, []any{first.Position, uint32(i + 1), first.ClosureTimeMs}, []any{second.Position, second.KeyGeneration, second.ClosureTimeMs})
	}
}

func TestClosureThatClusterVersion1IgnoredIsNoneInTheAudit(t *testing.T) {
	m := newMachine(t)
	defer func() { require.NoError(t, m.ledger.Close()) }()
	m.closeAccount(t)
	require.Equal(t, fedfencev1.RevocationKind_REVOCATION_KIND_REGISTRAR, m.readAudit(t, 0, 0, func() {}).Revocations[0].Kind)
}

func TestLaterAuditPageKeepsAClosureThatIsRepeatedInItsMillisecond(t *testing.T) {
	for _, isClosedBeforeFirstPage := range []bool{true, false} {
		m := newBusyMachine(t)
		m.upgradeLedger(t)
		m.timeMs++
		if m.applyOperations(t, true, m.newRotation(0)); isClosedBeforeFirstPage {
			m.timeMs--
			m.closeAccount(t)
		}
		first, err := m.ledger.GetAudit(t.Context(), protocol.PatientID{}, 0, 1, nil)
		require.NoError(t, err)
		require.Equal(t, isClosedBeforeFirstPage, first.ClosureTimeMs != 0)
		m.timeMs-- // closeAccount adds a millisecond.
		m.closeAccount(t)
		second, err := m.ledger.GetAudit(t.Context(), protocol.PatientID{}, 0, 1, first.NextPageToken)
		require.NoError(t, err)
		require.Equal(t, first.ClosureTimeMs, second.ClosureTimeMs)
	}
}
