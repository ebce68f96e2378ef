package server

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestReadIsRepeatedOnlyIfAnActiveMandateHasExpired(t *testing.T) {
	s, patient := startSingleReplica(t)
	listReadTimes := func(expiryMs int64) (timesMs []int64) {
		_, err := readMandates(t.Context(), s, func(nowMs int64) (int64, error) {
			timesMs = append(timesMs, nowMs)
			return expiryMs, nil
		}, func(expiryMs int64) []int64 { return []int64{expiryMs} })
		require.NoError(t, err)
		return timesMs
	}
	require.Len(t, listReadTimes(time.Now().Add(time.Hour).UnixMilli()), 1)

	// The committed time of an idle ledger lags as it does behind a slow disk.
	expiryMs := time.Now().UnixMilli() + 2*consent.MaxClockOffsetMs
	patient.c.waitUntil(func() bool { return consent.IsExpired(expiryMs, s.estimateTimeMs()) })
	timesMs := listReadTimes(expiryMs)
	require.True(t, consent.IsExpired(expiryMs, timesMs[len(timesMs)-1]))
}

func (c *testCluster) listAccesses(role pki.Role, request *fedfencev1.ListAccessesRequest) []*fedfencev1.Access {
	request.Role = string(role)
	return callWithRetries(c, rpc.NewSecurityServiceClient(c.httpClients[pki.RoleAuditor], c.getURL(0)).ListAccesses, request).GetAccesses()
}

func TestStoppedLedgerTimeBlocksNoReadAndHidesNoAccess(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	participant, other := c.addParticipant(), c.newPatient(protocol.Ed25519)
	c.enrollPatients(other)
	for _, stopNode := range c.stopFuncs {
		stopNode()
	}
	// No two clocks agree, and each is past the mandate's expiry.
	for index := range replicaCount {
		config := c.LoadNode(t, c.Ledgers[index].Name)
		config.ClockOffset = 2*time.Hour + time.Duration(index)*time.Minute
		c.startNode(index, config)
	}
	newRequest := func(patient testPatient) *fedfencev1.GetAuditRequest {
		return &fedfencev1.GetAuditRequest{Subject: &fedfencev1.GetAuditRequest_PatientId{PatientId: patient.id[:]}}
	}
	registrar := c.connectAs(pki.RoleRegistrar, 0)
	callWithRetries(c, registrar.GetAudit, newRequest(other))
	require.NotEmpty(t, c.listAccesses(pki.RoleRegistrar, &fedfencev1.ListAccessesRequest{FromMs: time.Now().Add(time.Hour).UnixMilli()}))

	// A client revokes the mandates that it finds active, and these clocks may be wrong.
	fetchTimeMs := func() int64 {
		return callWithRetries(c, registrar.GetClusterInfo, new(fedfencev1.GetClusterInfoRequest)).GetCluster().GetTimeMs()
	}
	stoppedTimeMs := fetchTimeMs()
	require.LessOrEqual(t, stoppedTimeMs, time.Now().UnixMilli())
	audit, err := registrar.GetAudit(c.ctx, newRequest(participant))
	require.NoError(t, err)
	require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_ACTIVE, audit.GetMandates()[0].GetState())
	signature, err := participant.key.Sign(protocol.EncodeMandateRequest(c.Description.ID, participant.id, participant.key.PublicKey()))
	require.NoError(t, err)
	listed, err := rpc.NewDeviceServiceClient(c.httpClients[""], c.getURL(0)).ListDeviceMandates(c.ctx,
		&fedfencev1.ListDeviceMandatesRequest{PatientId: participant.id[:], DeviceKey: participant.key.PublicKey(), Signature: signature})
	require.NoError(t, err)
	require.Len(t, listed.GetMandates(), 1)
	_, err = c.sendWrite(0, participant.signRevocation())
	require.NoError(t, err)
	require.Equal(t, stoppedTimeMs, fetchTimeMs())
}

