package acceptance

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var (
	allRoles = []pki.Role{noRole, pki.RoleLedger, pki.RoleAggregator, pki.RoleOperator, pki.RoleRegistrar, pki.RoleResearcher, pki.RoleAuditor, pki.RoleReviewer, pki.RoleWitness}
	readers  = []pki.Role{pki.RoleResearcher, pki.RoleAuditor, pki.RoleOperator, pki.RoleReviewer}
	// allowedRoles is by method name, or else by service name.
	allowedRoles = map[protoreflect.Name][]pki.Role{
		"PatientService": allRoles, "ListStudies": allRoles, "GetStudy": allRoles, "ListTerms": allRoles, "GetClusterInfo": allRoles, "ReviewStudy": {pki.RoleReviewer},
		"StudyService": {pki.RoleResearcher}, "GetModel": append([]pki.Role{pki.RoleAggregator}, readers...),
		"GetVersion": readers, "ListVersions": readers, "ListRounds": readers, "WatchRounds": readers, "ExcludeMandates": {pki.RoleReviewer},
		"RegistrarService": {pki.RoleRegistrar}, "OperatorService": {pki.RoleOperator}, "AuditorService": {pki.RoleAuditor},
		"RoundService": {pki.RoleAggregator}, "AggregatorService": {pki.RoleAggregator}, "ModelTransferService": {pki.RoleLedger},
		"EnrollmentService": {pki.RoleRegistrar}, "RedeemEnrollmentCode": allRoles, "DeviceService": allRoles,
		"SecurityService": {pki.RoleOperator}, "ReportBackup": {pki.RoleAuditor}, "GetArchiveKey": {pki.RoleAuditor}, "ReportReplay": {pki.RoleOperator},
		"ListAccesses": {pki.RoleAuditor, pki.RoleOperator}, "ListMemberNames": {pki.RoleAuditor, pki.RoleOperator},
		"HistoryService": {pki.RoleOperator}, "RecoveryService": {pki.RoleOperator}, "ListMissingHistory": {pki.RoleLedger},
		"CheckHistory": {pki.RoleOperator, pki.RoleLedger}, "RepairHistory": {pki.RoleOperator, pki.RoleLedger},
		"ProgressService": readers, "GetProgress": {pki.RoleLedger, pki.RoleAggregator}, "ReceiptService": allRoles, "GetVersionReceipt": readers,
		"WitnessService": {pki.RoleWitness}, "GetWitnessStatus": {pki.RoleOperator},
	}
)

// listMethods reads the API's descriptors, so that a new method cannot be forgotten.
func listMethods() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("fedfence.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			for j := range file.Services().Get(i).Methods().Len() {
				methods = append(methods, file.Services().Get(i).Methods().Get(j))
			}
		}
		return true
	})
	return methods
}

func TestEveryCallRefusesMissingAndWrongRoles(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	settings, err := node.LoadSettings(provision.GetNodePath(e.Directory, "aggregator-0"))
	require.NoError(t, err)
	methods := listMethods()
	require.NotEmpty(t, methods)
	for _, role := range allRoles {
		httpClient := e.newHTTPClient(role)
		for _, method := range methods {
			service, address := method.Parent(), e.Description.Ledgers[0].Address
			if service.Name() == "AggregatorService" {
				address = settings.PeerAddress
			}
			caller := connect.NewClient[emptypb.Empty, emptypb.Empty](httpClient, "https://"+address+"/"+string(service.FullName())+"/"+string(method.Name()))
			if method.IsStreamingServer() {
				stream, streamErr := caller.CallServerStream(e.Context, connect.NewRequest(&emptypb.Empty{}))
				require.NoError(t, streamErr)
				stream.Receive()
				err = stream.Err()
				_ = stream.Close()
			} else {
				_, err = caller.CallUnary(e.Context, connect.NewRequest(&emptypb.Empty{}))
			}
			allowed, ok := allowedRoles[method.Name()]
			if !ok {
				allowed = allowedRoles[service.Name()]
			}
			isDenied := connect.CodeOf(err) == connect.CodePermissionDenied || connect.CodeOf(err) == connect.CodeUnauthenticated
			require.Equal(t, !slices.Contains(allowed, role), isDenied, "%s with role %q: %v", method.FullName(), role, err)
		}
	}
}

func TestResearcherCannotUseAnotherResearchersStudy(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	other := e.newNamedClient(pki.Identity{Role: pki.RoleResearcher, Name: "other"})
	_, modelErr := other.GetModel(e.Context, e.study.GetId(), 0)
	_, versionErr := other.GetVersion(e.Context, e.study.GetId(), 0)
	_, stateErr := other.SetStudyState(e.Context, e.study.GetId(), fedfencev1.StudyState_STUDY_STATE_CLOSED, 0)
	for _, err := range []error{modelErr, versionErr, stateErr} {
		require.True(t, client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_NOT_OWNER), "%v", err)
	}
}

