package server

import (
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (c *testCluster) issueCode(patientID []byte, lifetime time.Duration) (*fedfencev1.IssueEnrollmentCodeResponse, error) {
	return rpc.NewEnrollmentServiceClient(c.httpClients[pki.RoleRegistrar], c.getURL(0)).
		IssueEnrollmentCode(c.ctx, &fedfencev1.IssueEnrollmentCodeRequest{PatientId: patientID, LifetimeMs: lifetime.Milliseconds()})
}

func (c *testCluster) redeemCode(index int, code string, p testPatient) (*fedfencev1.RedeemEnrollmentCodeResponse, error) {
	return rpc.NewEnrollmentServiceClient(c.httpClients[""], c.getURL(index)).
		RedeemEnrollmentCode(c.ctx, &fedfencev1.RedeemEnrollmentCodeRequest{Code: code, PublicKey: p.key.PublicKey()})
}

func TestEnrollmentCodeRegistersExactlyOneKey(t *testing.T) {
	c := startCluster(t)
	var patientID []byte
	for generation := uint32(1); generation <= 2; generation++ {
		// Each replica gets another key. Rotations also race with a second code for the same generation.
		candidates, codes, errs := make([]testPatient, 3), make([]string, 3), make([]error, 3)
		for index := range candidates {
			candidates[index], codes[index] = c.newPatient(protocol.P256), codes[0]
			if index == 0 || index == 2 && generation > 1 {
				issued, err := c.issueCode(patientID, time.Duration(index+1)*time.Hour)
				require.NoError(t, err)
				require.Equal(t, generation, issued.GetKeyGeneration())
				codes[index], patientID = issued.GetCode(), issued.GetPatientId()
			}
		}
		var group sync.WaitGroup
		for index := range candidates {
			group.Go(func() { _, errs[index] = c.redeemCode(index, codes[index], candidates[index]) })
		}
		group.Wait()
		successCount := 0
		for index, err := range errs {
			repeated, repeatedErr := c.redeemCode(0, " "+strings.ReplaceAll(strings.ToLower(codes[index]), "-", " – ")+".\n", candidates[index])
			if err != nil {
				requireRejection(t, err, connect.CodeAlreadyExists, "ALREADY_EXISTS")
				requireRejection(t, repeatedErr, connect.CodeAlreadyExists, "ALREADY_EXISTS")
				continue
			}
			successCount++
			require.NoError(t, repeatedErr)
			require.Equal(t, generation, repeated.GetKeyGeneration())
			require.Equal(t, patientID, repeated.GetPatientId())
		}
		require.Equal(t, 1, successCount)
		require.EqualValues(t, generation, c.getPosition())
	}
}

func TestEnrollmentCodeCreatesOnlyItsOwnKeyGeneration(t *testing.T) {
	c := startCluster(t)
	p := c.newPatient(protocol.Ed25519)
	c.enrollPatients(p)
	otherRegistrar := rpc.NewEnrollmentServiceClient(c.newOtherHTTPClient(pki.RoleRegistrar), c.getURL(0))
	// Each iteration races the codes of two registrars with a registrar's own rotation.
	for range 10 {
		first, err := c.issueCode(p.id[:], time.Hour)
		require.NoError(t, err)
		second, err := otherRegistrar.IssueEnrollmentCode(c.ctx, &fedfencev1.IssueEnrollmentCodeRequest{PatientId: p.id[:], LifetimeMs: 3_600_000})
		require.NoError(t, err)
		redeemed := make([]*fedfencev1.RedeemEnrollmentCodeResponse, 2)
		var group sync.WaitGroup
		for index, issued := range []*fedfencev1.IssueEnrollmentCodeResponse{first, second} {
			candidate := c.newPatient(protocol.Ed25519)
			group.Go(func() { redeemed[index], _ = c.redeemCode(index, issued.GetCode(), candidate) })
		}
		rotated, err := c.connectAs(pki.RoleRegistrar, 2).RotatePatientKey(c.ctx,
			&fedfencev1.RotatePatientKeyRequest{RequestId: newRequestID(), PatientId: p.id[:], PublicKey: p.key.PublicKey()})
		group.Wait()
		require.NoError(t, err)
		for _, response := range redeemed {
			if response != nil {
				require.Equal(t, first.GetKeyGeneration(), response.GetKeyGeneration())
			}
		}
		require.EqualValues(t, rotated.GetKeyGeneration(), c.getPosition(), "the registrar's rotation is the last record")
	}
}

func TestRepeatedRedemptionNamesTheRotationOfItsKey(t *testing.T) {
	c := startCluster(t)
	original, replacement := c.newPatient(protocol.Ed25519), c.newPatient(protocol.Ed25519)
	issued, err := c.issueCode(nil, time.Hour)
	require.NoError(t, err)
	_, err = c.redeemCode(0, issued.GetCode(), original)
	require.NoError(t, err)
	_, err = c.connectAs(pki.RoleRegistrar, 0).RotatePatientKey(c.ctx,
		&fedfencev1.RotatePatientKeyRequest{RequestId: newRequestID(), PatientId: issued.GetPatientId(), PublicKey: replacement.key.PublicKey()})
	require.NoError(t, err)

	_, err = c.redeemCode(0, issued.GetCode(), original)
	requireRejection(t, err, connect.CodeUnauthenticated, "STALE_KEY_GENERATION")
	_, err = c.redeemCode(0, issued.GetCode(), replacement)
	requireRejection(t, err, connect.CodeAlreadyExists, "ALREADY_EXISTS")
	require.EqualValues(t, 2, c.getPosition())
}

func TestInvalidEnrollmentCodeChangesNothing(t *testing.T) {
	c := startCluster(t)
	p := c.newPatient(protocol.P256)
	issued, err := c.issueCode(nil, time.Second)
	require.NoError(t, err)
	parsed, err := parseEnrollmentCode(issued.GetCode())
	require.NoError(t, err)
	otherRegistrar, laterExpiry, otherPatient := parsed, parsed, parsed
	otherRegistrar.registrar, laterExpiry.expirySeconds, otherPatient.patient = "other", parsed.expirySeconds+3600, protocol.NewID()
	for _, altered := range []enrollmentCode{otherRegistrar, laterExpiry, otherPatient} {
		_, err = c.redeemCode(1, altered.formatText(), p)
		requireRejection(t, err, connect.CodeUnauthenticated, "BAD_SIGNATURE")
	}
	_, err = c.redeemCode(1, issued.GetCode()[:30], p)
	requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT")
	time.Sleep(time.Until(time.UnixMilli(issued.GetExpiryMs() + 250)))
	_, err = c.redeemCode(1, issued.GetCode(), p)
	requireRejection(t, err, connect.CodeUnauthenticated, "REQUEST_EXPIRED")

	_, err = c.issueCode(p.id[:], time.Hour)
	requireRejection(t, err, connect.CodeNotFound, "NOT_FOUND")
	_, err = c.issueCode(nil, 31*24*time.Hour)
	requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT")
	require.Zero(t, c.getPosition())
}

func TestDeviceListsOnlyActiveMandatesThatNameIt(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	p, other := c.addParticipant(), c.addParticipant()
	listMandates := func(patient protocol.PatientID, device, signer *protocol.PrivateKey) (*fedfencev1.ListDeviceMandatesResponse, error) {
		signature, err := signer.Sign(protocol.EncodeMandateRequest(c.Description.ID, patient, device.PublicKey()))
		require.NoError(t, err)
		return rpc.NewDeviceServiceClient(c.httpClients[""], c.getURL(2)).ListDeviceMandates(c.ctx,
			&fedfencev1.ListDeviceMandatesRequest{PatientId: patient[:], DeviceKey: device.PublicKey(), Signature: signature})
	}
	listed, err := listMandates(other.id, other.key, other.key)
	require.NoError(t, err)
	require.Len(t, listed.GetMandates(), 1)
	require.EqualValues(t, 1, listed.GetMandates()[0].GetIndex())
	require.EqualValues(t, other.key.PublicKey(), listed.GetPatientKey())

	_, err = listMandates(other.id, other.key, p.key)
	requireRejection(t, err, connect.CodeUnauthenticated, "BAD_SIGNATURE")
	_, err = c.sendWrite(0, p.signRevocation())
	require.NoError(t, err)
	for _, patient := range []protocol.PatientID{p.id, other.id, protocol.NewID()} {
		listed, err := listMandates(patient, p.key, p.key)
		require.NoError(t, err)
		require.Empty(t, listed.GetMandates())
		require.Empty(t, listed.GetPatientKey())
	}
}
