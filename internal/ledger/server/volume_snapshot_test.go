package server

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// volumeCluster keeps each log and ledger in memory, where a copy has the original's metadata, as a volume snapshot does.
type volumeCluster struct {
	*testCluster
	volumes    [replicaCount]*vfs.MemFS
	registries [replicaCount]atomic.Pointer[prometheus.Registry]
	// archive is nil if the cluster has none.
	archive *logarchive.Archive
}

func startVolumeCluster(t *testing.T, hasArchive bool) *volumeCluster {
	t.Parallel()
	c := &volumeCluster{testCluster: newTestCluster(t)}
	if hasArchive {
		location := objectstore.Location{Directory: t.TempDir()}
		require.NoError(t, provision.ConfigureArchive(c.Directory, location))
		backend, err := location.NewBackend()
		require.NoError(t, err)
		c.archive = logarchive.New(backend, c.Description.ID)
	}
	for index, config := range c.Ledgers {
		c.volumes[index] = vfs.NewCrashableMem()
		require.NoError(t, replica.BootstrapDirectory(c.volumes[index], config.DataDirectory, config.Name, config.ListLedgerMembers()))
		c.startOnVolume(index)
	}
	for index := range replicaCount {
		c.waitUntilServing(index)
	}
	c.createStudy()
	return c
}

// startOnVolume starts the node again after each exit, as a service manager does.
func (c *volumeCluster) startOnVolume(index int) {
	ctx, cancel := context.WithCancel(context.Background())
	var process sync.WaitGroup
	volume := c.volumes[index]
	process.Go(func() {
		for ctx.Err() == nil {
			config, err := node.LoadConfig(provision.GetNodePath(c.Directory, c.Ledgers[index].Name))
			if err == nil {
				config.Logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
				c.registries[index].Store(config.Metrics)
				err = runNodeOnFileSystem(ctx, config, volume)
			}
			if err != nil && !errors.Is(err, statemachine.ErrCorrupt) && !errors.Is(err, raftlog.ErrCorrupt) {
				c.t.Errorf("ledger-%d exited: %v", index, err)
				return
			}
		}
	})
	c.stopFuncs[index] = func() { cancel(); process.Wait() }
	c.t.Cleanup(c.stopFuncs[index])
}

func (c *volumeCluster) copyVolume(index int) *vfs.MemFS {
	return c.volumes[index].CrashClone(vfs.CrashCloneCfg{})
}

// rollBackRevocations is rollBackWrites for the patients' revocations.
func (c *volumeCluster) rollBackRevocations(patients ...testPatient) (lastReceipt *fedfencev1.Receipt) {
	c.rollBackWrites(func() uint64 {
		for _, patient := range patients {
			revocation := patient.signRevocation()
			c.waitUntil(func() bool {
				receipt, err := c.sendWrite(0, revocation)
				lastReceipt = receipt
				return err == nil
			})
		}
		return lastReceipt.GetPosition()
	})
	return lastReceipt
}

// rollBackWrites has ledger-0 and ledger-1 acknowledge the writes of sendWrites, which returns the position that an archive must reach.
// It then stops all nodes, and starts ledger-1 from an earlier snapshot, and ledger-2, which was down meanwhile.
func (c *volumeCluster) rollBackWrites(sendWrites func() uint64) {
	c.waitUntilServing(1)
	c.stopFuncs[2]()
	snapshot := c.copyVolume(1)
	position := sendWrites()
	c.waitUntilServing(0) // A follower can answer before it has learned of the commit.
	if c.archive != nil {
		// A slow archive is detached, and then a receipt does not wait for it.
		c.waitUntil(func() bool {
			lastPosition, _ := c.archive.FindLastPosition(c.ctx, 0)
			return lastPosition >= position
		})
	}
	c.stopFuncs[0]()
	c.stopFuncs[1]()
	c.volumes[1] = snapshot
	c.startOnVolume(1)
	c.startOnVolume(2)
}

func (c *volumeCluster) getLastMandateState(patient testPatient) (state fedfencev1.MandateState) {
	c.waitUntil(func() bool {
		audit, err := c.getAudit(1, patient.signAuditRequest())
		for _, mandate := range audit.GetMandates() {
			state = mandate.GetState()
		}
		return err == nil
	})
	return state
}

