package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestInvalidWritesChangeNothing(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	patient := c.addParticipant()
	position, valid := c.getPosition(), patient.signRevocation()
	otherCluster, otherGeneration := patient.newHeader(), patient.newHeader()
	otherCluster.Cluster, otherGeneration.KeyGeneration = protocol.NewID(), 2
	cases := []struct {
		write           *fedfencev1.SignedPayload
		code            connect.Code
		reason, message string
	}{
		{&fedfencev1.SignedPayload{Payload: valid.Payload, Signature: patient.signRevocation().Signature}, connect.CodeUnauthenticated, "BAD_SIGNATURE", "signature"},
		{patient.signPayload(&protocol.Revocation{Header: otherGeneration}), connect.CodeUnauthenticated, "BAD_SIGNATURE", "signature"},
		{&fedfencev1.SignedPayload{}, connect.CodeInvalidArgument, "INVALID_ARGUMENT", "truncated"},
		{&fedfencev1.SignedPayload{Payload: valid.Payload[:len(valid.Payload)-1], Signature: valid.Signature}, connect.CodeInvalidArgument, "INVALID_ARGUMENT", "truncated"},
		{&fedfencev1.SignedPayload{Payload: valid.Payload, Signature: valid.Signature[1:]}, connect.CodeInvalidArgument, "INVALID_ARGUMENT", "63 bytes"},
		{&fedfencev1.SignedPayload{Payload: make([]byte, protocol.MaxPayloadSize+1)}, connect.CodeInvalidArgument, "INVALID_ARGUMENT", "limit"},
		{patient.signPayload(&protocol.Revocation{Header: otherCluster}), connect.CodeInvalidArgument, "INVALID_ARGUMENT", "cluster"},
		{patient.signAuditRequest(), connect.CodeInvalidArgument, "INVALID_ARGUMENT", "audit request"},
		{patient.signGrant(0), connect.CodeAborted, "GRANT_CONFLICT", "position"},
	}
	batch := new(fedfencev1.WriteBatchRequest)
	for _, testCase := range cases {
		_, err := c.sendWrite(0, testCase.write)
		require.Contains(t, requireRejection(t, err, testCase.code, testCase.reason).GetMessage(), testCase.message)
		batch.Writes = append(batch.Writes, testCase.write)
	}
	for _, sizeBytes := range []int{limits.SmallRequestBytes, 1 << 20} {
		_, err := c.sendWrite(0, &fedfencev1.SignedPayload{Payload: make([]byte, sizeBytes)})
		require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err), err)
	}
	_, err := c.connectAs("", 0).WriteBatch(c.ctx, &fedfencev1.WriteBatchRequest{Writes: slices.Repeat([]*fedfencev1.SignedPayload{valid}, maxBatchCount+1)})
	requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT")
	require.Equal(t, position, c.getPosition())

	batch.Writes = append(batch.Writes, valid)
	response, err := c.connectAs("", 2).WriteBatch(c.ctx, batch)
	require.NoError(t, err)
	for i, testCase := range cases {
		require.Equal(t, "REJECTION_REASON_"+testCase.reason, response.GetOutcomes()[i].GetRejection().GetReason().String())
	}
	require.Equal(t, position+1, response.GetOutcomes()[len(cases)].GetReceipt().GetPosition())
}

func TestReplayedGrantReturnsItsReceiptAndStaysRevoked(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	for _, algorithm := range []protocol.Algorithm{protocol.Ed25519, protocol.P256} {
		patient := c.newPatient(algorithm)
		c.enrollPatients(patient)
		grant := patient.signGrant(0)
		original, err := c.sendWrite(1, grant)
		require.NoError(t, err)
		revocation, err := c.sendWrite(2, patient.signRevocation())
		require.NoError(t, err)
		for index := range replicaCount {
			replayed, err := c.sendWrite(index, grant)
			require.NoError(t, err)
			require.EqualExportedValues(t, original, replayed)
			audit, err := c.getAudit(index, patient.signAuditRequest())
			require.NoError(t, err)
			require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_REVOKED, audit.GetMandates()[0].GetState())
			require.Equal(t, revocation.GetPosition(), audit.GetPosition())
		}
	}
}

