package server

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestWriteLimiterIsPerPatientAndRefills(t *testing.T) {
	limiter, now := new(limits.RateTables), time.Now()
	flooding, other := []limits.Charge{{Quota: limits.PatientWriteQuota, Account: limits.Account{Patient: protocol.NewID()}, Amount: 1}}, []limits.Charge{{Quota: limits.PatientWriteQuota, Account: limits.Account{Patient: protocol.NewID()}, Amount: 1}}
	for range limits.PatientWriteQuota.Burst {
		require.True(t, limiter.TakeTokens(flooding, now))
	}
	require.False(t, limiter.TakeTokens(flooding, now))
	require.True(t, limiter.TakeTokens(other, now))
	require.True(t, limiter.TakeTokens(flooding, now.Add(limits.PatientWriteQuota.Interval)))
	require.False(t, limiter.TakeTokens(flooding, now.Add(limits.PatientWriteQuota.Interval)))
}

func TestOnlyRevocationThatEndsMandateBypassesWriteLimiter(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	patient := c.newPatient(protocol.Ed25519)
	c.enrollPatients(patient)
	oldRevocation := patient.signRevocation()
	receipt, err := c.sendWrite(0, oldRevocation)
	require.NoError(t, err)
	_, err = c.sendWrite(0, patient.signGrant(receipt.GetPosition()))
	require.NoError(t, err)

	// Rebuild the state from the export, for a server whose bucket can be held empty.
	state, err := statemachine.Open(statemachine.Options{Directory: t.TempDir(), Cluster: c.Description.ID})
	require.NoError(t, err)
	defer state.Close()
	export, err := c.connectAs(pki.RoleAuditor, 1).ExportRecords(c.ctx, &fedfencev1.ExportRecordsRequest{})
	require.NoError(t, err)
	entry := statemachine.Entry{Index: 1, Term: 1, ClusterVersion: statemachine.MaxClusterVersion, Membership: &fedfencev1.Membership{}}
	for export.Receive() {
		for _, leaf := range export.Msg().GetRecords() {
			record := new(fedfencev1.Record)
			require.NoError(t, proto.Unmarshal(leaf, record))
			entry.Commands = append(entry.Commands, record.GetCommand())
			for _, holder := range record.GetCommand().GetCreateStudy().GetModelHolders() {
				entry.Membership.Members = append(entry.Membership.Members, &fedfencev1.Member{RaftId: holder.GetRaftId(), Incarnation: holder.GetIncarnation(), Voter: true})
			}
		}
	}
	require.NoError(t, export.Err())
	_, err = state.ApplyEntry(entry)
	require.NoError(t, err)
	require.Equal(t, c.getPosition(), state.GetState().Position)
	s := &server{ledger: state, metrics: &metrics{delayedWrites: prometheus.NewCounter(prometheus.CounterOpts{})}}
	primary := limits.Account{Patient: patient.id, KeyGeneration: 1}
	exhaustQuota := func(q *limits.Quota) {
		s.quotas = limits.RateTables{}
		for _, a := range []limits.Account{primary, {Patient: patient.id, KeyGeneration: 1, IsSecondary: true}} {
			// A charge in the future leaves a debt until then.
			require.True(t, s.quotas.TakeTokens([]limits.Charge{{Quota: q, Account: a, Amount: 0}}, time.Now()))
			require.True(t, s.quotas.TakeTokens([]limits.Charge{{Quota: q, Account: a, Amount: 0}}, time.Now().Add(1000*time.Hour)))
		}
	}
	exhaustQuota(limits.PatientWriteQuota)
	var proposed []*fedfencev1.Command
	awaitTokens := func(revocations ...*fedfencev1.SignedPayload) error {
		ctx, cancel := context.WithTimeout(c.ctx, 2*limiterRetryInterval)
		defer cancel()
		var commands []*fedfencev1.Command
		for _, revocation := range revocations {
			commands = append(commands, &fedfencev1.Command{Kind: &fedfencev1.Command_Revocation{Revocation: revocation}})
		}
		charges, err := s.computeCharges(slices.Repeat([]limits.Account{primary}, len(commands)), commands)
		require.NoError(t, err)
		return s.awaitWriteTokens(ctx, charges, commands, func(context.Context) error { return nil },
			func(_ context.Context, exempt ...*fedfencev1.Command) ([]*fedfencev1.Result, error) {
				proposed = exempt
				return make([]*fedfencev1.Result, len(exempt)), nil
			})
	}
	require.NoError(t, awaitTokens(patient.signRevocation()))
	require.ErrorIs(t, awaitTokens(oldRevocation), errWriteRate)
	require.Empty(t, proposed)

	ending := patient.signRevocation()
	require.ErrorIs(t, awaitTokens(oldRevocation, ending, patient.signRevocation()), errWriteRate)
	require.Len(t, proposed, 1)
	require.Same(t, ending, proposed[0].GetRevocation())

	// Beyond the byte rate, only a write that adds a record and ends no mandate waits.
	exhaustQuota(limits.PatientByteQuota)
	require.NoError(t, awaitTokens(ending))
	require.NoError(t, awaitTokens(oldRevocation))
	require.ErrorIs(t, awaitTokens(ending, patient.signRevocation()), errWriteRate)
}

