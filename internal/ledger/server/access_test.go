package server

import (
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// expectedRoles restates the documented access rules by service or by method,
// independently of policies.
var expectedRoles = map[protoreflect.Name]string{
	"PatientService": "public", "RegistrarService": "registrar", "RoundService": "aggregator",
	"OperatorService": "operator", "RecoveryService": "operator", "AuditorService": "auditor", "ModelTransferService": "ledger",
	"CreateStudy": "researcher", "AmendTerms": "researcher", "SetStudyState": "researcher", "RequestQuery": "researcher",
	"IssueEnrollmentCode": "registrar", "RedeemEnrollmentCode": "public", "DeviceService": "public",
	"ProgressService": "researcher reviewer auditor operator",
	"ListStudies":     "public", "GetStudy": "public", "ListTerms": "public", "GetClusterInfo": "public", "ReviewStudy": "reviewer",
	"GetVersion": "researcher reviewer auditor operator", "ListVersions": "researcher reviewer auditor operator",
	"ListRounds": "researcher reviewer auditor operator", "WatchRounds": "researcher reviewer auditor operator",
	"GetReceipt": "public", "GetCheckpoint": "public", "GetVersionReceipt": "researcher reviewer auditor operator",
	"ListMissingHistory": "ledger", "ListLostHistory": "operator", "RepairHistory": "ledger operator", "CheckHistory": "ledger operator", "AcceptHistoryLoss": "operator",
	"GetModel":             "researcher reviewer auditor operator aggregator",
	"IssueEnrollmentCodes": "registrar", "CancelInvitations": "registrar", "RotateSecret": "operator", "GetNodeTrust": "operator", "ReportBackup": "auditor",
	"WatchRecords": "witness", "ReportWitness": "witness", "GetWitnessStatus": "operator",
	"GetArchiveKey": "auditor", "ReportReplay": "operator",
	"ListAccesses": "auditor operator", "ListMemberNames": "auditor operator", "RollBackStudy": "researcher", "ExcludeMandates": "reviewer",
}

func listProcedures() map[string]protoreflect.MethodDescriptor {
	procedures := make(map[string]protoreflect.MethodDescriptor)
	protoregistry.GlobalFiles.RangeFilesByPackage("fedfence.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			if service.Name() == "AggregatorService" {
				continue // Aggregators serve it to each other.
			}
			for j := range service.Methods().Len() {
				method := service.Methods().Get(j)
				procedures[fmt.Sprintf("/%s/%s", service.FullName(), method.Name())] = method
			}
		}
		return true
	})
	return procedures
}

// callWithEmptyRequest returns the error of a call, or of a stream's first message.
func (c *testCluster) callWithEmptyRequest(role pki.Role, procedure string, isStream bool) error {
	client := connect.NewClient[emptypb.Empty, emptypb.Empty](c.httpClients[role], c.getURL(0)+procedure)
	if !isStream {
		_, err := client.CallUnary(c.ctx, connect.NewRequest(&emptypb.Empty{}))
		return err
	}
	stream, err := client.CallServerStream(c.ctx, connect.NewRequest(&emptypb.Empty{}))
	if err != nil {
		return err
	}
	defer stream.Close()
	stream.Receive()
	return stream.Err()
}

func TestEveryProcedureAdmitsExactlyItsRoles(t *testing.T) {
	c := startCluster(t)
	procedures := listProcedures()
	require.ElementsMatch(t, slices.Collect(maps.Keys(procedures)), slices.Collect(maps.Keys(limits.Policies)))
	for procedure, method := range procedures {
		roles := strings.Fields(expectedRoles[method.Parent().Name()] + " " + expectedRoles[method.Name()])
		require.NotEmpty(t, roles, procedure)
		require.Positive(t, limits.Policies[procedure].MaxRequestBytes, procedure)
		require.Equal(t, method.IsStreamingServer(), limits.Policies[procedure].Timeout == 0, procedure)
		for _, role := range allRoles {
			err := c.callWithEmptyRequest(role, procedure, method.IsStreamingServer())
			code, description := connect.CodeOf(err), fmt.Sprintf("%s as %q: %v", procedure, role, err)
			switch {
			case roles[0] == "public" || slices.Contains(roles, string(role)):
				require.NotContains(t, []connect.Code{connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeUnimplemented}, code, description)
			case role == "":
				require.Equal(t, connect.CodeUnauthenticated, code, description)
			default:
				require.Equal(t, connect.CodePermissionDenied, code, description)
			}
		}
	}
	require.Equal(t, connect.CodeUnimplemented, connect.CodeOf(c.callWithEmptyRequest(pki.RoleOperator, "/fedfence.v1.OperatorService/Unknown", false)))

	_, err := c.connectAs(pki.RoleAggregator, 0).Commit(c.ctx, &fedfencev1.CommitRequest{Command: &fedfencev1.Command{
		RequestId: newRequestID(), Kind: &fedfencev1.Command_RegistrarRevoke{RegistrarRevoke: &fedfencev1.RegistrarRevoke{PatientId: newRequestID()}},
	}})
	requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT")
	require.Zero(t, c.getPosition())
}