func TestAuditRequiresCurrentKeyAndRecentRequest(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	patient := c.addParticipant()
	_, err := c.getAudit(0, patient.signPayload(&protocol.AuditRequest{Header: patient.newHeader(), IssuedAtMs: time.Now().Add(-time.Hour).UnixMilli()}))
	require.Positive(t, requireRejection(t, err, connect.CodeUnauthenticated, "REQUEST_EXPIRED").GetTimeMs())
	_, err = c.getAudit(0, patient.signRevocation())
	requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT")

	rotation, err := c.connectAs(pki.RoleRegistrar, 0).RotatePatientKey(c.ctx, &fedfencev1.RotatePatientKeyRequest{
		RequestId: newRequestID(), PatientId: patient.id[:], PublicKey: c.newPatient(protocol.P256).key.PublicKey(),
	})
	require.NoError(t, err)
	require.EqualValues(t, 2, rotation.GetKeyGeneration())
	require.Len(t, rotation.GetReceipt().GetEnded(), 1)
	_, err = c.getAudit(1, patient.signAuditRequest())
	requireRejection(t, err, connect.CodeUnauthenticated, "STALE_KEY_GENERATION")
	_, err = c.sendWrite(2, patient.signGrant(rotation.GetReceipt().GetPosition()))
	requireRejection(t, err, connect.CodeUnauthenticated, "STALE_KEY_GENERATION")
}

func TestReplicaWithoutMajorityIsUnavailable(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	patient := c.addParticipant()
	c.stopFuncs[1]()
	_, err := c.sendWrite(0, patient.signRevocation())
	require.NoError(t, err)
	c.stopFuncs[2]()
	revocation := patient.signRevocation()
	var group sync.WaitGroup
	requireUnavailable := func(_ any, err error) { assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err) }
	group.Go(func() { requireUnavailable(c.sendWrite(0, revocation)) })
	requireUnavailable(c.getAudit(0, patient.signAuditRequest()))
	group.Wait()
	_, err = c.connectAs(pki.RoleOperator, 0).GetReplicaStatus(c.ctx, &fedfencev1.GetReplicaStatusRequest{})
	require.NoError(t, err)
}

func TestWriteWithWaitHeaderOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	for name, isRecovering := range map[string]bool{"serving": false, "recovering": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.createStudy()
			patient := c.addParticipant()
			c.stopFuncs[1]()
			c.stopFuncs[2]()
			if isRecovering {
				c.stopFuncs[0]()
				c.restartNode(0)
				c.waitUntil(func() bool {
					_, err := c.connectAs(pki.RoleOperator, 0).GetReplicaStatus(c.ctx, &fedfencev1.GetReplicaStatusRequest{})
					return err == nil
				})
			}
			ctx, call := connect.NewClientContext(c.ctx)
			call.RequestHeader().Set(protocol.WaitHeader, "1")
			var group errgroup.Group
			group.Go(func() error {
				_, err := c.connectAs("", 0).Write(ctx, &fedfencev1.WriteRequest{Write: patient.signRevocation()})
				return err
			})
			_, err := c.sendWrite(0, patient.signRevocation())
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
			c.restartNode(1)
			require.NoError(t, group.Wait())
		})
	}
}

// BenchmarkBulkLoad sends b.N batches of enrollments and then of grants, eight at a time.
func BenchmarkBulkLoad(b *testing.B) {
	c := startCluster(b)
	c.createStudy()
	patients, grants := make([][]testPatient, b.N), make([][]*fedfencev1.SignedPayload, b.N)
	measureRate := func(run func(index int) error) float64 {
		var group errgroup.Group
		group.SetLimit(8)
		startTime := time.Now()
		for index := range b.N {
			group.Go(func() error { return run(index) })
		}
		require.NoError(b, group.Wait())
		return float64(b.N*maxBatchCount) / time.Since(startTime).Seconds()
	}
	measureRate(func(index int) error {
		for range maxBatchCount {
			patient := c.newPatient(protocol.Ed25519)
			patients[index], grants[index] = append(patients[index], patient), append(grants[index], patient.signGrant(0))
		}
		return nil
	})
	b.ReportMetric(measureRate(func(index int) error { c.enrollPatients(patients[index]...); return nil }), "enrollments/s")
	var receiptCount atomic.Int64
	b.ReportMetric(measureRate(func(index int) error {
		response, err := c.connectAs("", index%replicaCount).WriteBatch(c.ctx, &fedfencev1.WriteBatchRequest{Writes: grants[index]})
		for _, outcome := range response.GetOutcomes() {
			if outcome.GetReceipt() != nil {
				receiptCount.Add(1)
			}
		}
		return err
	}), "grants/s")
	require.EqualValues(b, b.N*maxBatchCount, receiptCount.Load())
}
