package server

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestWriteLimiterIsPerPatientAndRefills(t *testing.T) {
	limiter, now := newWriteLimiter(), time.Now()
	flooding, other := []writeCharge{{protocol.NewID(), 1}}, []writeCharge{{protocol.NewID(), 1}}
	for range writeBurstCount {
		require.True(t, limiter.takeTokens(flooding, now))
	}
	require.False(t, limiter.takeTokens(flooding, now))
	require.True(t, limiter.takeTokens(other, now))
	require.True(t, limiter.takeTokens(flooding, now.Add(writeInterval)))
	require.False(t, limiter.takeTokens(flooding, now.Add(writeInterval)))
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
	s := &server{ledger: state, writeLimiter: newWriteLimiter(), metrics: &metrics{delayedWrites: prometheus.NewCounter(prometheus.CounterOpts{})}}
	s.writeLimiter.counts.raiseDebt(patient.id, time.Hour, time.Now())
	var proposed []*fedfencev1.Command
	awaitTokens := func(revocations ...*fedfencev1.SignedPayload) error {
		ctx, cancel := context.WithTimeout(c.ctx, 2*limiterRetryInterval)
		defer cancel()
		var commands []*fedfencev1.Command
		for _, revocation := range revocations {
			commands = append(commands, &fedfencev1.Command{Kind: &fedfencev1.Command_Revocation{Revocation: revocation}})
		}
		return s.awaitWriteTokens(ctx, slices.Repeat([]protocol.PatientID{patient.id}, len(commands)), commands, func(context.Context) error { return nil },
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
	s.writeLimiter = newWriteLimiter()
	s.writeLimiter.bytes.raiseDebt(patient.id, 1000*time.Hour, time.Now())
	require.NoError(t, awaitTokens(ending))
	require.NoError(t, awaitTokens(oldRevocation))
	require.ErrorIs(t, awaitTokens(ending, patient.signRevocation()), errWriteRate)
}

func TestRevocationDoesNotExemptItsBatchFromWriteLimiter(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	patient := c.addParticipant()
	conflictingGrants := slices.Repeat([]*fedfencev1.SignedPayload{patient.signGrant(0)}, maxBatchCount)
	revocations := []*fedfencev1.SignedPayload{patient.signRevocation(), patient.signRevocation()}

	startTime := time.Now()
	_, err := c.connectAs("", 0).WriteBatch(c.ctx, &fedfencev1.WriteBatchRequest{Writes: conflictingGrants})
	require.NoError(t, err)
	response, err := c.connectAs("", 0).WriteBatch(c.ctx, &fedfencev1.WriteBatchRequest{Writes: revocations})
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startTime), maxTokenDeficit)
	require.Len(t, response.GetOutcomes()[0].GetReceipt().GetEnded(), 1)
	require.Equal(t, response.GetOutcomes()[0].GetReceipt().GetPosition()+1, response.GetOutcomes()[1].GetReceipt().GetPosition())
}

func TestOnePatientAddsAtMost27MegabytesPerDay(t *testing.T) {
	limiter, startTime, totalBytes := newWriteLimiter(), time.Now(), 0
	largeGrant := []writeCharge{{protocol.NewID(), 6000}}
	for elapsed := time.Duration(0); elapsed < 24*time.Hour; elapsed += 100 * time.Millisecond {
		if limiter.takeTokens(largeGrant, startTime.Add(elapsed)) {
			totalBytes += largeGrant[0].byteCount
		} else if totalBytes < writeBurstBytes {
			t.Fatalf("a write was delayed after %d bytes, within the burst", totalBytes)
		}
	}
	require.InDelta(t, 26.3e6, totalBytes, 0.1e6)
}
