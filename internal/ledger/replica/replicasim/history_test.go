package replicasim_test

import (
	"encoding/binary"
	"flag"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var logReplicas = flag.Bool("log-replicas", false, "print the replicas' logs with simulated time")

// Limits in simulated time.
const (
	requestTimeout  = 4 * time.Second
	recoveryTimeout = 30 * time.Second
)

// simulation is a cluster with a record of what its clients were told.
type simulation struct {
	*replicasim.Cluster
	t            *testing.T
	key          *protocol.PrivateKey
	idCount      uint64
	acknowledged []*v1.Record
	maxPosition  uint64
}

func newSimulation(t *testing.T, seed uint64, replicaCount int) *simulation {
	return startSimulation(t, replicasim.Options{Seed: seed, ReplicaCount: replicaCount})
}

func startSimulation(t *testing.T, options replicasim.Options) *simulation {
	key, err := protocol.NewPrivateKey(protocol.Ed25519, [32]byte{1})
	require.NoError(t, err)
	s := &simulation{t: t, key: key}
	if *logReplicas {
		options.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey && s.Cluster != nil {
				return slog.Duration(slog.TimeKey, s.GetElapsedTime())
			}
			return attribute
		}}))
	}
	s.Cluster = replicasim.New(options)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	s.waitUntilHealthy()
	return s
}

func (s *simulation) listStatuses() (statuses []*v1.ReplicaStatus) {
	for _, replica := range s.Replicas {
		statuses = append(statuses, replica.GetStatus())
	}
	return statuses
}

func (s *simulation) waitUntil(timeout time.Duration, condition func() bool) {
	s.t.Helper()
	if !s.RunUntil(timeout, condition) {
		require.FailNow(s.t, "timeout", "condition is false after %v, at %v: %v", timeout, s.GetElapsedTime(), s.listStatuses())
	}
}

func (s *simulation) waitUntilHealthy() {
	s.t.Helper()
	s.waitUntil(recoveryTimeout, s.IsHealthy)
}

// listByRole returns the leader and then the other replicas.
func (s *simulation) listByRole() []*replicasim.Replica {
	replicas := []*replicasim.Replica{s.FindLeader()}
	for _, replica := range s.Replicas {
		if replica != replicas[0] {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

func (s *simulation) newID() (id protocol.ID) {
	s.idCount++
	binary.BigEndian.PutUint64(id[:], s.idCount)
	return id
}

func (s *simulation) newEnrollment(patient protocol.PatientID) *v1.Command {
	return &v1.Command{Actor: "registrar", Kind: &v1.Command_Enroll{Enroll: &v1.Enroll{PatientId: patient[:], PublicKey: s.key.PublicKey()}}}
}

// outcome is filled in when a command is answered.
type outcome struct {
	*v1.Result
	answeredAt time.Duration
}

func (o *outcome) isAnswered() bool { return o.Result != nil }

// startWrite proposes a new command, and checks its position against real time.
func (s *simulation) startWrite(replica *replicasim.Replica, command *v1.Command) *outcome {
	result, precedingPosition := new(outcome), s.maxPosition
	replica.ProposeCommands([]*v1.Command{command}, func(results []*v1.Result) {
		result.Result, result.answeredAt = results[0], s.GetElapsedTime()
		if record := result.Record; record != nil {
			require.True(s.t, proto.Equal(command, record.Command), "the result belongs to another command")
			require.Greater(s.t, record.Position, precedingPosition, "a write was ordered before an earlier acknowledged one")
			require.LessOrEqual(s.t, record.TimeMs, s.GetTrueTimeMs()+consent.MaxClockOffsetMs, "ledger time is in the future")
			s.acknowledged, s.maxPosition = append(s.acknowledged, record), max(s.maxPosition, record.Position)
		}
	})
	return result
}

func (s *simulation) commitCommand(replica *replicasim.Replica, command *v1.Command) *v1.Record {
	s.t.Helper()
	result := s.startWrite(replica, command)
	s.waitUntil(requestTimeout, result.isAnswered)
	require.Nil(s.t, result.Rejection)
	return result.Record
}

func (s *simulation) enrollPatients(replica *replicasim.Replica, count int) {
	s.t.Helper()
	for range count {
		s.commitCommand(replica, s.newEnrollment(s.newID()))
	}
}

func (s *simulation) callReplica(replica *replicasim.Replica, request *peerv1.Request) (response *peerv1.Response) {
	s.t.Helper()
	replica.SubmitRequest(request, func(received *peerv1.Response) { response = received })
	s.waitUntil(requestTimeout, func() bool { return response != nil })
	return response
}

func newHeartbeat(request *v1.HeartbeatRequest) *peerv1.Request {
	return &peerv1.Request{Kind: &peerv1.Request_Heartbeat{Heartbeat: request}}
}

// startRead checks that a read reflects every write acknowledged before it, and a correct clock.
func (s *simulation) startRead(replica *replicasim.Replica) {
	precedingPosition, startTimeMs := s.maxPosition, s.GetTrueTimeMs()
	replica.SubmitRequest(newHeartbeat(new(v1.HeartbeatRequest)), func(response *peerv1.Response) {
		require.GreaterOrEqual(s.t, response.Heartbeat.Position, precedingPosition, "the leader answered a stale read")
		if replica.IsRunning() {
			require.GreaterOrEqual(s.t, replica.GetStatus().Position, precedingPosition, "the local ledger is stale after a read barrier")
		}
		if response.Heartbeat.ClockConfirmed {
			require.GreaterOrEqual(s.t, response.Heartbeat.TimeMs, startTimeMs-consent.MaxClockOffsetMs)
			require.LessOrEqual(s.t, response.Heartbeat.TimeMs, s.GetTrueTimeMs()+consent.MaxClockOffsetMs)
		}
	})
}

// checkHistory requires every replica to hold every acknowledged record at its position.
func (s *simulation) checkHistory(replicas ...*replicasim.Replica) {
	s.t.Helper()
	require.NotEmpty(s.t, s.acknowledged)
	for _, replica := range replicas {
		// The read covers what was acknowledged before it began.
		acknowledged, maxPosition := s.acknowledged, s.maxPosition
		s.callReplica(replica, newHeartbeat(new(v1.HeartbeatRequest)))
		records, err := replica.GetLedger().ListRecords(0, maxPosition, math.MaxInt)
		require.NoError(s.t, err)
		require.GreaterOrEqual(s.t, uint64(len(records)), maxPosition, "%s lost acknowledged records", replica.Name)
		for _, expected := range acknowledged {
			require.True(s.t, proto.Equal(expected, records[expected.Position-1]), "%s differs at position %d", replica.Name, expected.Position)
		}
	}
}