func (c *volumeCluster) countDivergedLedgers(index int) float64 {
	families, err := c.registries[index].Load().Gather()
	require.NoError(c.t, err)
	for _, family := range families {
		if family.GetName() == "fedfence_replica_diverged_ledgers" {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	return 0
}

func TestLogArchiveRevealsAVolumeSnapshotBeforeAColdStart(t *testing.T) {
	c := startVolumeCluster(t, true)
	patients := []testPatient{c.addParticipant(), c.addParticipant(), c.addParticipant()}
	c.rollBackRevocations(patients...)
	for _, index := range []int{1, 2} {
		c.waitUntil(func() bool {
			response, _ := c.connectAs(pki.RoleOperator, index).GetReplicaStatus(c.ctx, &fedfencev1.GetReplicaStatusRequest{})
			return strings.Contains(response.GetStatus().GetRecoveryState(), "the log archive has position")
		})
	}
	c.startOnVolume(0)
	for _, patient := range patients {
		require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_REVOKED, c.getLastMandateState(patient))
	}
	require.Zero(t, c.countDivergedLedgers(0))
}

// The two running replicas have the disks that they would have without the revocation, and a majority must elect a leader then.
func TestKnownBugVolumeSnapshotWithoutArchiveHidesRevocation(t *testing.T) {
	c := startVolumeCluster(t, false)
	patient := c.addParticipant()
	c.rollBackRevocations(patient)
	require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_ACTIVE, c.getLastMandateState(patient),
		"if the rollback is now detected, update volume-snapshot-loses-acknowledged-write.md")
}

func TestReturningReplicaResubmitsRevocationsThatTheMajorityLacks(t *testing.T) {
	c := startVolumeCluster(t, false)
	renewing, revoked, other := c.addParticipant(), c.addParticipant(), c.addParticipant()
	revocationTimeMs := c.rollBackRevocations(renewing, revoked).GetTimeMs()
	var grantPosition uint64
	c.waitUntil(func() bool {
		audit, err := c.getAudit(1, renewing.signAuditRequest())
		for _, mandate := range audit.GetMandates() {
			grantPosition = mandate.GetGrantPosition()
		}
		return err == nil
	})
	// A record gets the ledger's time, which may lag until the new leader has confirmed its clock.
	c.waitUntil(func() bool {
		receipt, _ := c.sendWrite(1, other.signRevocation())
		return receipt.GetTimeMs() > revocationTimeMs
	})
	grant := renewing.signGrant(grantPosition)
	c.waitUntil(func() bool { _, err := c.sendWrite(1, grant); return err == nil })

	c.startOnVolume(0)
	c.waitUntil(func() bool { return c.getLastMandateState(revoked) == fedfencev1.MandateState_MANDATE_STATE_REVOKED })
	c.waitUntil(func() bool {
		names, err := c.volumes[0].List(c.Ledgers[0].DataDirectory + "/revocations")
		return err == nil && !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".records") })
	})
	require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_ACTIVE, c.getLastMandateState(renewing), "the later grant must win")
	require.EqualValues(t, 1, c.countDivergedLedgers(0))
}

func TestReturningReplicaResubmitsRegistrarsCommandsInOrder(t *testing.T) {
	const rotationCount = 5
	c := startVolumeCluster(t, false)
	rotated, revoked := c.addParticipant(), c.addParticipant()
	c.rollBackWrites(func() uint64 {
		registrar := c.connectAs(pki.RoleRegistrar, 0)
		for range rotationCount {
			request := &fedfencev1.RotatePatientKeyRequest{RequestId: newRequestID(), PatientId: rotated.id[:], PublicKey: c.newPatient(protocol.Ed25519).key.PublicKey()}
			c.waitUntil(func() bool { _, err := registrar.RotatePatientKey(c.ctx, request); return err == nil })
		}
		revocation := &fedfencev1.RevokePatientRequest{RequestId: newRequestID(), PatientId: revoked.id[:]}
		c.waitUntil(func() bool { _, err := registrar.RevokePatient(c.ctx, revocation); return err == nil })
		return 0
	})
	c.waitUntilServing(1)
	c.startOnVolume(0)
	c.waitUntil(func() bool { return c.getLastMandateState(revoked) == fedfencev1.MandateState_MANDATE_STATE_REVOKED })
	c.waitUntil(func() bool {
		audit, _ := c.connectAs(pki.RoleAuditor, 1).GetAudit(c.ctx, &fedfencev1.GetAuditRequest{Subject: &fedfencev1.GetAuditRequest_PatientId{PatientId: rotated.id[:]}})
		return audit.GetKeyGeneration() == 1+rotationCount
	})
}
