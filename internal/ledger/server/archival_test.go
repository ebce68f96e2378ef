package server

import (
	"bytes"
	"context"
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// archivedCluster had study 1 and a participant before it got its archive.
type archivedCluster struct {
	*testCluster
	patient testPatient
	bucket  *objectstoretest.MockBucket
	reader  *logarchive.Reader
	// archiveTimeout is that of the nodes' next start.
	archiveTimeout time.Duration
}

// startArchivedCluster returns a cluster that never detaches its archive.
func startArchivedCluster(t *testing.T) *archivedCluster {
	return startClusterWithArchiveTimeout(t, time.Hour)
}

func startClusterWithArchiveTimeout(t *testing.T, timeout time.Duration) *archivedCluster {
	return startClusterWithArchive(t, timeout, (*testCluster).createStudy)
}

func startClusterWithArchive(t *testing.T, timeout time.Duration, createStudy func(*testCluster)) *archivedCluster {
	t.Parallel()
	bucket := objectstoretest.StartMockBucket(t)
	c := &archivedCluster{bucket: bucket, testCluster: startCluster(t), archiveTimeout: timeout}
	createStudy(c.testCluster)
	c.patient = c.addParticipant()
	location := objectstore.Location{Settings: bucket.Settings}
	require.NoError(t, provision.ConfigureArchive(c.Directory, location))
	c.restartNodes(0, 1, 2)
	c.waitForAttachment()
	backend, err := location.NewBackend()
	require.NoError(t, err)
	key, err := archivekey.LoadPrivateKey(provision.GetRootPath(c.Directory))
	require.NoError(t, err)
	c.reader, err = logarchive.New(backend, c.Ledgers[0].Cluster.ID).OpenReader(c.ctx, key)
	require.NoError(t, err)
	return c
}

func (c *archivedCluster) restartNodes(indexes ...int) {
	for _, index := range indexes {
		c.stopFuncs[index]()
	}
	for _, index := range indexes {
		config, err := node.LoadConfig(provision.GetNodePath(c.Directory, c.Ledgers[index].Name))
		require.NoError(c.t, err)
		config.ArchiveTimeout = c.archiveTimeout
		c.startNode(index, config)
	}
	for _, index := range indexes {
		c.waitUntilServing(index)
	}
}

func (c *archivedCluster) getReplicaStatus(index int) *fedfencev1.ReplicaStatus {
	response, _ := c.connectAs(pki.RoleOperator, index).GetReplicaStatus(c.ctx, &fedfencev1.GetReplicaStatusRequest{})
	return response.GetStatus()
}

func (c *archivedCluster) findLeaderIndex() (index int) {
	c.waitUntil(func() bool {
		leader := c.getReplicaStatus(0).GetLeader()
		index = slices.IndexFunc(c.Ledgers, func(config *node.Config) bool { return config.Name == leader })
		return index >= 0
	})
	return index
}

func (c *archivedCluster) getArchiveStatus() *fedfencev1.LogArchiveStatus {
	// The status is local, and a follower can apply a detachment before the leader does.
	index := c.findLeaderIndex()
	_, err := c.connectAs(pki.RoleOperator, index).GetClusterStatus(c.ctx, &fedfencev1.GetClusterStatusRequest{})
	require.NoError(c.t, err)
	return c.getReplicaStatus(index).GetLogArchive()
}

func (c *archivedCluster) waitForAttachment() {
	c.t.Helper()
	c.waitUntil(func() bool { return c.getReplicaStatus(0).GetLogArchive().GetState().GetAttached() })
	c.waitUntilServing(0)
}

func (c *archivedCluster) scanArchive() (logarchive.End, error) {
	return c.reader.ScanRecords(c.ctx, 0, func([]*fedfencev1.Record) error { return nil })
}

func (c *archivedCluster) assertArchived(position uint64, source string) {
	end, err := c.scanArchive()
	if assert.NoError(c.t, err) {
		assert.GreaterOrEqual(c.t, end.Position, position, "%s revealed a record that the archive lacks", source)
		assert.True(c.t, end.IsAttached)
	}
}

func (c *archivedCluster) sendRevocation(index int) uint64 {
	receipt, err := c.sendWrite(index, c.patient.signRevocation())
	require.NoError(c.t, err)
	return receipt.GetPosition()
}

func (c *archivedCluster) delayWrites(delay time.Duration) {
	c.bucket.SetInterceptor(func(request *http.Request) int {
		if request.Method == http.MethodPut {
			_ = timeutil.Sleep(request.Context(), delay)
		}
		return 0
	})
}

func TestNoCallerLearnsOfARecordBeforeTheArchiveHasIt(t *testing.T) {
	c := startArchivedCluster(t)
	c.openRound()
	model := c.buildModel(7)
	publication, revocation, position := c.stagePublication(model, roaring.BitmapOf(0), 0, 1, 2), c.patient.signRevocation(), c.getPosition()
	c.delayWrites(300 * time.Millisecond)
	ctx, cancel := context.WithTimeout(c.ctx, waitTimeout)
	defer cancel()
	var group sync.WaitGroup
	for index := range replicaCount {
		group.Go(func() {
			for actual := []byte(nil); !bytes.Equal(actual, model) && ctx.Err() == nil; {
				actual, _ = c.getModel(index, nil)
			}
			_, err := c.reader.ReadModel(ctx, sha256.Sum256(model))
			assert.NoError(t, err)
			c.assertArchived(position+1, "GetModel")
		})
		group.Go(func() {
			stream, err := c.connectAs(pki.RoleAggregator, index).Follow(ctx, &fedfencev1.FollowRequest{})
			for err == nil && stream.Receive() && stream.Msg().GetPosition() <= position {
			}
			c.assertArchived(position+1, "Follow")
		})
		group.Go(func() {
			for response := new(fedfencev1.HeartbeatResponse); response.GetPosition() <= position && ctx.Err() == nil; {
				response, _ = c.connectAs(pki.RoleAggregator, index).Heartbeat(ctx, &fedfencev1.HeartbeatRequest{})
			}
			c.assertArchived(position+1, "Heartbeat")
		})
	}
	c.assertArchived(c.commitCommand(publication).GetPosition(), "Commit")
	group.Wait()
	// Two of the three are resends.
	for index := range replicaCount {
		group.Go(func() {
			receipt, err := c.sendWrite(index, revocation)
			assert.NoError(t, err)
			c.assertArchived(receipt.GetPosition(), "Write")
		})
	}
	group.Wait()
}

func TestArchiveHasEarlierHistoryAndAccessLogsButNoPlaintext(t *testing.T) {
	c := startArchivedCluster(t)
	c.assertArchived(c.getPosition(), "the cluster without an archive")
	_, err := c.reader.ReadModel(c.ctx, sha256.Sum256(c.buildModel(0)))
	require.NoError(t, err)
	for expectedCount := 1; expectedCount <= 2; expectedCount++ {
		_, err = c.getAudit(1, c.patient.signAuditRequest())
		require.NoError(t, err)
		c.restartNodes(1)
		c.waitUntil(func() bool {
			entryCount := 0
			err := c.reader.ScanAccessLog(c.ctx, func(_, _ string, lines []byte) error {
				entryCount += bytes.Count(lines, []byte(c.patient.id.String()))
				return nil
			})
			return err == nil && entryCount == expectedCount
		})
	}
	c.bucket.AccessObjects(func(objects map[string][]byte) {
		for name, data := range objects {
			assert.False(t, bytes.Contains(data, c.patient.id[:]) || strings.Contains(name+string(data), c.patient.id.String()), name)
		}
	})
}

// measurePauses calls operation, and returns its wall-clock duration and the part of it in which the test's process was paused.
// A pause is a sleep of sampleInterval that ends more than minPause late.
func measurePauses(t *testing.T, operation func()) (elapsed, paused time.Duration) {
	const sampleInterval, minPause = 10 * time.Millisecond, 100 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	startTime := time.Now()
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for isRunning := true; isRunning; {
			isRunning = timeutil.Sleep(ctx, sampleInterval) == nil
			previous := elapsed
			elapsed = time.Since(startTime)
			if delay := elapsed - previous - sampleInterval; delay > minPause {
				paused += delay
			}
		}
	})
	operation()
	cancel()
	sampler.Wait()
	return elapsed, paused
}

