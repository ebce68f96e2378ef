package server

import (
	"time"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// policy is what the guard enforces for one procedure.
type policy struct {
	// public admits every caller, also one without a certificate.
	public bool
	// roles are admitted. The service may restrict them further, never widen them.
	roles           []pki.Role
	maxRequestBytes int
	// timeout bounds the whole call. It is unset for a stream, in which each
	// write has its own deadline.
	timeout time.Duration
	// maxConcurrentPerRole makes further calls wait. 0 means no limit. Each role
	// has its own slots, so that a researcher cannot starve the aggregators.
	maxConcurrentPerRole int64
	// servedWhileRecovering marks a procedure that needs no current state: it answers locally or is relayed.
	servedWhileRecovering bool
}

// Size limits apply to the encoded message, and allow for base64 in JSON.
const (
	smallRequestBytes = 16 << 10
	termsRequestBytes = 2 * protocol.MaxTermsSize
	batchRequestBytes = 4 << 20
	// A manifest of consent.MaxBitmapCardinality dense indexes has 2 MiB.
	manifestRequestBytes = 3 << 20
	modelRequestBytes    = tensor.MaxModelSize/3*4 + termsRequestBytes
)

const (
	shortTimeout    = 10 * time.Second
	longTimeout     = 30 * time.Second
	transferTimeout = 2 * time.Minute
)

var (
	registrars   = []pki.Role{pki.RoleRegistrar}
	researchers  = []pki.Role{pki.RoleResearcher}
	reviewers    = []pki.Role{pki.RoleReviewer}
	aggregators  = []pki.Role{pki.RoleAggregator}
	operators    = []pki.Role{pki.RoleOperator}
	auditors     = []pki.Role{pki.RoleAuditor}
	ledgers      = []pki.Role{pki.RoleLedger}
	logReaders   = []pki.Role{pki.RoleAuditor, pki.RoleOperator}
	studyReaders = []pki.Role{pki.RoleResearcher, pki.RoleReviewer, pki.RoleAuditor, pki.RoleOperator}
	modelReaders = []pki.Role{pki.RoleResearcher, pki.RoleReviewer, pki.RoleAuditor, pki.RoleOperator, pki.RoleAggregator}
)

// policies is the only source of access rules by role. A procedure that it
// does not list is refused for every caller.
var policies = map[string]policy{
	rpc.PatientServiceWriteProcedure:      {public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, servedWhileRecovering: true},
	rpc.PatientServiceWriteBatchProcedure: {public: true, maxRequestBytes: batchRequestBytes, timeout: longTimeout},
	rpc.PatientServiceGetAuditProcedure:   {public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.RegistrarServiceEnrollPatientsProcedure:   {roles: registrars, maxRequestBytes: 256 << 10, timeout: longTimeout},
	rpc.RegistrarServiceRevokePatientProcedure:    {roles: registrars, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.RegistrarServiceRotatePatientKeyProcedure: {roles: registrars, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.EnrollmentServiceIssueEnrollmentCodeProcedure:  {roles: registrars, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.EnrollmentServiceIssueEnrollmentCodesProcedure: {roles: registrars, maxRequestBytes: 64 << 10, timeout: shortTimeout},
	rpc.EnrollmentServiceRedeemEnrollmentCodeProcedure: {public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.DeviceServiceListDeviceMandatesProcedure: {public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.ProgressServiceGetRoundProgressProcedure: {roles: studyReaders, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, maxConcurrentPerRole: 8},

	rpc.StudyServiceCreateStudyProcedure:     {roles: researchers, maxRequestBytes: modelRequestBytes, timeout: transferTimeout, maxConcurrentPerRole: 4},
	rpc.StudyServiceAmendTermsProcedure:      {roles: researchers, maxRequestBytes: termsRequestBytes, timeout: shortTimeout, maxConcurrentPerRole: 2},
	rpc.StudyServiceSetStudyStateProcedure:   {roles: researchers, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceRollBackStudyProcedure:   {roles: researchers, maxRequestBytes: smallRequestBytes, timeout: transferTimeout, maxConcurrentPerRole: 2},
	rpc.StudyServiceExcludeMandatesProcedure: {roles: researchers, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, maxConcurrentPerRole: 2},
	rpc.StudyServiceRequestQueryProcedure:    {roles: researchers, maxRequestBytes: termsRequestBytes, timeout: shortTimeout, maxConcurrentPerRole: 2},
	rpc.StudyServiceReviewStudyProcedure:     {roles: reviewers, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceGetClusterInfoProcedure:  {public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceListTermsProcedure:       {public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceListStudiesProcedure:     {public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceGetStudyProcedure:        {public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceGetVersionProcedure:      {roles: studyReaders, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, maxConcurrentPerRole: 256},
	rpc.StudyServiceListVersionsProcedure:    {roles: studyReaders, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, maxConcurrentPerRole: 64},
	rpc.StudyServiceListRoundsProcedure:      {roles: studyReaders, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, maxConcurrentPerRole: 64},
	rpc.StudyServiceGetModelProcedure:        {roles: modelReaders, maxRequestBytes: smallRequestBytes, timeout: transferTimeout, maxConcurrentPerRole: 4},
	rpc.StudyServiceWatchRoundsProcedure:     {roles: studyReaders, maxRequestBytes: smallRequestBytes, maxConcurrentPerRole: 1024},

	rpc.RoundServiceFollowProcedure:     {roles: aggregators, maxRequestBytes: smallRequestBytes},
	rpc.RoundServiceHeartbeatProcedure:  {roles: aggregators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.RoundServiceCommitProcedure:     {roles: aggregators, maxRequestBytes: manifestRequestBytes, timeout: shortTimeout},
	rpc.RoundServiceHoldProcedure:       {roles: aggregators, maxRequestBytes: manifestRequestBytes, timeout: shortTimeout},
	rpc.RoundServiceStageModelProcedure: {roles: aggregators, maxRequestBytes: modelstore.MaxDerivationBytes, timeout: transferTimeout},

	rpc.OperatorServiceGetReplicaStatusProcedure: {roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, servedWhileRecovering: true},
	rpc.OperatorServiceGetClusterStatusProcedure: {roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.OperatorServiceAddMemberProcedure:        {roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.OperatorServiceRemoveMemberProcedure:     {roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.OperatorServiceRevokeCredentialProcedure:       {roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.OperatorServiceRegisterCredentialProcedure:     {roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.OperatorServiceMarkBenchmarkClusterProcedure:   {roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.OperatorServiceListRevokedCredentialsProcedure: {roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.SecurityServiceRotateSecretProcedure:    {roles: operators, maxRequestBytes: batchRequestBytes, timeout: shortTimeout},
	rpc.SecurityServiceGetNodeTrustProcedure:    {roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.SecurityServiceListAccessesProcedure:    {roles: logReaders, maxRequestBytes: smallRequestBytes, timeout: longTimeout, maxConcurrentPerRole: 2},
	rpc.SecurityServiceListMemberNamesProcedure: {roles: logReaders, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.SecurityServiceReportBackupProcedure:    {roles: auditors, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.ReceiptServiceGetReceiptProcedure:        {public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.ReceiptServiceGetVersionReceiptProcedure: {roles: studyReaders, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, maxConcurrentPerRole: 16},
	rpc.ReceiptServiceGetCheckpointProcedure:     {public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.AuditorServiceExportRecordsProcedure: {roles: auditors, maxRequestBytes: smallRequestBytes, maxConcurrentPerRole: 4},

	rpc.ModelTransferServiceStageInitialModelProcedure: {roles: ledgers, maxRequestBytes: modelRequestBytes, timeout: transferTimeout},
	rpc.ModelTransferServiceFetchSegmentProcedure:      {roles: ledgers, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, maxConcurrentPerRole: 8, servedWhileRecovering: true},
	rpc.ModelTransferServiceFetchModelProcedure:        {roles: ledgers, maxRequestBytes: smallRequestBytes, timeout: transferTimeout, maxConcurrentPerRole: 8, servedWhileRecovering: true},
}