func TestRevocationDoesNotExemptItsBatchFromWriteLimiter(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	patient := c.addParticipant()
	grants := slices.Repeat([]*fedfencev1.SignedPayload{patient.signGrant(c.getPosition())}, maxBatchCount)
	revocations := []*fedfencev1.SignedPayload{patient.signRevocation(), patient.signRevocation()}

	startTime := time.Now()
	_, err := c.connectAs("", 0).WriteBatch(c.ctx, &fedfencev1.WriteBatchRequest{Writes: grants})
	require.NoError(t, err)
	response, err := c.connectAs("", 0).WriteBatch(c.ctx, &fedfencev1.WriteBatchRequest{Writes: revocations})
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startTime), limits.PatientWriteQuota.MaxDebt-limits.PatientWriteQuota.GetBurstDuration())
	require.Len(t, response.GetOutcomes()[0].GetReceipt().GetEnded(), 1)
	require.Equal(t, response.GetOutcomes()[0].GetReceipt().GetPosition()+1, response.GetOutcomes()[1].GetReceipt().GetPosition())
}

func TestOnePatientAddsAtMost27MegabytesPerDay(t *testing.T) {
	limiter, startTime, totalBytes := new(limits.RateTables), time.Now(), 0
	largeGrant := []limits.Charge{{Quota: limits.PatientByteQuota, Account: limits.Account{Patient: protocol.NewID()}, Amount: 6000}}
	for elapsed := time.Duration(0); elapsed < 24*time.Hour; elapsed += 100 * time.Millisecond {
		if limiter.TakeTokens(largeGrant, startTime.Add(elapsed)) {
			totalBytes += largeGrant[0].Amount
		} else if totalBytes < int(limits.PatientByteQuota.Burst) {
			t.Fatalf("a write was delayed after %d bytes, within the burst", totalBytes)
		}
	}
	require.InDelta(t, 26.3e6, totalBytes, 0.1e6)
}