func TestFailingArchiveIsDetachedAndAttachedAgain(t *testing.T) {
	t.Parallel()
	for name, breakBucket := range map[string]func(*archivedCluster){
		"stalled": func(c *archivedCluster) { c.delayWrites(time.Hour) },
		"proxy 404": func(c *archivedCluster) {
			c.bucket.SetInterceptor(func(*http.Request) int { return http.StatusNotFound })
		},
		"proxy 200": func(c *archivedCluster) { c.bucket.SetInterceptor(func(*http.Request) int { return http.StatusOK }) },
		"full": func(c *archivedCluster) {
			c.bucket.SetInterceptor(func(request *http.Request) int {
				return map[string]int{http.MethodPut: http.StatusInsufficientStorage}[request.Method]
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithArchiveTimeout(t, logarchive.DetachTimeout)
			breakBucket(c)
			var position uint64
			elapsed, paused := measurePauses(t, func() { position = c.sendRevocation((c.findLeaderIndex() + 1) % replicaCount) })
			require.GreaterOrEqual(t, elapsed, logarchive.DetachTimeout)
			require.LessOrEqual(t, elapsed-paused, 4*time.Second, "the process was paused for %v of %v", paused, elapsed)
			status := c.getArchiveStatus()
			require.False(t, status.GetState().GetAttached())
			require.NotEmpty(t, status.GetError())
			require.GreaterOrEqual(t, status.GetLagMs(), logarchive.DetachTimeout.Milliseconds())

			c.bucket.SetInterceptor(nil)
			c.waitUntilServing(0)
			c.waitForAttachment()
			c.assertArchived(position, "the detached ledger")
		})
	}
}

func TestArchiveStaysAttachedThroughFailovers(t *testing.T) {
	c := startClusterWithArchiveTimeout(t, logarchive.DetachTimeout)
	attachPosition := c.getArchiveStatus().GetState().GetChangePosition()
	for range replicaCount {
		c.restartNodes(c.findLeaderIndex())
		c.assertArchived(c.sendRevocation(0), "Write")
	}
	require.Equal(t, attachPosition, c.getArchiveStatus().GetState().GetChangePosition())
}

func TestLeaderRefillsAnArchiveThatHasLostObjects(t *testing.T) {
	c := startArchivedCluster(t)
	position := c.sendRevocation(0)
	waitUntilComplete := func() {
		c.waitUntil(func() bool {
			end, err := c.scanArchive()
			return err == nil && end.Position >= position && c.reader.CheckModel(c.ctx, sha256.Sum256(c.buildModel(0))) == nil
		})
	}
	ranges, err := c.reader.ListRanges(c.ctx)
	require.NoError(t, err)
	require.NoError(t, c.reader.DeleteObject(c.ctx, ranges[0].Name))
	c.restartNodes(c.findLeaderIndex())
	waitUntilComplete()

	c.bucket.AccessObjects(func(objects map[string][]byte) { clear(objects) })
	waitUntilComplete()

	// Writes of records that were in flight outlast the deletion.
	c.bucket.AccessObjects(func(objects map[string][]byte) {
		maps.DeleteFunc(objects, func(name string, _ []byte) bool {
			return !strings.Contains(name, "/tail/") && !strings.Contains(name, "/records/")
		})
	})
	waitUntilComplete()
}

func TestLeaderWritesNothingAfterRecordsThatItLacks(t *testing.T) {
	c := startClusterWithArchiveTimeout(t, logarchive.DetachTimeout)
	name := c.Ledgers[0].Cluster.ID.String() + "/tail/00000000000000001000-00000000000000000001-0000000000000000"
	c.bucket.AccessObjects(func(objects map[string][]byte) { objects[name] = nil })
	c.restartNodes(0, 1, 2)
	c.sendRevocation(0)
	status := c.getArchiveStatus()
	require.False(t, status.GetState().GetAttached())
	require.Contains(t, status.GetError(), "the ledger lacks records")
}

func TestLeaderWithoutArchiveSettingsDetaches(t *testing.T) {
	c := startClusterWithArchiveTimeout(t, logarchive.DetachTimeout)
	for _, config := range c.Ledgers {
		require.NoError(t, os.Remove(config.ArchivePath))
	}
	c.restartNodes(0, 1, 2)
	c.sendRevocation(0)
	require.False(t, c.getArchiveStatus().GetState().GetAttached())
}

func TestPacksReplaceTailObjects(t *testing.T) {
	startArchivedCluster(t).requirePackAfterEnrollments(func(int) {})
}

func TestPacksReplaceTheTailObjectsOfEarlierLeaders(t *testing.T) {
	c := startArchivedCluster(t)
	c.requirePackAfterEnrollments(func(batchIndex int) {
		if batchIndex%20 == 19 {
			c.restartNodes(c.findLeaderIndex())
			c.waitUntilServing(0)
		}
	})
}

func (c *archivedCluster) requirePackAfterEnrollments(afterBatch func(batchIndex int)) {
	early, err := c.reader.ListTail(c.ctx, 0)
	require.NoError(c.t, err)
	// An enrollment's record has more than 80 bytes.
	for batchIndex := range logarchive.PackBytes / 80 / maxBatchCount {
		patients := make([]testPatient, maxBatchCount)
		for index := range patients {
			patients[index] = testPatient{c.testCluster, protocol.NewID(), c.patient.key}
		}
		c.enrollPatients(patients...)
		afterBatch(batchIndex)
	}
	c.waitUntil(func() (isDeleted bool) {
		c.bucket.AccessObjects(func(objects map[string][]byte) {
			isDeleted = !slices.ContainsFunc(slices.Collect(maps.Keys(objects)), func(name string) bool { return strings.HasSuffix(name, early[0].Name) })
		})
		return isDeleted
	})
	c.assertArchived(c.getPosition(), "EnrollPatients")
}

func TestFenceInTheArchiveHaltsReplicas(t *testing.T) {
	c := startClusterWithArchiveTimeout(t, logarchive.DetachTimeout)
	root, err := pki.LoadRoot(provision.GetRootPath(c.Directory))
	require.NoError(t, err)
	runNode := func(index int) error {
		config, err := node.LoadConfig(provision.GetNodePath(c.Directory, c.Ledgers[index].Name))
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(c.ctx, waitTimeout)
		defer cancel()
		return RunNode(ctx, config)
	}
	c.stopFuncs[2]()
	runErr := make(chan error, 1)
	go func() { runErr <- runNode(2) }()

	// Without the root's signature, a fence only ends the use of the archive.
	require.NoError(t, c.reader.WriteFence(c.ctx, make([]byte, protocol.SignatureSize)))
	c.waitUntil(func() bool {
		return strings.Contains(c.getReplicaStatus(2).GetLogArchive().GetError(), "verify the fence")
	})
	c.sendRevocation(0)

	c.stopFuncs[0]()
	c.stopFuncs[1]()
	require.NoError(t, c.reader.WriteFence(c.ctx, root.SignMessage(node.GetFenceMessage(c.Ledgers[0].Cluster.ID))))
	require.ErrorIs(t, <-runErr, node.ErrFenced)
	require.ErrorIs(t, runNode(0), node.ErrFenced)
	c.bucket.SetInterceptor(func(*http.Request) int { return http.StatusServiceUnavailable })
	require.ErrorIs(t, runNode(2), node.ErrFenced)
}

func TestIdleLedgerDetachesAnArchiveThatItCannotRefill(t *testing.T) {
	c := startClusterWithArchiveTimeout(t, logarchive.DetachTimeout)
	c.bucket.SetInterceptor(func(request *http.Request) int {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/models/") {
			return http.StatusInsufficientStorage
		}
		return 0
	})
	c.bucket.AccessObjects(func(objects map[string][]byte) { clear(objects) })
	c.waitUntil(func() bool { return !c.getArchiveStatus().GetState().GetAttached() })
	require.Zero(t, c.getArchiveStatus().GetArchivedPosition())
}

