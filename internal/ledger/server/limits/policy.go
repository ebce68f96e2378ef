// Package limits decides who may call each procedure of the control API, and bounds the
// slots and memory that calls hold and the bytes that callers store.
package limits

import (
	"time"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Policy is what the guard enforces for one procedure.
type Policy struct {
	// Lane has the slots and the memory for which the call competes.
	Lane *Lane
	// Public admits every caller, also one without a certificate.
	Public bool
	// Roles are admitted. The service may restrict them further, never widen them.
	Roles           []pki.Role
	MaxRequestBytes int
	// Timeout bounds the whole call. It is unset for a stream, in which each
	// write has its own deadline.
	Timeout time.Duration
	// ServedWhileRecovering marks a procedure that needs no current state: it answers locally or is relayed.
	ServedWhileRecovering bool
}

// Size limits apply to the encoded message, and allow for base64 in JSON.
const (
	SmallRequestBytes = 16 << 10
	TermsRequestBytes = 2 * protocol.MaxTermsSize
	BatchRequestBytes = 4 << 20
	// A manifest of consent.MaxBitmapCardinality dense indexes has 2 MiB.
	ManifestRequestBytes = 3 << 20
	// commitRequestBytes adds a TurnUpdate, which has a second bitmap.
	commitRequestBytes = 5 << 20
	ModelRequestBytes  = tensor.MaxModelSize/3*4 + TermsRequestBytes
	// maxRepairBytes admits a segment of the largest manifests.
	maxRepairBytes = auditindex.BlockSize * ManifestRequestBytes
)

const (
	// QuorumTimeout is how long a request waits for a majority before it fails with Unavailable. It spans several elections.
	QuorumTimeout   = 5 * time.Second
	ShortTimeout    = 10 * time.Second
	LongTimeout     = 30 * time.Second
	TransferTimeout = 2 * time.Minute
)

var (
	registrars   = []pki.Role{pki.RoleRegistrar}
	researchers  = []pki.Role{pki.RoleResearcher}
	reviewers    = []pki.Role{pki.RoleReviewer}
	aggregators  = []pki.Role{pki.RoleAggregator}
	operators    = []pki.Role{pki.RoleOperator}
	auditors     = []pki.Role{pki.RoleAuditor}
	witnesses    = []pki.Role{pki.RoleWitness}
	ledgers      = []pki.Role{pki.RoleLedger}
	repairers    = []pki.Role{pki.RoleOperator, pki.RoleLedger}
	logReaders   = []pki.Role{pki.RoleAuditor, pki.RoleOperator}
	studyReaders = []pki.Role{pki.RoleResearcher, pki.RoleReviewer, pki.RoleAuditor, pki.RoleOperator}
	modelReaders = []pki.Role{pki.RoleResearcher, pki.RoleReviewer, pki.RoleAuditor, pki.RoleOperator, pki.RoleAggregator}
)

// Policies is the only source of access rules by role. A procedure that it
// does not list is refused for every caller.
var Policies = map[string]Policy{
	rpc.PatientServiceWriteProcedure:      {Lane: ConsentLane, Public: true, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout, ServedWhileRecovering: true},
	rpc.PatientServiceWriteBatchProcedure: {Lane: ConsentLane, Public: true, MaxRequestBytes: BatchRequestBytes, Timeout: LongTimeout},
	rpc.PatientServiceGetAuditProcedure:   {Lane: PatientLane, Public: true, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},

	rpc.PatientServiceGetKeyPositionProcedure: {Lane: KeyLane, Public: true, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},

	rpc.RegistrarServiceEnrollPatientsProcedure:   {Lane: CommandLane, Roles: registrars, MaxRequestBytes: 256 << 10, Timeout: LongTimeout},
	rpc.RegistrarServiceRevokePatientProcedure:    {Lane: ConsentLane, Roles: registrars, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.RegistrarServiceRotatePatientKeyProcedure: {Lane: ConsentLane, Roles: registrars, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},

	rpc.RegistrarServiceCancelInvitationsProcedure: {Lane: CommandLane, Roles: registrars, MaxRequestBytes: 64 << 10, Timeout: ShortTimeout},
	rpc.RegistrarServiceReconcileAccountsProcedure: {Lane: ConsentLane, Roles: registrars, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.RecoveryServiceGetLedgerContactProcedure:   {Lane: StatusLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout, ServedWhileRecovering: true},

	rpc.EnrollmentServiceIssueEnrollmentCodeProcedure:  {Lane: LookupLane, Roles: registrars, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.EnrollmentServiceIssueEnrollmentCodesProcedure: {Lane: ScanLane, Roles: registrars, MaxRequestBytes: 64 << 10, Timeout: ShortTimeout},
	rpc.EnrollmentServiceRedeemEnrollmentCodeProcedure: {Lane: ConsentLane, Public: true, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},

	rpc.DeviceServiceListDeviceMandatesProcedure: {Lane: DeviceLane, Public: true, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.DeviceServiceReportDeviceStatusProcedure: {Lane: ReportLane, Public: true, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.ProgressServiceGetRoundProgressProcedure: {Lane: TransferLane, Roles: studyReaders, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},

	rpc.StudyServiceCreateStudyProcedure:     {Lane: CommandLane, Roles: researchers, MaxRequestBytes: ModelRequestBytes, Timeout: TransferTimeout},
	rpc.StudyServiceAmendTermsProcedure:      {Lane: CommandLane, Roles: researchers, MaxRequestBytes: TermsRequestBytes, Timeout: ShortTimeout},
	rpc.StudyServiceSetStudyStateProcedure:   {Lane: CommandLane, Roles: researchers, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.StudyServiceRollBackStudyProcedure:   {Lane: TransferLane, Roles: researchers, MaxRequestBytes: SmallRequestBytes, Timeout: TransferTimeout},
	rpc.StudyServiceExcludeMandatesProcedure: {Lane: CommandLane, Roles: reviewers, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.StudyServiceRequestQueryProcedure:    {Lane: TransferLane, Roles: researchers, MaxRequestBytes: TermsRequestBytes, Timeout: TransferTimeout},
	rpc.StudyServiceReviewStudyProcedure:     {Lane: CommandLane, Roles: reviewers, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.StudyServiceGetClusterInfoProcedure:  {Lane: LookupLane, Public: true, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.StudyServiceListTermsProcedure:       {Lane: ScanLane, Public: true, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.StudyServiceListStudiesProcedure:     {Lane: ScanLane, Public: true, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.StudyServiceGetStudyProcedure:        {Lane: LookupLane, Public: true, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.StudyServiceGetVersionProcedure:      {Lane: LookupLane, Roles: studyReaders, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.StudyServiceListVersionsProcedure:    {Lane: ScanLane, Roles: studyReaders, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.StudyServiceListRoundsProcedure:      {Lane: ScanLane, Roles: studyReaders, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.StudyServiceGetModelProcedure:        {Lane: TransferLane, Roles: modelReaders, MaxRequestBytes: SmallRequestBytes, Timeout: TransferTimeout},
	rpc.StudyServiceWatchRoundsProcedure:     {Lane: LookupLane, Roles: studyReaders, MaxRequestBytes: SmallRequestBytes},

	rpc.RoundServiceFollowProcedure:     {Lane: NodeLane, Roles: aggregators, MaxRequestBytes: SmallRequestBytes},
	rpc.RoundServiceWatchLoadProcedure:  {Lane: NodeLane, Roles: aggregators, MaxRequestBytes: SmallRequestBytes},
	rpc.RoundServiceHeartbeatProcedure:  {Lane: NodeLane, Roles: aggregators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout, ServedWhileRecovering: true},
	rpc.RoundServiceCommitProcedure:     {Lane: NodeLane, Roles: aggregators, MaxRequestBytes: commitRequestBytes, Timeout: ShortTimeout},
	rpc.RoundServiceHoldProcedure:       {Lane: NodeLane, Roles: aggregators, MaxRequestBytes: ManifestRequestBytes, Timeout: ShortTimeout},
	rpc.RoundServiceStageModelProcedure: {Lane: NodeLane, Roles: aggregators, MaxRequestBytes: modelstore.MaxDerivationBytes, Timeout: TransferTimeout},

	rpc.OperatorServiceGetReplicaStatusProcedure:    {Lane: StatusLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout, ServedWhileRecovering: true},
	rpc.OperatorServiceGetClusterStatusProcedure:    {Lane: StatusLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.OperatorServiceAddMemberProcedure:           {Lane: CommandLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.OperatorServiceSetLeaderPreferenceProcedure: {Lane: CommandLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.OperatorServiceRemoveMemberProcedure:        {Lane: CommandLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},

	rpc.OperatorServiceRevokeCredentialProcedure:       {Lane: CommandLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.OperatorServiceRegisterCredentialProcedure:     {Lane: CommandLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.OperatorServiceMarkBenchmarkClusterProcedure:   {Lane: CommandLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.OperatorServiceListRevokedCredentialsProcedure: {Lane: ScanLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},

	rpc.SecurityServiceRotateSecretProcedure:    {Lane: CommandLane, Roles: operators, MaxRequestBytes: BatchRequestBytes, Timeout: ShortTimeout},
	rpc.SecurityServiceGetNodeTrustProcedure:    {Lane: LookupLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.SecurityServiceListAccessesProcedure:    {Lane: ScanLane, Roles: logReaders, MaxRequestBytes: SmallRequestBytes, Timeout: LongTimeout},
	rpc.SecurityServiceListMemberNamesProcedure: {Lane: LookupLane, Roles: logReaders, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.SecurityServiceReportBackupProcedure:    {Lane: StatusLane, Roles: auditors, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},

	rpc.ReceiptServiceGetReceiptProcedure:        {Lane: PatientLane, Public: true, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.ReceiptServiceGetVersionReceiptProcedure: {Lane: ScanLane, Roles: studyReaders, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.ReceiptServiceGetCheckpointProcedure:     {Lane: LookupLane, Public: true, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},

	rpc.HistoryServiceListMissingHistoryProcedure: {Lane: StatusLane, Roles: ledgers, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout, ServedWhileRecovering: true},
	rpc.HistoryServiceListLostHistoryProcedure:    {Lane: StatusLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.HistoryServiceAcceptHistoryLossProcedure:  {Lane: CommandLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.HistoryServiceRepairHistoryProcedure:      {Lane: TransferLane, Roles: repairers, MaxRequestBytes: maxRepairBytes, Timeout: TransferTimeout},
	rpc.HistoryServiceCheckHistoryProcedure:       {Lane: TransferLane, Roles: repairers, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},

	rpc.ArchiveServiceGetArchiveKeyProcedure: {Lane: StatusLane, Roles: auditors, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.ArchiveServiceReportReplayProcedure:  {Lane: CommandLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},

	rpc.AuditorServiceExportSnapshotProcedure: {Lane: ScanLane, Roles: auditors, MaxRequestBytes: SmallRequestBytes},
	rpc.AuditorServiceExportRecordsProcedure:  {Lane: ScanLane, Roles: auditors, MaxRequestBytes: SmallRequestBytes},

	rpc.WitnessServiceWatchRecordsProcedure:     {Lane: ScanLane, Roles: witnesses, MaxRequestBytes: SmallRequestBytes},
	rpc.WitnessServiceReportWitnessProcedure:    {Lane: StatusLane, Roles: witnesses, MaxRequestBytes: 64 << 10, Timeout: ShortTimeout, ServedWhileRecovering: true},
	rpc.WitnessServiceGetWitnessStatusProcedure: {Lane: StatusLane, Roles: operators, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},

	rpc.ModelTransferServiceStageInitialModelProcedure: {Lane: StagingLane, Roles: ledgers, MaxRequestBytes: ModelRequestBytes, Timeout: TransferTimeout},
	rpc.ModelTransferServiceCheckDiskSpaceProcedure:    {Lane: NodeLane, Roles: ledgers, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout, ServedWhileRecovering: true},
	rpc.ModelTransferServiceUploadCandidateProcedure:   {Lane: NodeLane, Roles: ledgers, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout},
	rpc.ModelTransferServiceFetchSegmentProcedure:      {Lane: TransferLane, Roles: ledgers, MaxRequestBytes: SmallRequestBytes, Timeout: ShortTimeout, ServedWhileRecovering: true},
	rpc.ModelTransferServiceFetchModelProcedure:        {Lane: TransferLane, Roles: ledgers, MaxRequestBytes: SmallRequestBytes, Timeout: TransferTimeout, ServedWhileRecovering: true},
}