func (c *testCluster) dialTLS(role pki.Role, alpn string) *tls.Conn {
	config := c.NewHTTPClient(c.t, role, pki.RoleLedger).Transport.(*http.Transport).TLSClientConfig
	config.NextProtos = []string{alpn}
	conn, err := tls.Dial("tcp", c.Ledgers[0].Address, config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(c.t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	return conn
}

func TestRaftStreamIsClosedForOtherRoles(t *testing.T) {
	c := startCluster(t)
	for _, role := range allRoles {
		if role != pki.RoleLedger {
			data, err := io.ReadAll(c.dialTLS(role, replica.ALPN))
			require.NoError(t, err, role)
			require.Empty(t, data, role)
		}
	}
}

func TestResearcherAccessesOnlyOwnStudies(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	c.openRound()
	other, terms := c.connectAsOtherResearcher(), c.newStudyRequest().GetTerms()
	terms.Version = 2
	requireNotOwner := func(_ any, err error) {
		t.Helper()
		requireRejection(t, err, connect.CodePermissionDenied, "NOT_OWNER")
	}
	requireNotOwner(other.GetVersion(c.ctx, &fedfencev1.GetVersionRequest{StudyId: 1}))
	requireNotOwner(other.ListVersions(c.ctx, &fedfencev1.ListVersionsRequest{StudyId: 1}))
	requireNotOwner(other.ListRounds(c.ctx, &fedfencev1.ListRoundsRequest{StudyId: 1}))
	requireNotOwner(other.GetModel(c.ctx, &fedfencev1.GetModelRequest{StudyId: 1, Version: new(uint64(0))}))
	requireNotOwner(other.AmendTerms(c.ctx, &fedfencev1.AmendTermsRequest{RequestId: newRequestID(), StudyId: 1, Terms: terms}))
	requireNotOwner(other.AmendTerms(c.ctx, &fedfencev1.AmendTermsRequest{StudyId: 1, Terms: terms, DryRun: true}))
	query := &fedfencev1.Query{Kind: "statistics/1", Definition: []byte("{}"), ValueCount: 1}
	requireNotOwner(other.RequestQuery(c.ctx, &fedfencev1.RequestQueryRequest{RequestId: newRequestID(), StudyId: 1, Query: query}))
	requireNotOwner(other.SetStudyState(c.ctx, &fedfencev1.SetStudyStateRequest{RequestId: newRequestID(), StudyId: 1, State: fedfencev1.StudyState_STUDY_STATE_CLOSED}))
	for expectedCount, caller := range []services{other, c.connectAs(pki.RoleResearcher, 0)} {
		stream, err := caller.WatchRounds(c.ctx, &fedfencev1.WatchRoundsRequest{})
		require.NoError(t, err)
		require.True(t, stream.Receive(), stream.Err())
		require.Len(t, stream.Msg().GetRounds(), expectedCount)
		require.NoError(t, stream.Close())
	}
}

func TestNoCallerLearnsMembershipOfAnotherPatient(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	member, nonMember, unknown := c.addParticipant(), c.newPatient(protocol.Ed25519), c.newPatient(protocol.Ed25519)
	c.enrollPatients(nonMember)
	var answers [][]string
	for _, subject := range []testPatient{member, nonMember, unknown} {
		caller := c.newPatient(protocol.Ed25519)
		caller.id = subject.id
		var errs []string
		recordError := func(_ any, err error) {
			require.Error(t, err)
			errs = append(errs, err.Error())
		}
		recordError(c.sendWrite(0, caller.signGrant(0)))
		recordError(c.sendWrite(0, caller.signRevocation()))
		recordError(c.getAudit(0, caller.signAuditRequest()))
		for _, role := range []pki.Role{"", pki.RoleResearcher, pki.RoleOperator, pki.RoleAggregator, pki.RoleLedger} {
			recordError(c.connectAs(role, 0).GetAudit(c.ctx, &fedfencev1.GetAuditRequest{Subject: &fedfencev1.GetAuditRequest_PatientId{PatientId: subject.id[:]}}))
		}
		answers = append(answers, errs)
	}
	require.Equal(t, answers[0], answers[1])
	require.Equal(t, answers[0], answers[2])
	for _, role := range []pki.Role{pki.RoleRegistrar, pki.RoleAuditor} {
		audit, err := c.connectAs(role, 2).GetAudit(c.ctx, &fedfencev1.GetAuditRequest{Subject: &fedfencev1.GetAuditRequest_PatientId{PatientId: member.id[:]}})
		require.NoError(t, err)
		require.Len(t, audit.GetMandates(), 1)
	}
}
