package server

import (
	"context"
	"errors"
	"regexp"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestEveryProcedureHasALaneAndEveryWriterAQuota(t *testing.T) {
	for procedure, method := range listProcedures() {
		p := limits.Policies[procedure]
		require.NotNil(t, p.Lane, procedure)
		isRead := regexp.MustCompile(`^(Get|List|Watch|Export|Issue)`).MatchString(string(method.Name()))
		require.True(t, isRead || !p.Lane.BeginsWithBarrier, "%s would reuse a barrier after its write", procedure)
		require.False(t, p.ServedWhileRecovering && p.Lane.BeginsWithBarrier, procedure)
		if p.Public {
			require.Positive(t, p.Lane.MemoryBytes, procedure)
		}
		for _, role := range p.Roles {
			require.True(t, limits.IsNode(role) || p.Lane.MemoryBytes > 0, procedure)
			require.True(t, p.Lane != limits.CommandLane && p.Lane != limits.ConsentLane || limits.CommandQuotas[role] != nil, procedure)
		}
	}
}

func TestCommandsAreChargedBeforeTheyAreProposed(t *testing.T) {
	s, patient := startSingleReplica(t)
	for role, q := range limits.CommandQuotas {
		require.True(t, s.quotas.TakeTokens([]limits.Charge{{Quota: q, Account: limits.Account{Holder: string(role)}, Amount: 2 * int(q.Burst)}}, time.Now()))
		for name, expectedCode := range map[string]connect.Code{string(role): connect.CodeUnavailable, "other": connect.CodeNotFound} {
			ctx := pki.AttachIdentity(t.Context(), pki.Identity{Role: role, Name: name})
			_, err := studyService{s}.SetStudyState(ctx, &fedfencev1.SetStudyStateRequest{RequestId: newRequestID(), StudyId: 1, State: fedfencev1.StudyState_STUDY_STATE_PAUSED})
			require.Equal(t, expectedCode, connect.CodeOf(err), "%s/%s: %v", role, name, err)
		}
	}
	_, err := registrarService{s}.EnrollPatients(patient.c.ctx, &fedfencev1.EnrollPatientsRequest{
		Enrollments: []*fedfencev1.Enroll{{PatientId: newRequestID(), PublicKey: patient.key.PublicKey()}},
	})
	require.ErrorIs(t, err, errQuota)
}

// reservedDisk has only the reserve left.
type reservedDisk struct{ vfs.FS }

func (reservedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 256 << 20, AvailBytes: 30 << 20}, nil
}

func TestOnlyConsentWritesAndRevocationsOfAccessUseTheDiskReserve(t *testing.T) {
	s, patient := startSingleReplica(t)
	require.NoError(t, s.replica.Close())
	var err error
	s.replica, err = replica.Start(replica.Config{
		Cluster: s.cluster, Name: s.name, Address: s.node.Address, FS: reservedDisk{vfs.Default}, Directory: s.node.DataDirectory, Logger: s.logger,
	})
	require.NoError(t, err)
	defer s.replica.Close()
	s.ledger = s.replica.GetLedger()
	callAs := func(role pki.Role) context.Context {
		return pki.AttachIdentity(t.Context(), pki.Identity{Role: role, Name: "caller"})
	}
	requireRefused := func(_ any, err error) {
		t.Helper()
		require.ErrorIs(t, err, replica.ErrDiskReserved)
	}
	requireRefused(studyService{s}.AmendTerms(callAs(pki.RoleResearcher),
		&fedfencev1.AmendTermsRequest{RequestId: newRequestID(), StudyId: 1, Terms: patient.c.encodeTerms(2, newTestTerms())}))
	requireRefused(registrarService{s}.EnrollPatients(callAs(pki.RoleRegistrar),
		&fedfencev1.EnrollPatientsRequest{Enrollments: []*fedfencev1.Enroll{{PatientId: newRequestID(), PublicKey: patient.key.PublicKey()}}}))

	_, writeErr := patientService{s}.commitWrites(t.Context(), []*fedfencev1.SignedPayload{patient.signPayload(&protocol.Revocation{Header: patient.newHeader()})})
	_, registrarErr := registrarService{s}.RevokePatient(callAs(pki.RoleRegistrar), &fedfencev1.RevokePatientRequest{RequestId: newRequestID(), PatientId: patient.id[:]})
	_, err = operatorService{s}.RevokeCredential(callAs(pki.RoleOperator), &fedfencev1.RevokeCredentialRequest{RequestId: newRequestID(), Holder: "researcher/caller"})
	require.NoError(t, errors.Join(writeErr, registrarErr, err))
	require.EqualValues(t, 4, s.ledger.GetState().Position)
}