func TestHeartbeatAtAFollowerShowsNoUnarchivedPositionOfTheLeader(t *testing.T) {
	c := startArchivedCluster(t)
	aggregator := c.connectAs(pki.RoleAggregator, (c.findLeaderIndex()+1)%replicaCount)
	c.delayWrites(30 * time.Millisecond)
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	for range 64 {
		group.Go(func() {
			for timeutil.Sleep(ctx, rand.N(100*time.Millisecond)) == nil {
				c.enrollPatients(testPatient{c.testCluster, protocol.NewID(), c.patient.key})
			}
		})
		group.Go(func() {
			for timeutil.Sleep(ctx, rand.N(20*time.Millisecond)) == nil {
				response, _ := aggregator.Heartbeat(ctx, &fedfencev1.HeartbeatRequest{})
				if !assert.LessOrEqual(t, response.GetPosition(), c.findLastStoredPosition()) {
					cancel()
				}
			}
		})
	}
}

func (c *archivedCluster) findLastStoredPosition() (position uint64) {
	c.bucket.AccessObjects(func(objects map[string][]byte) {
		for name := range objects {
			if strings.Contains(name, "/tail/") || strings.Contains(name, "/records/") {
				last, _ := strconv.ParseUint(strings.Split(path.Base(name), "-")[0], 10, 64)
				position = max(position, last)
			}
		}
	})
	return position
}