func TestNoCallerLearnsOfAnotherPatient(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	member, outsider := e.addMember(protocol.Ed25519), e.enrollPatient(protocol.Ed25519)
	researcher := fedfencev1connect.NewPatientServiceClient(e.newHTTPClient(pki.RoleResearcher), "https://"+e.Description.Ledgers[0].Address)
	// probe tries every call that names a patient, with a key that is not the patient's.
	probe := func(id protocol.PatientID) (messages []string) {
		key, err := protocol.GenerateKey(protocol.Ed25519)
		require.NoError(t, err)
		impostor := e.Public.NewPatient(id, key)
		_, grantErr := impostor.Grant(e.Context, e.newGrantRequest(member))
		_, revokeErr := impostor.Revoke(e.Context, e.study.GetId())
		_, auditErr := impostor.GetAudit(e.Context)
		_, roleErr := researcher.GetAudit(e.Context, &fedfencev1.GetAuditRequest{Subject: &fedfencev1.GetAuditRequest_PatientId{PatientId: id[:]}})
		for _, err := range []error{grantErr, revokeErr, auditErr, roleErr} {
			require.Error(t, err)
			messages = append(messages, err.Error())
		}
		return messages
	}
	require.Equal(t, probe(member.id), probe(outsider.id))
	require.Equal(t, probe(member.id), probe(protocol.NewID()))
}

func TestBadWriteIsRejectedAndChangesNothing(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	service := fedfencev1connect.NewPatientServiceClient(e.newHTTPClient(noRole), "https://"+e.Description.Ledgers[0].Address)
	for _, algorithm := range []protocol.Algorithm{protocol.Ed25519, protocol.P256} {
		p := e.enrollPatient(algorithm)
		grant, err := p.SignGrant(e.newGrantRequest(p))
		require.NoError(t, err)
		delayed, err := p.SignGrant(e.newGrantRequest(p))
		require.NoError(t, err)
		receipt, err := p.Send(e.Context, grant)
		require.NoError(t, err)
		_, err = p.Revoke(e.Context, e.study.GetId())
		require.NoError(t, err)
		before, err := p.GetAudit(e.Context)
		require.NoError(t, err)

		valid, err := p.SignGrant(e.newGrantRequest(p))
		require.NoError(t, err)
		foreign, err := client.Sign(&protocol.Revocation{Header: protocol.Header{Patient: p.id, KeyGeneration: 1}}, p.key)
		require.NoError(t, err)
		for expected, write := range map[string]*fedfencev1.SignedPayload{
			"signature":         {Payload: valid.GetPayload(), Signature: grant.GetSignature()},
			"truncated":         {Payload: valid.GetPayload()[:100], Signature: valid.GetSignature()},
			"trailing":          {Payload: append(bytes.Clone(valid.GetPayload()), 0), Signature: valid.GetSignature()},
			"larger than":       {Payload: make([]byte, 16<<10+1), Signature: valid.GetSignature()},
			"cluster":           foreign,
			"previous position": delayed,
		} {
			_, err := service.Write(e.Context, &fedfencev1.WriteRequest{Write: write})
			require.ErrorContains(t, err, expected)
		}
		replayed, err := service.Write(e.Context, &fedfencev1.WriteRequest{Write: grant})
		require.NoError(t, err)
		require.True(t, proto.Equal(receipt, replayed.GetReceipt()))
		after, err := p.GetAudit(e.Context)
		require.NoError(t, err)
		after.Cluster.TimeMs = before.GetCluster().GetTimeMs()
		require.True(t, proto.Equal(before, after), "before: %v\nafter: %v", before, after)
	}
}

func TestUncommittedModelIsNotReadable(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	e.resumeStudy()
	url, candidate := "https://"+e.Description.Ledgers[0].Address, []byte("candidate")
	rounds := fedfencev1connect.NewRoundServiceClient(e.newHTTPClient(pki.RoleAggregator), url)
	e.WaitUntil("a candidate is staged", func() bool {
		study, err := e.Public.GetStudy(e.Context, e.study.GetId())
		require.NoError(t, err)
		_, err = rounds.StageModel(e.Context, &fedfencev1.StageModelRequest{StudyId: study.GetId(), Round: study.GetLastRound().GetNumber(), Model: candidate})
		return err == nil
	})
	for _, role := range allowedRoles["GetModel"] {
		_, err := e.newClient(role).GetModel(e.Context, e.study.GetId(), 1)
		require.True(t, client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND), "%v", err)
		head, err := e.newClient(role).GetModel(e.Context, e.study.GetId(), client.HeadVersion)
		require.NoError(t, err)
		require.Equal(t, protocol.Hash(e.study.GetHeadModelHash()), sha256.Sum256(head.GetModel()))
	}
	peers := fedfencev1connect.NewModelTransferServiceClient(e.newHTTPClient(pki.RoleLedger), url)
	_, err := peers.FetchModel(e.Context, &fedfencev1.FetchModelRequest{StudyId: e.study.GetId(), Version: 1})
	require.Error(t, err)
}
