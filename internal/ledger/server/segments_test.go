package server

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// firstSegmentVersion is the version after which a study gets its first segment.
const firstSegmentVersion = 192

const contributionsPerPatient = protocol.DefaultPrivacyBudget / protocol.DefaultPrivacyCharge

const segmentPattern = "state/segments/[0-9a-f]*"

// publishSegment publishes versions until every replica has a segment of manifests and one of models.
// It returns the first contributor.
func (c *testCluster) publishSegment() testPatient {
	patient := c.publishUntilSegmentIsDue()
	for index := range replicaCount {
		c.waitUntil(func() bool { return c.getReplicaStatus(index).GetLocalSegmentCount() == 2 })
	}
	return patient
}

func (c *testCluster) publishUntilSegmentIsDue() (patient testPatient) {
	c.createStudy()
	patient = c.addParticipant()
	c.openRound()
	for round := uint64(1); round <= firstSegmentVersion; round++ {
		manifest := roaring.BitmapOf(uint32((round - 1) / contributionsPerPatient))
		require.Nil(c.t, c.commitCommand(c.stageRound(round, c.buildModel(float32(round)), manifest, 0, 1)).GetRejection())
		if round%contributionsPerPatient == 0 {
			c.addParticipant()
		}
		require.Nil(c.t, c.commitCommand(&fedfencev1.Command{
			Kind: &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: 1, Epoch: 1, Round: round + 1}},
		}).GetRejection())
	}
	return patient
}

func (c *testCluster) getSegmentDirectory(index int) string {
	return filepath.Join(c.Ledgers[index].DataDirectory, filepath.Dir(segmentPattern))
}

func (c *testCluster) listDataFiles(index int, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.Ledgers[index].DataDirectory, pattern))
	require.NoError(c.t, err)
	return paths
}

// requireOldestHistory reads both segments on each replica, that of the manifests in another way on each.
func (c *testCluster) requireOldestHistory(patient testPatient) {
	for index := range replicaCount {
		model, err := c.connectAs(pki.RoleAuditor, index).GetModel(c.ctx, &fedfencev1.GetModelRequest{StudyId: 1, Version: new(uint64(1))})
		require.NoError(c.t, err)
		require.Equal(c.t, c.buildModel(1), model.GetModel())
	}
	version, err := c.connectAs(pki.RoleAuditor, 0).GetVersion(c.ctx, &fedfencev1.GetVersionRequest{StudyId: 1, Number: new(uint64(1))})
	require.NoError(c.t, err)
	require.Equal(c.t, consent.MarshalBitmap(roaring.BitmapOf(0)), version.GetVersion().GetManifest())
	audit, err := c.connectAs(pki.RoleAuditor, 1).GetAudit(c.ctx, &fedfencev1.GetAuditRequest{
		Subject: &fedfencev1.GetAuditRequest_PatientId{PatientId: patient.id[:]}, PageSize: 1000,
	})
	require.NoError(c.t, err)
	require.Len(c.t, audit.GetContributions(), int(contributionsPerPatient))
	history, err := c.connectAs(pki.RoleAuditor, 1).GetAudit(c.ctx, &fedfencev1.GetAuditRequest{
		Subject: &fedfencev1.GetAuditRequest_PatientId{PatientId: patient.id[:]}, OmitsContributions: true,
	})
	require.NoError(c.t, err)
	require.Empty(c.t, history.GetContributions())
	require.Len(c.t, history.GetMandates(), len(audit.GetMandates()))
	stream, err := c.connectAs(pki.RoleAuditor, 2).ExportRecords(c.ctx, &fedfencev1.ExportRecordsRequest{})
	require.NoError(c.t, err)
	recordCount := 0
	for stream.Receive() {
		recordCount += len(stream.Msg().GetRecords())
	}
	require.NoError(c.t, stream.Err())
	require.EqualValues(c.t, c.getPosition(), recordCount)
}