func TestRejectedWritesDoNotDelayAGrantOfTheCurrentKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	for _, keyGeneration := range []uint32{2, 1} {
		patient := c.addParticipant()
		var receipt *fedfencev1.Receipt
		if keyGeneration == 2 {
			rotation, err := c.connectAs(pki.RoleRegistrar, 0).RotatePatientKey(c.ctx, &fedfencev1.RotatePatientKeyRequest{
				RequestId: newRequestID(), PatientId: patient.id[:], PublicKey: patient.key.PublicKey(),
			})
			require.NoError(t, err)
			receipt = rotation.GetReceipt()
		} else {
			receipt, _ = c.sendWrite(0, patient.signRevocation())
		}
		payload, err := protocol.ParsePayload(patient.signGrant(receipt.GetPosition()).GetPayload())
		require.NoError(t, err)
		valid := payload.(*protocol.Grant)
		rejected := *valid
		valid.KeyGeneration, rejected.PreviousPosition, rejected.Scope.Fields = keyGeneration, 0, nil
		for i := range protocol.MaxFieldCount {
			rejected.Scope.Fields = append(rejected.Scope.Fields, fmt.Sprintf("f%063d", i))
		}
		for _, count := range []int{100, maxBatchCount - 100} {
			_, err = c.connectAs("", 0).WriteBatch(c.ctx, &fedfencev1.WriteBatchRequest{
				Writes: slices.Repeat([]*fedfencev1.SignedPayload{patient.signPayload(&rejected)}, count),
			})
			require.NoError(t, err)
		}
		ctx, cancel := context.WithTimeout(c.ctx, waitTimeout)
		_, err = c.connectAs("", 0).Write(ctx, &fedfencev1.WriteRequest{Write: patient.signPayload(valid)})
		cancel()
		require.NoError(t, err, "key generation %d", keyGeneration)
	}
}

func TestRejectedGrantsNeverCauseTheRefusalOfAValidOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	patient := c.newPatient(protocol.Ed25519)
	c.enrollPatients(patient)
	c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND, nil)
	valid, excess, batch := patient.signGrant(0), patient.signGrant(0), new(fedfencev1.WriteBatchRequest)
	for index := range maxBatchCount {
		if batch.Writes = append(batch.Writes, patient.signGrant(0)); index == maxBatchCount/2 {
			valid = patient.signGrant(0)
		}
	}
	response, err := c.connectAs("", 0).WriteBatch(c.ctx, batch)
	require.NoError(t, err)
	require.Equal(t, fedfencev1.RejectionReason_REJECTION_REASON_STUDY_NOT_ACTIVE, response.GetOutcomes()[maxBatchCount-1].GetRejection().GetReason())
	_, excessErr := c.sendWrite(1, excess)

	c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_REINSTATE, nil)
	receipt, err := c.sendWrite(1, valid)
	require.NoError(t, err)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(excessErr), "a rejection that is not stored must not be final")
	require.ErrorContains(t, excessErr, "suspended")

	other := c.newPatient(protocol.Ed25519)
	c.enrollPatients(other)
	c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND, nil)
	batch.Writes = []*fedfencev1.SignedPayload{patient.signGrant(receipt.GetPosition()), other.signRevocation()}
	response, err = c.connectAs("", 2).WriteBatch(c.ctx, batch)
	require.NoError(t, err)
	require.Equal(t, fedfencev1.RejectionReason_REJECTION_REASON_QUOTA_EXCEEDED, response.GetOutcomes()[0].GetRejection().GetReason())
	require.NotNil(t, response.GetOutcomes()[1].GetReceipt(), "one patient's quota must not withhold another's receipt")
}

func TestDeviceRevocationsDoNotUseTheQuotaOfGrants(t *testing.T) {
	var quotas limits.RateTables
	header, now := protocol.Header{Patient: protocol.NewID(), KeyGeneration: 1}, time.Now()
	takeBurst := func(payload protocol.Payload) bool {
		return quotas.TakeTokens([]limits.Charge{{Quota: limits.PatientWriteQuota, Account: getSignerAccount(payload), Amount: int(limits.PatientWriteQuota.Burst)}}, now)
	}
	require.True(t, takeBurst(&protocol.Revocation{Header: header, GrantPosition: 1}))
	require.False(t, takeBurst(&protocol.Revocation{Header: header, GrantPosition: 1}))
	require.True(t, takeBurst(&protocol.Grant{Header: header}))
}
