package acceptance

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	patientcli "github.com/vuong-health-commons/fedfence/internal/cli/patient"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const exampleStudyName = "rare-arrhythmia"

// enrolledPatient has an identity file, and a mandate in study 1.
type enrolledPatient struct {
	*clustertest.Exchange
	patientcli.RegistrationRecord
}

func startWithEnrolledPatient(t *testing.T) enrolledPatient {
	e := clustertest.NewExchange(t, clustertest.StartCluster(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1}))
	path := filepath.Join(t.TempDir(), "patient.json")
	p := enrolledPatient{e, clustertest.RequireJSON[patientcli.RegistrationRecord](t, e.Directory, "patient", "enroll", path)}
	p.runCommand("study", "create", "../../examples/arrhythmia/study.yaml")
	p.runCommand("patient", "grant", path, exampleStudyName, "--yes")
	return p
}

func (p enrolledPatient) runCommand(arguments ...string) string {
	p.T.Helper()
	return clustertest.RequireOutput(p.T, p.Directory, arguments...)
}

func (p enrolledPatient) getAudit() *fedfencev1.GetAuditResponse {
	audit, err := p.Registrar.GetPatientAudit(p.Context, p.PatientID)
	require.NoError(p.T, err)
	return audit
}

func (p enrolledPatient) recoverPatient(text string) *client.Patient {
	code, err := protocol.ParseRecoveryCode(text)
	require.NoError(p.T, err)
	patient, err := p.Public.RecoverPatient(p.Context, code)
	require.NoError(p.T, err)
	return patient
}

// verifyReceipt verifies the receipt at position together with an export, and returns the output.
func (p enrolledPatient) verifyReceipt(position uint64) string {
	receipt, export := filepath.Join(p.T.TempDir(), "receipt"), filepath.Join(p.T.TempDir(), "export")
	p.runCommand("patient", "receipt", "--patient", p.PatientID.String(), "--position", fmt.Sprint(position), "--output", receipt)
	p.runCommand("ledger", "export", "--output", export)
	p.runCommand("verify", export, "--since", receipt)
	return p.runCommand("verify", receipt)
}

func (p enrolledPatient) newHeader() protocol.Header {
	return protocol.Header{Cluster: p.Description.ID, Nonce: protocol.NewID(), Patient: p.PatientID, KeyGeneration: 1}
}

// sendWithKey commits the payloads in one entry, with the signer_key of key. It returns 0 for each accepted one.
func (p enrolledPatient) sendWithKey(key protocol.Signer, payloads ...protocol.Payload) (reasons []fedfencev1.RejectionReason) {
	var writes []*fedfencev1.SignedPayload
	for _, payload := range payloads {
		write, err := client.Sign(payload, key)
		require.NoError(p.T, err)
		write.SignerKey = key.PublicKey()
		writes = append(writes, write)
	}
	outcomes, err := p.Public.WriteBatch(p.Context, writes)
	require.NoError(p.T, err)
	for _, outcome := range outcomes {
		reasons = append(reasons, outcome.GetRejection().GetReason())
	}
	return reasons
}

func (p enrolledPatient) parseRecoveryKey() protocol.Signer {
	code, err := protocol.ParseRecoveryCode(p.RecoveryCode)
	require.NoError(p.T, err)
	return code.Key
}