func TestMissingAndCorruptSegmentsAreRepaired(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	patient := c.publishSegment()
	for _, intactPath := range c.listDataFiles(2, segmentPattern) {
		expected, err := os.ReadFile(intactPath)
		require.NoError(t, err)
		getPath := func(index int) string { return filepath.Join(c.getSegmentDirectory(index), filepath.Base(intactPath)) }
		for _, detectDamage := range []func(){func() { c.requireOldestHistory(patient) }, func() { /* The scrub detects it. */ }} {
			require.NoError(t, os.Remove(getPath(0)))
			require.NoError(t, os.WriteFile(getPath(1), make([]byte, len(expected)), 0o600))
			detectDamage()
			for index := range replicaCount {
				c.waitUntil(func() bool {
					actual, _ := os.ReadFile(getPath(index))
					return string(actual) == string(expected)
				})
			}
		}
	}
}

func TestStalledObjectStoreDelaysNoWriteAndLosesNothing(t *testing.T) {
	t.Parallel()
	settings := objectstoretest.StartSeaweedFS(t).Settings
	target, err := url.Parse(settings.Endpoint)
	require.NoError(t, err)
	resumed := make(chan struct{})
	resumeProxy := sync.OnceFunc(func() { close(resumed) })
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		<-resumed
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	defer resumeProxy()
	settings.Endpoint = proxy.URL
	c := startCluster(t, func(config *node.Config) {
		require.NoError(t, jsonfile.WriteValue(config.ObjectStorePath, settings, 0o600))
	})

	patient := c.publishSegment()
	receipt, err := c.sendWrite(0, patient.signRevocation())
	require.NoError(t, err)
	require.Len(t, receipt.GetEnded(), 1)
	for index := range replicaCount {
		for _, path := range c.listDataFiles(index, segmentPattern) {
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-24*time.Hour)))
		}
	}
	c.requireOldestHistory(patient)

	resumeProxy()
	for index := range replicaCount {
		c.waitUntil(func() bool {
			status := c.getReplicaStatus(index)
			return status.GetUploadedSegmentCount() == 2 && status.GetLocalSegmentCount() == 0 && !status.GetModelsMissing() &&
				len(c.listDataFiles(index, "models/studies/1/0/0/*")) == firstSegmentVersion-auditindex.BlockSize
		})
	}
	c.requireOldestHistory(patient)
	request := &fedfencev1.GetModelRequest{StudyId: 1}
	for number := range uint64(firstSegmentVersion) {
		request.Version = &number
		response, err := c.connectAs(pki.RoleAuditor, int(number%replicaCount)).GetModel(c.ctx, request)
		require.NoError(t, err)
		require.Equal(t, c.buildModel(float32(number)), response.GetModel())
	}

	proxy.Close()
	for index := range replicaCount {
		require.NoError(t, os.Rename(c.getSegmentDirectory(index), c.getSegmentDirectory(index)+"-lost"))
	}
	request.Version = new(uint64(1))
	_, err = c.connectAs(pki.RoleAuditor, 0).GetModel(c.ctx, request)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	_, err = c.sendWrite(0, c.addParticipant().signRevocation())
	require.NoError(t, err)
}

func TestSegmentIsNotLostWhileAPeerHasItsRows(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	// The archival of two replicas fails, and no later entry repeats it.
	for index := range 2 {
		require.NoError(t, os.Rename(c.getSegmentDirectory(index), c.getSegmentDirectory(index)+"-moved"))
		require.NoError(t, os.WriteFile(c.getSegmentDirectory(index), nil, 0o600))
	}
	patient := c.publishUntilSegmentIsDue()
	c.waitUntil(func() bool { return c.getReplicaStatus(2).GetLocalSegmentCount() == 2 })
	path := slices.DeleteFunc(c.listDataFiles(2, segmentPattern), func(path string) bool {
		data, _ := os.ReadFile(path)
		return bytes.Contains(data, c.buildModel(1))
	})[0]
	hash, err := hex.DecodeString(filepath.Base(path))
	require.NoError(t, errors.Join(err, os.Remove(path)))
	for index := range 2 {
		_, err = c.connectAs(pki.RoleLedger, index).FetchSegment(c.ctx, &fedfencev1.FetchSegmentRequest{Hash: hash})
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err)
	}
	for index := range 2 {
		directory := c.getSegmentDirectory(index)
		require.NoError(t, errors.Join(os.Symlink(directory+"-moved", directory+"-link"), os.Rename(directory+"-link", directory)))
	}
	c.waitUntil(func() bool { return slices.Contains(c.listDataFiles(2, segmentPattern), path) })
	c.requireOldestHistory(patient)
}
