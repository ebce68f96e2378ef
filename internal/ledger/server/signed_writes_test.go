package server

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newValidity(keyPosition uint64) protocol.Validity {
	return protocol.Validity{KeyPosition: keyPosition, ClusterVersion: statemachine.ArchiveClusterVersion, ExpiryMs: time.Now().Add(time.Hour).UnixMilli()}
}

// signChangedGrant signs the patient's first grant for study 1 after change.
func (p testPatient) signChangedGrant(change func(*protocol.Grant)) *fedfencev1.SignedPayload {
	payload, err := protocol.ParsePayload(p.signGrant(0).GetPayload())
	require.NoError(p.c.t, err)
	change(payload.(*protocol.Grant))
	return p.signPayload(payload)
}

func (p testPatient) readAudit() *fedfencev1.GetAuditResponse {
	audit, err := p.c.getAudit(2, p.signAuditRequest())
	require.NoError(p.c.t, err)
	return audit
}

func (c *testCluster) requireReceipt(write *fedfencev1.SignedPayload) *fedfencev1.Receipt {
	c.t.Helper()
	receipt, err := c.sendWrite(1, write)
	require.NoError(c.t, err)
	return receipt
}

func TestWriteThatPrecededItsKeyGetsAFinalRejectionOnlyIfItCanNeverApply(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	for _, isAuthorizedKey := range []bool{false, true} {
		owner, signer := c.newPatient(protocol.Ed25519), c.newPatient(protocol.P256)
		if isAuthorizedKey {
			signer.id = owner.id
			c.enrollPatients(owner)
		}
		sendWrite := func(write *fedfencev1.SignedPayload) error {
			if isAuthorizedKey {
				write.SignerKey = signer.key.PublicKey()
			}
			_, err := c.sendWrite(0, write)
			return err
		}
		signWrites := func(validity protocol.Validity) []*fedfencev1.SignedPayload {
			return []*fedfencev1.SignedPayload{
				signer.signChangedGrant(func(grant *protocol.Grant) { grant.Validity = validity }),
				signer.signPayload(&protocol.KeyAuthorization{Header: signer.newHeader(), Validity: validity, Key: owner.key.PublicKey()}),
			}
		}
		rejected := signWrites(newValidity(1))
		for _, write := range rejected {
			requireRejection(t, sendWrite(write), connect.CodeUnauthenticated, "BAD_SIGNATURE")
		}
		for _, write := range append(signWrites(protocol.Validity{}), signWrites(newValidity(1000))...) {
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(sendWrite(write)))
		}

		var keyPosition uint64
		if isAuthorizedKey {
			keyPosition = c.requireReceipt(owner.signPayload(&protocol.KeyAuthorization{Header: owner.newHeader(), Key: signer.key.PublicKey()})).GetPosition()
		} else {
			c.enrollPatients(signer)
			keyPosition = signer.readAudit().GetKeyPosition()
		}
		for _, write := range rejected {
			requireRejection(t, sendWrite(write), connect.CodeUnauthenticated, "BAD_SIGNATURE")
		}
		futureVersion := newValidity(keyPosition)
		futureVersion.ClusterVersion = statemachine.MaxClusterVersion + 1
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(sendWrite(signWrites(futureVersion)[0])))
		for _, write := range signWrites(newValidity(keyPosition)) {
			require.NoError(t, sendWrite(write))
		}
	}
}

