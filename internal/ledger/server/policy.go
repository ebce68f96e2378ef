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
	// lane has the slots and the memory for which the call competes.
	lane *lane
	// public admits every caller, also one without a certificate.
	public bool
	// roles are admitted. The service may restrict them further, never widen them.
	roles           []pki.Role
	maxRequestBytes int
	// timeout bounds the whole call. It is unset for a stream, in which each
	// write has its own deadline.
	timeout time.Duration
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
	repairers    = []pki.Role{pki.RoleOperator, pki.RoleLedger}
	logReaders   = []pki.Role{pki.RoleAuditor, pki.RoleOperator}
	studyReaders = []pki.Role{pki.RoleResearcher, pki.RoleReviewer, pki.RoleAuditor, pki.RoleOperator}
	modelReaders = []pki.Role{pki.RoleResearcher, pki.RoleReviewer, pki.RoleAuditor, pki.RoleOperator, pki.RoleAggregator}
)

// policies is the only source of access rules by role. A procedure that it
// does not list is refused for every caller.
var policies = map[string]policy{
	rpc.PatientServiceWriteProcedure:      {lane: consentLane, public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, servedWhileRecovering: true},
	rpc.PatientServiceWriteBatchProcedure: {lane: consentLane, public: true, maxRequestBytes: batchRequestBytes, timeout: longTimeout},
	rpc.PatientServiceGetAuditProcedure:   {lane: patientLane, public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.RegistrarServiceEnrollPatientsProcedure:   {lane: commandLane, roles: registrars, maxRequestBytes: 256 << 10, timeout: longTimeout},
	rpc.RegistrarServiceRevokePatientProcedure:    {lane: consentLane, roles: registrars, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.RegistrarServiceRotatePatientKeyProcedure: {lane: consentLane, roles: registrars, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.EnrollmentServiceIssueEnrollmentCodeProcedure:  {lane: lookupLane, roles: registrars, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.EnrollmentServiceIssueEnrollmentCodesProcedure: {lane: scanLane, roles: registrars, maxRequestBytes: 64 << 10, timeout: shortTimeout},
	rpc.EnrollmentServiceRedeemEnrollmentCodeProcedure: {lane: consentLane, public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.DeviceServiceListDeviceMandatesProcedure: {lane: deviceLane, public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.ProgressServiceGetRoundProgressProcedure: {lane: transferLane, roles: studyReaders, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.StudyServiceCreateStudyProcedure:     {lane: commandLane, roles: researchers, maxRequestBytes: modelRequestBytes, timeout: transferTimeout},
	rpc.StudyServiceAmendTermsProcedure:      {lane: commandLane, roles: researchers, maxRequestBytes: termsRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceSetStudyStateProcedure:   {lane: commandLane, roles: researchers, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceRollBackStudyProcedure:   {lane: transferLane, roles: researchers, maxRequestBytes: smallRequestBytes, timeout: transferTimeout},
	rpc.StudyServiceExcludeMandatesProcedure: {lane: commandLane, roles: reviewers, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceRequestQueryProcedure:    {lane: transferLane, roles: researchers, maxRequestBytes: termsRequestBytes, timeout: transferTimeout},
	rpc.StudyServiceReviewStudyProcedure:     {lane: commandLane, roles: reviewers, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceGetClusterInfoProcedure:  {lane: lookupLane, public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceListTermsProcedure:       {lane: scanLane, public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceListStudiesProcedure:     {lane: scanLane, public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceGetStudyProcedure:        {lane: lookupLane, public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceGetVersionProcedure:      {lane: lookupLane, roles: studyReaders, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceListVersionsProcedure:    {lane: scanLane, roles: studyReaders, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceListRoundsProcedure:      {lane: scanLane, roles: studyReaders, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.StudyServiceGetModelProcedure:        {lane: transferLane, roles: modelReaders, maxRequestBytes: smallRequestBytes, timeout: transferTimeout},
	rpc.StudyServiceWatchRoundsProcedure:     {lane: lookupLane, roles: studyReaders, maxRequestBytes: smallRequestBytes},

	rpc.RoundServiceFollowProcedure:     {lane: nodeLane, roles: aggregators, maxRequestBytes: smallRequestBytes},
	rpc.RoundServiceWatchLoadProcedure:  {lane: nodeLane, roles: aggregators, maxRequestBytes: smallRequestBytes},
	rpc.RoundServiceHeartbeatProcedure:  {lane: nodeLane, roles: aggregators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, servedWhileRecovering: true},
	rpc.RoundServiceCommitProcedure:     {lane: nodeLane, roles: aggregators, maxRequestBytes: manifestRequestBytes, timeout: shortTimeout},
	rpc.RoundServiceHoldProcedure:       {lane: nodeLane, roles: aggregators, maxRequestBytes: manifestRequestBytes, timeout: shortTimeout},
	rpc.RoundServiceStageModelProcedure: {lane: nodeLane, roles: aggregators, maxRequestBytes: modelstore.MaxDerivationBytes, timeout: transferTimeout},

	rpc.OperatorServiceGetReplicaStatusProcedure: {lane: statusLane, roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, servedWhileRecovering: true},
	rpc.OperatorServiceGetClusterStatusProcedure: {lane: statusLane, roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.OperatorServiceAddMemberProcedure:        {lane: commandLane, roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.OperatorServiceRemoveMemberProcedure:     {lane: commandLane, roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.OperatorServiceRevokeCredentialProcedure:       {lane: commandLane, roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.OperatorServiceRegisterCredentialProcedure:     {lane: commandLane, roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.OperatorServiceMarkBenchmarkClusterProcedure:   {lane: commandLane, roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.OperatorServiceListRevokedCredentialsProcedure: {lane: scanLane, roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.SecurityServiceRotateSecretProcedure:    {lane: commandLane, roles: operators, maxRequestBytes: batchRequestBytes, timeout: shortTimeout},
	rpc.SecurityServiceGetNodeTrustProcedure:    {lane: lookupLane, roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.SecurityServiceListAccessesProcedure:    {lane: scanLane, roles: logReaders, maxRequestBytes: smallRequestBytes, timeout: longTimeout},
	rpc.SecurityServiceListMemberNamesProcedure: {lane: lookupLane, roles: logReaders, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.SecurityServiceReportBackupProcedure:    {lane: statusLane, roles: auditors, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.ReceiptServiceGetReceiptProcedure:        {lane: patientLane, public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.ReceiptServiceGetVersionReceiptProcedure: {lane: scanLane, roles: studyReaders, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.ReceiptServiceGetCheckpointProcedure:     {lane: lookupLane, public: true, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.HistoryServiceListMissingHistoryProcedure: {lane: statusLane, roles: ledgers, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, servedWhileRecovering: true},
	rpc.HistoryServiceListLostHistoryProcedure:    {lane: statusLane, roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.HistoryServiceAcceptHistoryLossProcedure:  {lane: commandLane, roles: operators, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},
	rpc.HistoryServiceRepairHistoryProcedure:      {lane: transferLane, roles: repairers, maxRequestBytes: maxRepairBytes, timeout: transferTimeout},
	rpc.HistoryServiceCheckHistoryProcedure:       {lane: transferLane, roles: repairers, maxRequestBytes: smallRequestBytes, timeout: shortTimeout},

	rpc.AuditorServiceExportSnapshotProcedure: {lane: scanLane, roles: auditors, maxRequestBytes: smallRequestBytes},
	rpc.AuditorServiceExportRecordsProcedure:  {lane: scanLane, roles: auditors, maxRequestBytes: smallRequestBytes},

	rpc.ModelTransferServiceStageInitialModelProcedure: {lane: stagingLane, roles: ledgers, maxRequestBytes: modelRequestBytes, timeout: transferTimeout},
	rpc.ModelTransferServiceCheckDiskSpaceProcedure:    {lane: nodeLane, roles: ledgers, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, servedWhileRecovering: true},
	rpc.ModelTransferServiceFetchSegmentProcedure:      {lane: transferLane, roles: ledgers, maxRequestBytes: smallRequestBytes, timeout: shortTimeout, servedWhileRecovering: true},
	rpc.ModelTransferServiceFetchModelProcedure:        {lane: transferLane, roles: ledgers, maxRequestBytes: smallRequestBytes, timeout: transferTimeout, servedWhileRecovering: true},
}
