package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestFurtherRevocationRarelyNeedsALookup(t *testing.T) {
	const patientCount = 200
	g, lookupCount := newSmallStudy(t, patientCount), 0
	for _, patient := range g.patients {
		first := g.newRevocation(patient, 1)
		g.applyCommands(first)
		position := g.ledger.GetState().Position
		g.applyCommands(first)
		require.Equal(t, position, g.ledger.GetState().Position, "a repetition added a record")
		second, rejection := parseCommand(g.options.listClusters(), g.newRevocation(patient, 1))
		require.Nil(t, rejection)
		if (&transaction{rules: rules{store: g.ledger.current.Load()}}).canBeRepetition(second) {
			lookupCount++
		}
	}
	require.Less(t, lookupCount, patientCount/10)
}

func TestEventsInMemoryEqualTheStoredHistory(t *testing.T) {
	g := newSmallStudy(t, 4)
	g.applyCommands(g.newRevocation(g.patients[1], protocol.AllStudies), g.newRevocation(g.patients[2], 1),
		g.newRevocation(g.patients[3], protocol.AllStudies), g.newRevocation(g.patients[3], protocol.AllStudies))
	for range 2 {
		for i, expectedIsComplete := range []bool{true, true, false, false} {
			s, expected := g.ledger.current.Load(), []reader.HistoryEvent(nil)
			require.NoError(t, schema.ScanHistory(s.db, schema.HistoryTable.NewKey().AddBytes(g.patients[i][:]), func(_ protocol.PatientID, position uint64, event schema.ConsentEvent) error {
				expected = append(expected, reader.HistoryEvent{ConsentEvent: event, Position: position})
				return nil
			}))
			events, isComplete := s.patients.getPatient(g.patients[i]).listEvents()
			if require.Equal(t, expectedIsComplete, isComplete, "patient %d", i); isComplete {
				require.Equal(t, expected, events)
			}
		}
		require.NoError(t, g.ledger.Close())
		g.openLedger()
	}
}