func TestRecoveryCodeAuditsRevokesAndGrantsWithoutRegistrar(t *testing.T) {
	t.Parallel()
	p, path := startWithEnrolledPatient(t), filepath.Join(t.TempDir(), "recovered.json")
	unknownKey, keyErr := protocol.GenerateKey(protocol.P256)
	require.NoError(t, keyErr)
	unknownCode := protocol.RecoveryCode{Patient: p.PatientID, KeyGeneration: 1, Key: unknownKey}.FormatCode()
	clustertest.RequireFailure(t, "of another cluster", p.Directory, "patient", "recover", path, unknownCode)
	clustertest.RequireFailure(t, "never overwritten", p.Directory, "patient", "recover", string(p.IdentityFile), p.RecoveryCode)
	p.runCommand("patient", "recover", path, p.RecoveryCode)
	require.Regexp(t, exampleStudyName+" +0 +active", p.runCommand("patient", "audit", path))
	p.runCommand("patient", "grant", path, exampleStudyName, "--yes")
	revoked := clustertest.RequireJSON[patientcli.RevocationRecord](t, p.Directory, "patient", "revoke", path, "--all")
	require.Len(t, revoked.Ended, 1)
	require.Contains(t, p.verifyReceipt(revoked.Position), "revocation at position")

	second := clustertest.RequireJSON[patientcli.RecoveryCodeRecord](t, p.Directory, "patient", "recovery-code", path)
	require.Contains(t, p.verifyReceipt(second.Position), "key_authorization at position")
	require.Len(t, p.getAudit().GetAuthorizedKeys(), 2)
	p.recoverPatient(second.RecoveryCode)
}

func TestAuthorizedKeysAreLimitedWithinAndAcrossEntries(t *testing.T) {
	t.Parallel()
	p := startWithEnrolledPatient(t)
	key := p.parseRecoveryKey()
	payloads, expected := make([]protocol.Payload, protocol.MaxAuthorizedKeyCount), make([]fedfencev1.RejectionReason, protocol.MaxAuthorizedKeyCount)
	for i := range payloads {
		payloads[i] = &protocol.KeyAuthorization{Header: p.newHeader(), Key: key.PublicKey()}
	}
	// The enrollment made the first authorization.
	expected[len(expected)-1] = fedfencev1.RejectionReason_REJECTION_REASON_ALREADY_EXISTS
	for range 2 {
		require.Equal(t, expected, p.sendWithKey(key, payloads...))
		require.Len(t, p.getAudit().GetAuthorizedKeys(), protocol.MaxAuthorizedKeyCount)
	}
}

func TestLinkedDeviceEndsOnlyMandatesThatNameIt(t *testing.T) {
	t.Parallel()
	p, path := startWithEnrolledPatient(t), filepath.Join(t.TempDir(), "device.json")
	pairing := protocol.Pairing{Patient: p.PatientID, KeyFingerprint: protocol.PublicKey(p.getAudit().GetPatientKey()).Fingerprint()}
	p.runCommand("device", "key", path)
	p.runCommand("device", "link", path, pairing.FormatCode())
	device, err := identity.LoadDevice(path)
	require.NoError(t, err)
	require.Contains(t, p.runCommand("device", "revoke", path, "--all"), "Mandates ended: 0.")

	// The device follows two authorizations from the paired key to the key that signs the grants.
	code, _, err := p.recoverPatient(p.RecoveryCode).CreateRecoveryCode(p.Context)
	require.NoError(t, err)
	patient := p.recoverPatient(code.FormatCode())
	study, err := p.Public.FindStudy(p.Context, exampleStudyName)
	require.NoError(t, err)
	request := client.NewGrantRequest(study, time.Now().Add(time.Hour).UnixMilli(), device.DeviceKey.PublicKey())
	linked := p.Public.NewLinkedPatient(pairing, device.DeviceKey)
	for range 2 {
		_, err = linked.SyncMandates(p.Context)
		require.NoError(t, err)
		_, err = patient.Grant(p.Context, request)
		require.NoError(t, err)
	}

	const badSignature = fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE
	mandates := p.getAudit().GetMandates()
	validity, err := patient.FetchValidity(p.Context)
	require.NoError(t, err)
	require.Equal(t,
		[]fedfencev1.RejectionReason{badSignature, fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND, badSignature, badSignature, badSignature},
		p.sendWithKey(device.DeviceKey,
			&protocol.Revocation{Header: p.newHeader(), Study: 1, GrantPosition: mandates[0].GetGrantPosition()},
			&protocol.Revocation{Header: p.newHeader(), Study: 1, GrantPosition: mandates[1].GetGrantPosition()},
			&protocol.Revocation{Header: p.newHeader(), Study: 2, GrantPosition: mandates[2].GetGrantPosition()},
			&protocol.Revocation{Header: p.newHeader(), Study: protocol.AllStudies},
			&protocol.KeyAuthorization{Header: p.newHeader(), Validity: validity, Key: device.DeviceKey.PublicKey()}))
	// Format 1 of an authorization signs no key position, so its rejection is not final.
	require.Equal(t,
		[]fedfencev1.RejectionReason{badSignature, badSignature, badSignature, fedfencev1.RejectionReason_REJECTION_REASON_QUOTA_EXCEEDED},
		p.sendWithKey(device.DeviceKey,
			&protocol.NamedRevocation{Header: p.newHeader(), StudyName: exampleStudyName},
			&protocol.DeviceRemoval{Header: p.newHeader(), Key: device.DeviceKey.PublicKey()},
			&protocol.DeviceLink{Header: p.newHeader(), Validity: validity, Key: device.DeviceKey.PublicKey()},
			&protocol.KeyAuthorization{Header: p.newHeader(), Key: device.DeviceKey.PublicKey()}))

	// linked knows only the superseded mandate.
	receipts, err := linked.RevokeMandates(p.Context, protocol.AllStudies)
	require.NoError(t, err)
	require.Len(t, receipts, 1)
	require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_REVOKED, p.getAudit().GetMandates()[2].GetState())
	patient.AcceptConflict(1, receipts[0].GetPosition())
	_, err = patient.Grant(p.Context, request)
	require.NoError(t, err)
	require.Contains(t, p.runCommand("device", "revoke", path, exampleStudyName), "Mandates ended: 1.")
	revocation := p.getAudit().GetRevocations()[1]
	require.Equal(t, fedfencev1.RevocationKind_REVOCATION_KIND_DEVICE, revocation.GetKind())
	require.Regexp(t, "Mandates ended: +1", p.verifyReceipt(revocation.GetPosition()))
}

