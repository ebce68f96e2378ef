package acceptance

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// storm is a set of patients who grant and revoke without a pause.
type storm struct {
	*exchange
	patients []*patient
	// positions holds each patient's acknowledged revocations.
	positions       [][]uint64
	revocationCount atomic.Int64
	isStopping      atomic.Bool
	writers         errgroup.Group
}

func (e *exchange) startStorm() *storm {
	const patientCount = 4
	s := &storm{exchange: e, positions: make([][]uint64, patientCount)}
	for i := range patientCount {
		p := e.addMember(protocol.Ed25519)
		s.patients = append(s.patients, p)
		s.writers.Go(func() error {
			for !s.isStopping.Load() {
				receipt, err := p.Revoke(e.Context, e.study.GetId())
				if err == nil {
					s.positions[i] = append(s.positions[i], receipt.GetPosition())
					s.revocationCount.Add(1)
					_, err = p.Grant(e.Context, e.newGrantRequest(p))
				}
				if err != nil {
					e.T.Errorf("consent write failed: %v", err)
					return err
				}
			}
			return nil
		})
	}
	e.T.Cleanup(func() { _ = s.writers.Wait() })
	return s
}

func (s *storm) waitForRevocations() {
	s.T.Helper()
	target := s.revocationCount.Load() + 20
	s.WaitUntil("more revocations are acknowledged", func() bool { return s.revocationCount.Load() >= target })
}

// stopAndCheckRevocations requires every replica to hold exactly the acknowledged revocations.
func (s *storm) stopAndCheckRevocations() {
	s.isStopping.Store(true)
	require.NoError(s.T, s.writers.Wait())
	for i, p := range s.patients {
		s.requireRevocations(p, s.positions[i]...)
	}
}

func (e *exchange) requireRevocations(p *patient, expectedPositions ...uint64) {
	e.T.Helper()
	for _, name := range e.ListNodes(pki.RoleLedger) {
		audit, err := p.GetAudit(e.Context, client.OnlyAt(name))
		require.NoError(e.T, err)
		var positions []uint64
		for _, revocation := range audit.GetRevocations() {
			positions = append(positions, revocation.GetPosition())
		}
		require.Equal(e.T, expectedPositions, positions, name)
	}
}

// extendLog appends about 1 MB of enrollments to the Raft log.
func (e *exchange) extendLog() {
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(e.T, err)
	enrollments := make([]*fedfencev1.Enroll, 15_000)
	for i := range enrollments {
		enrollments[i] = &fedfencev1.Enroll{PatientId: new(protocol.NewID())[:], PublicKey: key.PublicKey()}
	}
	_, err = e.Registrar.EnrollPatients(e.Context, enrollments)
	require.NoError(e.T, err)
}

// findRoles returns the leader and the other replicas.
func (e *exchange) findRoles() (leader string, followers []string) {
	leader, err := e.FindLeader(e.Context)
	require.NoError(e.T, err)
	return leader, slices.DeleteFunc(e.ListNodes(pki.RoleLedger), func(name string) bool { return name == leader })
}

func (e *exchange) waitUntilVoter(name string) {
	operator := e.newClient(pki.RoleOperator)
	e.WaitUntil(name+" votes", func() bool {
		status, _ := operator.GetReplicaStatus(e.Context, name)
		return status.GetServing() && status.GetMember().GetVoter()
	})
}

func (e *exchange) hasSentSnapshot(name string) bool {
	return regexp.MustCompile(`(?m)^fedfence_replica_sent_snapshots_total [1-9]`).MatchString(clustertest.ReadMetrics(e.T, e.Cluster, name))
}

// A and B commit a revocation while C is down. A dies, and B returns from an older copy of its directory.
func TestRevocationSurvivesRollbackOfItsOnlyRunningHolder(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{AggregatorCount: 1})
	p, olderCopy := e.addMember(protocol.Ed25519), t.TempDir()
	// The aggregator would remember the position, which is further evidence.
	require.NoError(t, e.KillNode("aggregator-0"))
	a, followers := e.findRoles()
	b, c := followers[0], followers[1]
	require.NoError(t, e.CopyData(b, olderCopy))
	require.NoError(t, e.KillNode(c))
	receipt, err := p.Revoke(e.Context, e.study.GetId())
	require.NoError(t, err)
	require.NoError(t, e.KillNode(a))
	require.NoError(t, e.RestoreData(b, olderCopy))
	require.NoError(t, e.RestartNode(b))
	require.NoError(t, e.RestartNode(c))

	ctx, cancel := context.WithTimeout(e.Context, 4*time.Second)
	defer cancel()
	_, err = p.GetAudit(ctx)
	require.Error(t, err, "B and C answered without the revocation")
	require.NoError(t, e.RestartNode(a))
	e.requireRevocations(p, receipt.GetPosition())
}

// The aggregator is paused meanwhile, so it resumes its consent stream from a position that no log holds.
func TestSnapshotIsSentAndStreamResumesDuringStorm(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{AggregatorCount: 1})
	revoker, s := e.addMember(protocol.Ed25519), e.startStorm()
	require.NoError(t, e.PauseNode("aggregator-0"))
	_, err := revoker.Revoke(e.Context, e.study.GetId())
	require.NoError(t, err)
	newcomer := e.addMember(protocol.Ed25519)
	for range 12 {
		e.extendLog()
	}
	_, followers := e.findRoles()
	require.NoError(t, e.WipeNode(followers[0]))
	require.NoError(t, e.RestartNode(followers[0]))
	e.waitUntilVoter(followers[0])
	e.WaitUntil("a snapshot is counted", func() bool { return slices.ContainsFunc(e.ListNodes(pki.RoleLedger), e.hasSentSnapshot) })
	s.waitForRevocations()

	require.NoError(t, e.ResumeNode("aggregator-0"))
	e.resumeStudy()
	e.waitForVersion(e.contributeUpdate(newcomer, "aggregator-0", 1) + 1)
	e.WaitUntil("the revoked mandate is refused", func() bool {
		_, err := e.Public.NewDevice(revoker.key).CheckIn(e.Context, e.study.GetId(), revoker.mandate)
		require.Error(t, err)
		return strings.Contains(err.Error(), string(protocol.CodeNotCovered))
	})
	s.stopAndCheckRevocations()
}
