package server

import (
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestDeviceStatusReachesOnlyItsPatientAndAddsNoRecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	p, other := c.addParticipant(), c.addParticipant()
	readMandate := func(patient testPatient, includesStatuses bool) *fedfencev1.AuditMandate {
		audit, err := c.connectAs("", 1).GetAudit(c.ctx, &fedfencev1.GetAuditRequest{
			Subject: &fedfencev1.GetAuditRequest_SignedRequest{SignedRequest: patient.signAuditRequest()}, IncludesDeviceStatuses: includesStatuses,
		})
		require.NoError(t, err)
		return audit.GetMandates()[len(audit.GetMandates())-1]
	}
	status := &fedfencev1.DeviceStatus{GrantPosition: readMandate(p, false).GetGrantPosition(), State: fedfencev1.DeviceState_DEVICE_STATE_DATA_MISSING, Column: "unsigned"}
	reportStatus := func(device, signer *protocol.PrivateKey) (*fedfencev1.ReportDeviceStatusResponse, error) {
		signature, err := signer.Sign(protocol.EncodeMandateRequest(c.Description.ID, p.id, device.PublicKey()))
		require.NoError(t, err)
		return rpc.NewDeviceServiceClient(c.httpClients[""], c.getURL(2)).ReportDeviceStatus(c.ctx, &fedfencev1.ReportDeviceStatusRequest{
			PatientId: p.id[:], DeviceKey: device.PublicKey(), Signature: signature, Statuses: []*fedfencev1.DeviceStatus{status},
		})
	}
	position := c.getPosition()

	_, err := reportStatus(p.key, other.key)
	requireRejection(t, err, connect.CodeUnauthenticated, "BAD_SIGNATURE")
	_, err = reportStatus(other.key, other.key)
	require.NoError(t, err)
	require.EqualExportedValues(t, []*fedfencev1.DeviceStatus{{}}, readMandate(p, true).GetDeviceStatuses())

	_, err = reportStatus(p.key, p.key)
	require.NoError(t, err)
	stored := readMandate(p, true).GetDeviceStatuses()[0]
	require.Equal(t, status.State, stored.GetState())
	require.Empty(t, stored.GetColumn())
	require.Empty(t, readMandate(p, false).GetDeviceStatuses())
	require.Zero(t, readMandate(other, true).GetDeviceStatuses()[0].GetState())

	status.State = fedfencev1.DeviceState_DEVICE_STATE_READY
	c.waitUntil(func() bool {
		response, err := reportStatus(p.key, p.key)
		return err == nil && !response.GetIsDeferred()
	})
	require.Equal(t, status.State, readMandate(p, true).GetDeviceStatuses()[0].GetState())
	require.Equal(t, position, c.getPosition())

	status.State = 99
	_, err = reportStatus(p.key, p.key)
	requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT")
	_, err = c.sendWrite(0, p.signRevocation())
	require.NoError(t, err)
	require.Empty(t, readMandate(p, true).GetDeviceStatuses())
}

func TestDeviceStatusIsDeferredUntilTheUpgradeAndCountedUntilRevocation(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion(t, 3)
	c.createStudy()
	p := c.addParticipant()
	signature, err := p.key.Sign(protocol.EncodeMandateRequest(c.Description.ID, p.id, p.key.PublicKey()))
	require.NoError(t, err)
	status := &fedfencev1.DeviceStatus{GrantPosition: c.getPosition(), State: fedfencev1.DeviceState_DEVICE_STATE_APP_TOO_OLD}
	isDeferred := func() bool {
		response, err := rpc.NewDeviceServiceClient(c.httpClients[""], c.getURL(0)).ReportDeviceStatus(c.ctx, &fedfencev1.ReportDeviceStatusRequest{
			PatientId: p.id[:], DeviceKey: p.key.PublicKey(), Signature: signature, Statuses: []*fedfencev1.DeviceStatus{status},
		})
		require.NoError(t, err)
		return response.GetIsDeferred()
	}
	listCounts := func() []*fedfencev1.DeviceCount {
		progress, err := rpc.NewProgressServiceClient(c.httpClients[pki.RoleAuditor], c.getURL(1)).GetRoundProgress(c.ctx, &fedfencev1.GetRoundProgressRequest{StudyId: 1})
		require.NoError(t, err)
		return progress.GetDeviceCounts()
	}
	require.True(t, isDeferred())
	c.finishUpgrade()
	require.False(t, isDeferred())
	require.EqualExportedValues(t, []*fedfencev1.DeviceCount{{State: status.State, Value: 10}}, listCounts())

	_, err = c.sendWrite(0, p.signRevocation())
	require.NoError(t, err)
	c.waitUntil(func() bool { return len(listCounts()) == 0 })
}