func TestDeviceRemovalEndsExactlyTheMandatesThatNameTheDevice(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for _, name := range []string{"first", "second", "third"} {
		request := c.newStudyRequest()
		request.Name = name
		created, err := c.connectAs(pki.RoleResearcher, 0).CreateStudy(c.ctx, request)
		require.NoError(t, err)
		_, err = c.connectAs(pki.RoleReviewer, 0).ReviewStudy(c.ctx, &fedfencev1.ReviewStudyRequest{RequestId: newRequestID(), Review: &fedfencev1.Review{
			StudyId: created.GetStudy().GetId(), Decision: fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, TermsHash: created.GetStudy().GetTerms().GetHash(),
		}})
		require.NoError(t, err)
	}
	patient := c.newPatient(protocol.Ed25519)
	c.enrollPatients(patient)
	phone, tablet, watch := c.newPatient(protocol.P256).key.PublicKey(), c.newPatient(protocol.P256).key.PublicKey(), patient.key.PublicKey()
	signGrant := func(study uint32, previousPosition uint64, deviceKeys ...protocol.PublicKey) *fedfencev1.SignedPayload {
		return patient.signChangedGrant(func(g *protocol.Grant) {
			g.Study, g.PreviousPosition, g.DeviceKeys = study, previousPosition, deviceKeys
		})
	}
	first, second, third := c.requireReceipt(signGrant(1, 0, phone)), c.requireReceipt(signGrant(2, 0, tablet)), c.requireReceipt(signGrant(3, 0, tablet, phone))
	validity := newValidity(patient.readAudit().GetKeyPosition())
	link := c.requireReceipt(patient.signPayload(&protocol.DeviceLink{Header: patient.newHeader(), Validity: validity, Key: watch}))
	listPositions := func() map[string][2]uint64 {
		positions := make(map[string][2]uint64)
		for _, device := range patient.readAudit().GetDevices() {
			positions[string(device.GetPublicKey())] = [2]uint64{device.GetLinkPosition(), device.GetRemovalPosition()}
		}
		return positions
	}
	expectedPositions := map[string][2]uint64{string(watch): {link.GetPosition()}, string(phone): {}, string(tablet): {}}
	require.Equal(t, expectedPositions, listPositions())

	removal := c.requireReceipt(patient.signPayload(&protocol.DeviceRemoval{Header: patient.newHeader(), Key: phone}))
	require.EqualExportedValues(t, []*fedfencev1.MandateRef{first.GetGranted(), third.GetGranted()}, removal.GetEnded())
	expectedPositions[string(phone)] = [2]uint64{0, removal.GetPosition()}
	require.Equal(t, expectedPositions, listPositions())
	audit := patient.readAudit()
	for i, expectedEndPosition := range []uint64{removal.GetPosition(), 0, removal.GetPosition()} {
		require.Equal(t, expectedEndPosition, audit.GetMandates()[i].GetEndPosition())
	}
	require.Len(t, audit.GetRevocations(), 2)
	for i, revocation := range audit.GetRevocations() {
		require.Equal(t, fedfencev1.RevocationKind_REVOCATION_KIND_DEVICE_REMOVAL, revocation.GetKind())
		require.EqualExportedValues(t, removal.GetEnded()[i:i+1], revocation.GetEnded())
	}

	for _, write := range []*fedfencev1.SignedPayload{
		signGrant(2, second.GetPosition(), tablet, phone),
		patient.signPayload(&protocol.DeviceLink{Header: patient.newHeader(), Validity: validity, Key: phone}),
	} {
		_, err := c.sendWrite(0, write)
		requireRejection(t, err, connect.CodeFailedPrecondition, "DEVICE_REMOVED")
	}
	_, err := c.sendWrite(0, signGrant(3, third.GetPosition(), tablet))
	requireRejection(t, err, connect.CodeAborted, "GRANT_CONFLICT")
	c.requireReceipt(signGrant(3, removal.GetPosition(), tablet))
}

func TestDeviceOfAnEarlierReleaseCanRevokeAGrantWithAValidity(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	patient, device := c.newPatient(protocol.Ed25519), c.newPatient(protocol.P256)
	c.enrollPatients(patient)
	signed := patient.signChangedGrant(func(grant *protocol.Grant) {
		grant.Validity, grant.DeviceKeys = newValidity(patient.readAudit().GetKeyPosition()), []protocol.PublicKey{device.key.PublicKey()}
	})
	granted := c.requireReceipt(signed).GetGranted()
	signature, err := device.key.Sign(protocol.EncodeMandateRequest(c.Description.ID, patient.id, device.key.PublicKey()))
	require.NoError(t, err)
	getMandate := func(readsValidity bool) *fedfencev1.DeviceMandate {
		response, listErr := rpc.NewDeviceServiceClient(c.httpClients[""], c.getURL(2)).ListDeviceMandates(c.ctx, &fedfencev1.ListDeviceMandatesRequest{
			PatientId: patient.id[:], DeviceKey: device.key.PublicKey(), Signature: signature, ReadsValidity: readsValidity,
		})
		require.NoError(t, listErr)
		return response.GetMandates()[0]
	}
	require.EqualExportedValues(t, signed, getMandate(true).GetGrant())

	listed := getMandate(false)
	require.EqualValues(t, 2, protocol.GetRequiredClusterVersion(listed.GetGrant().GetPayload()))
	grant, err := protocol.ParsePayload(listed.GetGrant().GetPayload())
	require.NoError(t, err)
	revocation := device.signPayload(&protocol.Revocation{Header: grant.GetHeader(), Study: grant.(*protocol.Grant).Study, GrantPosition: listed.GetPosition()})
	revocation.SignerKey = device.key.PublicKey()
	require.EqualExportedValues(t, []*fedfencev1.MandateRef{granted}, c.requireReceipt(revocation).GetEnded())
}
