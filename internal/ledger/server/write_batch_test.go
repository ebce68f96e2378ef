package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// batchFixture is a single replica with study 1, in which each patient has a mandate.
type batchFixture struct {
	*server
	t        *testing.T
	patients [2]testPatient
	// grantPositions has the position of each patient's mandate.
	grantPositions [2]uint64
}

func newBatchFixture(t *testing.T) *batchFixture {
	s, first := startSingleReplica(t)
	f := &batchFixture{server: s, t: t, patients: [2]testPatient{first, first.c.newPatient(protocol.Ed25519)}}
	holder, _ := s.replica.GetModelHolder()
	request := first.c.newStudyRequest()
	for _, command := range []*fedfencev1.Command{
		{Kind: &fedfencev1.Command_Enroll{Enroll: &fedfencev1.Enroll{PatientId: f.patients[1].id[:], PublicKey: f.patients[1].key.PublicKey()}}},
		{RequestId: newRequestID(), Kind: &fedfencev1.Command_CreateStudy{CreateStudy: &fedfencev1.CreateStudy{
			Name: request.GetName(), Title: request.GetTitle(), Terms: request.GetTerms(), Config: request.GetConfig(),
			ParameterCount: 1, ModelHash: make([]byte, 32), ModelHolders: []*fedfencev1.ModelHolder{holder},
		}}},
		{RequestId: newRequestID(), Kind: &fedfencev1.Command_Review{Review: &fedfencev1.Review{
			StudyId: 1, Decision: fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, TermsHash: request.GetTerms().GetHash(),
		}}},
	} {
		_, err := s.commitAsCaller(first.c.ctx, command)
		require.NoError(t, err)
	}
	for index, outcome := range f.sendBatch(first.signGrant(0), f.patients[1].signGrant(0)) {
		require.Nil(t, outcome.GetRejection())
		f.grantPositions[index] = outcome.GetReceipt().GetPosition()
	}
	return f
}

func (f *batchFixture) sendBatch(writes ...*fedfencev1.SignedPayload) []*fedfencev1.WriteOutcome {
	response, err := patientService{f.server}.WriteBatch(f.t.Context(), &fedfencev1.WriteBatchRequest{Writes: writes})
	require.NoError(f.t, err)
	return response.GetOutcomes()
}

// exhaustQuota leaves the patient a debt that outlasts the test.
func (f *batchFixture) exhaustQuota(patient testPatient) {
	charge := limits.Charge{Quota: limits.PatientWriteQuota, Account: limits.Account{Patient: patient.id, KeyGeneration: 1}}
	require.True(f.t, f.quotas.TakeTokens([]limits.Charge{charge}, time.Now().Add(time.Hour)))
}

func requireRetryableRejection(t *testing.T, outcome *fedfencev1.WriteOutcome) {
	t.Helper()
	require.Equal(t, reasonQuotaExceeded, outcome.GetRejection().GetReason())
	require.True(t, outcome.GetRejection().GetIsRetryable())
}

func TestAnotherPatientsQuotaNeitherReordersNorDelaysARevocation(t *testing.T) {
	f := newBatchFixture(t)
	patient, flooding := f.patients[0], f.patients[1]
	f.exhaustQuota(flooding)
	outcomes := f.sendBatch(patient.signGrant(f.grantPositions[0]), patient.signRevocation(), flooding.signGrant(f.grantPositions[1]))
	require.Equal(t, f.grantPositions[1]+1, outcomes[0].GetReceipt().GetPosition())
	require.Equal(t, f.grantPositions[1]+2, outcomes[1].GetReceipt().GetPosition())
	require.Len(t, outcomes[1].GetReceipt().GetEnded(), 1)
	requireRetryableRejection(t, outcomes[2])
}

func TestWriteBeyondItsQuotaDoesNotCommitAfterALaterRevocationOfItsBatch(t *testing.T) {
	f := newBatchFixture(t)
	patient := f.patients[0]
	f.exhaustQuota(patient)
	outcomes := f.sendBatch(patient.signGrant(f.grantPositions[0]), patient.signRevocation())
	requireRetryableRejection(t, outcomes[0])
	require.Len(t, outcomes[1].GetReceipt().GetEnded(), 1)
}

func TestKeySignsWritesInTheBatchThatAuthorizesIt(t *testing.T) {
	f := newBatchFixture(t)
	// signChain authorizes two keys in a chain, and revokes with the second. Its last write names that key, but is forged.
	signChain := func(signer testPatient) (writes []*fedfencev1.SignedPayload) {
		var signerKey protocol.PublicKey
		addWrite := func(write *fedfencev1.SignedPayload) { write.SignerKey, writes = signerKey, append(writes, write) }
		owner := signer
		for range 2 {
			key := signer.c.newPatient(protocol.Ed25519).key
			addWrite(signer.signPayload(&protocol.KeyAuthorization{Header: signer.newHeader(), Key: key.PublicKey()}))
			signer.key, signerKey = key, key.PublicKey()
		}
		addWrite(signer.signRevocation())
		addWrite(owner.signRevocation())
		return writes
	}
	outcomes := f.sendBatch(signChain(f.patients[0])...)
	for index, outcome := range outcomes[:3] {
		require.Equal(t, f.grantPositions[1]+1+uint64(index), outcome.GetReceipt().GetPosition(), outcome.GetRejection())
	}
	require.Len(t, outcomes[2].GetReceipt().GetEnded(), 1)
	require.Equal(t, badSignature.GetReason(), outcomes[3].GetRejection().GetReason())

	f.exhaustQuota(f.patients[1])
	for _, outcome := range f.sendBatch(signChain(f.patients[1])...)[:3] {
		requireRetryableRejection(t, outcome)
	}
}