func TestResearcherOfAPrivateStudyGetsNoDeviceCount(t *testing.T) {
	t.Parallel()
	const patientCount = 80
	c := startCluster(t)
	c.createStudy()
	var requests []*fedfencev1.ReportDeviceStatusRequest
	for range patientCount {
		p := c.addParticipant()
		signature, err := p.key.Sign(protocol.EncodeMandateRequest(c.Description.ID, p.id, p.key.PublicKey()))
		require.NoError(t, err)
		status := &fedfencev1.DeviceStatus{GrantPosition: c.getPosition(), State: fedfencev1.DeviceState_DEVICE_STATE_APP_TOO_OLD}
		requests = append(requests, &fedfencev1.ReportDeviceStatusRequest{PatientId: p.id[:], DeviceKey: p.key.PublicKey(), Signature: signature, Statuses: []*fedfencev1.DeviceStatus{status}})
	}
	var group sync.WaitGroup
	for _, request := range requests {
		group.Go(func() {
			for c.ctx.Err() == nil {
				// A device sends a deferred status again.
				response, err := rpc.NewDeviceServiceClient(c.httpClients[""], c.getURL(0)).ReportDeviceStatus(c.ctx, request)
				if err == nil && !response.GetIsDeferred() {
					return
				}
			}
		})
	}
	group.Wait()
	readProgress := func(role pki.Role) *fedfencev1.GetRoundProgressResponse {
		return callWithRetries(c, rpc.NewProgressServiceClient(c.httpClients[role], c.getURL(0)).GetRoundProgress, &fedfencev1.GetRoundProgressRequest{StudyId: 1})
	}
	require.EqualExportedValues(t, []*fedfencev1.DeviceCount{{State: fedfencev1.DeviceState_DEVICE_STATE_APP_TOO_OLD, Value: patientCount}}, readProgress(pki.RoleReviewer).GetDeviceCounts())
	progress := readProgress(pki.RoleResearcher)
	require.Empty(t, progress.GetDeviceCounts())
	require.NotContains(t, progress.String(), "app_too_old")
}

func TestReportOfAKeyWithoutAMandateAwaitsNoCommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	p, unnamedKey := c.addParticipant(), c.newPatient(protocol.Ed25519).key
	status := &fedfencev1.DeviceStatus{GrantPosition: c.getPosition(), State: fedfencev1.DeviceState_DEVICE_STATE_READY}
	// Without a majority, every report that enters the queue fails.
	c.stopFuncs[1]()
	c.stopFuncs[2]()
	signature, err := unnamedKey.Sign(protocol.EncodeMandateRequest(c.Description.ID, p.id, unnamedKey.PublicKey()))
	require.NoError(t, err)
	response, err := rpc.NewDeviceServiceClient(c.httpClients[""], c.getURL(0)).ReportDeviceStatus(c.ctx, &fedfencev1.ReportDeviceStatusRequest{
		PatientId: p.id[:], DeviceKey: unnamedKey.PublicKey(), Signature: signature, Statuses: []*fedfencev1.DeviceStatus{status},
	})
	require.NoError(t, err)
	require.False(t, response.GetIsDeferred())
}

func TestOneDeviceCannotFillTheStatusQueue(t *testing.T) {
	queue := new(statusQueue)
	for range maxBatchCount {
		require.True(t, queue.addStatuses(protocol.ID{1}, new(pendingStatuses)))
	}
	require.True(t, queue.addStatuses(protocol.ID{2}, new(pendingStatuses)))
}