func TestInvitationForLostPhoneDisablesKeysAndEarlierCodesAtOnce(t *testing.T) {
	t.Parallel()
	p := startWithEnrolledPatient(t)
	arguments := []string{"patient", "invite", "--patient", p.PatientID.String()}
	clustertest.RequireFailure(t, "30 days", p.Directory, append(arguments, "--expires", "31d")...)
	require.Empty(t, p.getAudit().GetRevocations())

	cancelled := clustertest.RequireJSON[patientcli.InvitationRecord](t, p.Directory, arguments...)
	require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_REVOKED, p.getAudit().GetMandates()[0].GetState())
	require.Equal(t, fedfencev1.RevocationKind_REVOCATION_KIND_KEY_DISABLED, p.getAudit().GetRevocations()[0].GetKind())
	clustertest.RequireFailure(t, "was replaced", p.Directory, "patient", "grant", string(p.IdentityFile), exampleStudyName, "--yes")
	clustertest.RequireFailure(t, "was cancelled", p.Directory, "patient", "recover", filepath.Join(t.TempDir(), "new.json"), p.RecoveryCode)
	header := p.newHeader()
	header.KeyGeneration = 2
	require.Equal(t, fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE, p.sendWithKey(p.parseRecoveryKey(), &protocol.Revocation{Header: header})[0])

	current := clustertest.RequireJSON[patientcli.InvitationRecord](t, p.Directory, arguments...)
	redeemCode := func(code string) error {
		key, err := protocol.GenerateKey(protocol.P256)
		require.NoError(t, err)
		_, err = p.Public.RedeemEnrollmentCode(p.Context, code, key.PublicKey())
		return err
	}
	require.ErrorContains(t, redeemCode(cancelled.Code), "was cancelled")
	require.NoError(t, redeemCode(current.Code))
	require.ErrorContains(t, redeemCode(cancelled.Code), "was cancelled")
	require.ErrorContains(t, redeemCode(current.Code), "has been used")
}
