package statemachine

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newSmallStudy(t *testing.T, patientCount int) *generatedStudy {
	commons := loadCommons(t)
	g := newGeneratedStudy(t, commons, commons.StudyGroups[1], lastingPrivacy)
	for range patientCount {
		g.addPatient()
	}
	return g
}

// describeTables lists what the in-memory tables hold about patients and study 1.
func describeTables(s *store, patients []protocol.PatientID) []any {
	description := []any{s.patientCount.Load(), s.mandates[0].firstIndexes, maps.Collect(s.mandates[0].active.IterateActiveMandates())}
	for _, patient := range patients {
		entry := s.patients.getPatient(patient)
		publicKey, generation := s.keys.getCurrentKey(patient)
		description = append(description, publicKey, generation, entry.getKeyGeneration(), entry.getLastPosition(1),
			entry.getLink(1).revocations != 0, entry.getLink(protocol.AllStudies).revocations != 0)
		for _, mandate := range entry.listActiveMandates(protocol.AllStudies) {
			description = append(description, mandate.StudyId, mandate.Index)
		}
	}
	return description
}

func TestLoadedTablesEqualAppliedTables(t *testing.T) {
	g := newSmallStudy(t, 8*shardCount)
	for range shardCount {
		g.revokeMandate()
	}
	drawKey := func() protocol.PublicKey {
		key, err := protocol.NewPrivateKey(protocol.Ed25519, [32]byte(g.drawBytes(32)))
		require.NoError(t, err)
		return key.PublicKey()
	}
	for _, patient := range g.patients[:shardCount] {
		g.applyCommands(g.newRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_RotateKey{
			RotateKey: &fedfencev1.RotateKey{PatientId: patient[:], PublicKey: drawKey()},
		}}))
	}
	// These have no consent event. The first and the last shard get several chunks of keys.
	for i := range 3 * shardCount {
		patient := protocol.PatientID(g.drawBytes(16))
		patient[0] = []byte{0, patient[0], 0xff}[i%3]
		g.applyCommands(&fedfencev1.Command{Actor: "registrar", Kind: &fedfencev1.Command_Enroll{
			Enroll: &fedfencev1.Enroll{PatientId: patient[:], PublicKey: drawKey()},
		}})
		g.patients = append(g.patients, patient)
	}
	expected := describeTables(g.ledger.current.Load(), g.patients)
	require.NoError(t, g.ledger.Close())
	g.openLedger()
	require.Equal(t, len(g.patients), g.ledger.GetPatientCount())
	require.Equal(t, expected, describeTables(g.ledger.current.Load(), g.patients))
}

func TestOpenRejectsRowWithoutItsPatientOrStudy(t *testing.T) {
	for name, k := range map[string]schema.Key{
		"event of an unknown patient": schema.GetHistoryKey(protocol.PatientID{0x80}, 1),
		"mandate of study 0":          schema.GetMandateKey(0, 0),
		"mandate of an unknown study": schema.GetMandateKey(2, 0),
	} {
		t.Run(name, func(t *testing.T) {
			g := newSmallStudy(t, 4*shardCount)
			require.NoError(t, g.ledger.current.Load().db.Set(k, schema.ConsentEvent{Study: 1}.AppendValue(nil), pebble.NoSync))
			require.NoError(t, g.ledger.Close())
			_, err := Open(g.options)
			require.ErrorIs(t, err, schema.ErrCorrupt)
		})
	}
}