func TestFollowersReportALeaderThatArchivesToAnEmptyMountPoint(t *testing.T) {
	t.Parallel()
	c := &archivedCluster{testCluster: startCluster(t), archiveTimeout: time.Hour}
	c.createStudy()
	c.patient = c.addParticipant()
	require.NoError(t, provision.ConfigureArchive(c.Directory, objectstore.Location{Directory: t.TempDir()}))
	c.restartNodes(0, 1, 2)
	c.waitForAttachment()
	require.NoError(t, jsonfile.WriteValue(c.Ledgers[0].ArchivePath, objectstore.Location{Settings: objectstore.Settings{FormatVersion: 1}, Directory: t.TempDir()}, 0o600))
	c.restartNodes(0)
	for index := c.findLeaderIndex(); index != 0; index = c.findLeaderIndex() {
		c.restartNodes(index)
	}
	c.sendRevocation(0)
	c.waitUntil(func() bool {
		return strings.Contains(c.getReplicaStatus(1).GetLogArchive().GetError(), "mounted the same directory")
	})
}

func TestAuditorGetsNoWriterKey(t *testing.T) {
	c := startArchivedCluster(t)
	response, err := rpc.NewArchiveServiceClient(c.httpClients[pki.RoleAuditor], c.getURL(0)).GetArchiveKey(c.ctx, &fedfencev1.GetArchiveKeyRequest{})
	require.NoError(t, err)
	key, err := archivekey.LoadPrivateKey(provision.GetRootPath(c.Directory))
	require.NoError(t, err)
	require.Equal(t, key.GetPublicKey().EncodePEM(), response.GetPublicKey())
	_, err = archivekey.LoadWriterKey(c.Ledgers[0].ArchiveKeyPath, protocol.NewID())
	require.ErrorContains(t, err, "belongs to cluster")
}