func TestVersionReceiptWithoutAManifestHasAnAccessEntry(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	for role, resource := range map[pki.Role]string{pki.RoleResearcher: protocol.ResourceReceipt, pki.RoleOperator: protocol.ResourceReceipt, pki.RoleReviewer: protocol.ResourceManifest} {
		require.Empty(t, c.listAccesses(role, &fedfencev1.ListAccessesRequest{Resource: resource}), role)
		callWithRetries(c, rpc.NewReceiptServiceClient(c.httpClients[role], c.getURL(0)).GetVersionReceipt, &fedfencev1.GetVersionReceiptRequest{StudyId: 1})
		require.NotEmpty(t, c.listAccesses(role, &fedfencev1.ListAccessesRequest{Resource: resource}), role)
	}
}

func TestEveryStaffRoleRetainsTheAccessesOfEachReader(t *testing.T) {
	logs := newAccessLogs(&node.Config{DataDirectory: t.TempDir(), AccessLogBytes: 32 << 10})
	for _, role := range pki.ClientRoles {
		log, reader := logs[role], string(role)+"/first"
		require.NoError(t, log.AppendEntry(&fedfencev1.Access{Reader: reader}))
		for range 400 {
			require.NoError(t, log.AppendEntry(&fedfencev1.Access{Reader: string(role) + "/second", PatientId: strings.Repeat("0", 64)}))
		}
		require.NoError(t, log.Close())
		numbers, err := log.ListFileNumbers()
		require.NoError(t, err)
		require.NotContains(t, numbers, uint64(1))
		page, err := log.ReadPage(&fedfencev1.ListAccessesRequest{Reader: reader})
		require.NoError(t, err)
		require.Len(t, page.GetAccesses(), 1, role)
	}
}

func TestKnownBugAttemptFromBelowClusterVersion4CommitsAfterItsCodeWasRejected(t *testing.T) {
	s, patient := startSingleReplica(t)
	key := patient.c.newPatient(protocol.Ed25519).key.PublicKey()
	code := enrollmentCode{registrar: "registrar", patient: patient.id, expirySeconds: 1}
	_, err := enrollmentService{s}.registerKey(t.Context(), code, 0, 2, key)
	require.ErrorContains(t, err, "expired")

	// These are the commands of a first attempt that passed the check before the expiry.
	_, err = s.commitAsCaller(patient.c.ctx, code.buildCommand(statemachine.ArchiveClusterVersion, 0, 2, key))
	require.ErrorContains(t, err, "expired")
	_, err = s.commitAsCaller(patient.c.ctx, code.buildCommand(statemachine.ArchiveClusterVersion-1, 0, 2, key))
	require.NoError(t, err, "if the attempt is now rejected, update expired-code-rejection-replaces-key.md")
}

func TestAttemptThatOutlastsItsCodeReportsTheKeyOfAnEarlierAttempt(t *testing.T) {
	s, patient := startSingleReplica(t)
	service, key := enrollmentService{s}, patient.c.newPatient(protocol.Ed25519).key.PublicKey()
	code := enrollmentCode{registrar: "registrar", patient: patient.id, expirySeconds: uint32(time.Now().Add(time.Hour).Unix())}
	_, err := service.registerKey(t.Context(), code, 0, 2, key)
	require.NoError(t, err)

	// The second attempt read generation 1 before the first committed, and then finds the code expired.
	code.expirySeconds = 1
	code.mac = code.computeMAC(service.deriveCodeKey(code.registrar), 2)
	patient.c.waitUntil(func() bool { return s.awaitNewEntry(t.Context()) == nil && s.ledger.GetKeyGeneration(patient.id) == 2 })
	generation, err := service.registerKey(t.Context(), code, 0, 2, key)
	require.NoError(t, err)
	require.EqualValues(t, 2, generation)
	_, err = service.registerKey(t.Context(), code, 0, 2, patient.key.PublicKey())
	require.ErrorContains(t, err, "used with another key")
}
