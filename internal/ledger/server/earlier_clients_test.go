package server

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// addEarlierSignature signs the payload of write without its validity.
func (p testPatient) addEarlierSignature(write *fedfencev1.SignedPayload) (earlier *fedfencev1.SignedPayload) {
	payload, err := protocol.ParsePayload(write.GetPayload())
	require.NoError(p.c.t, err)
	earlier = p.signPayload(protocol.RemoveValidity(payload))
	write.EarlierFormatSignature, earlier.SignerKey = earlier.GetSignature(), write.GetSignerKey()
	return earlier
}

func (p testPatient) fetchValidity(signerKey protocol.PublicKey) protocol.Validity {
	signed := p.signAuditRequest()
	signed.SignerKey = signerKey
	response, err := p.c.connectAs("", 1).GetKeyPosition(p.c.ctx, &fedfencev1.GetKeyPositionRequest{SignedRequest: signed})
	require.NoError(p.c.t, err)
	return newValidity(response.GetKeyPosition())
}

func TestDeviceOfAnEarlierReleaseCanVerifyWritesWithAValidity(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	patient, recovered, device := c.newPatient(protocol.Ed25519), c.newPatient(protocol.P256), c.newPatient(protocol.P256).key
	c.enrollPatients(patient)
	recovered.id = patient.id
	validity := patient.fetchValidity(nil)
	authorization := patient.signPayload(&protocol.KeyAuthorization{Header: patient.newHeader().MarkNonce(validity), Validity: validity, Key: recovered.key.PublicKey()})
	earlierAuthorization := patient.addEarlierSignature(authorization)
	c.requireReceipt(authorization)
	grant := recovered.signChangedGrant(func(grant *protocol.Grant) {
		grant.Validity, grant.DeviceKeys = recovered.fetchValidity(recovered.key.PublicKey()), []protocol.PublicKey{device.PublicKey()}
		grant.Header = grant.MarkNonce(validity)
	})
	grant.SignerKey = recovered.key.PublicKey()
	patient.addEarlierSignature(grant)
	_, err := c.sendWrite(0, grant)
	requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT")
	earlierGrant := recovered.addEarlierSignature(grant)
	c.requireReceipt(grant)

	signature, err := device.Sign(protocol.EncodeMandateRequest(c.Description.ID, patient.id, device.PublicKey()))
	require.NoError(t, err)
	response, err := rpc.NewDeviceServiceClient(c.httpClients[""], c.getURL(2)).ListDeviceMandates(c.ctx, &fedfencev1.ListDeviceMandatesRequest{
		PatientId: patient.id[:], DeviceKey: device.PublicKey(), Signature: signature,
	})
	require.NoError(t, err)
	require.EqualExportedValues(t, earlierGrant, response.GetMandates()[0].GetGrant())
	require.EqualExportedValues(t, []*fedfencev1.SignedPayload{earlierAuthorization}, response.GetKeyAuthorizations())
	for _, earlier := range []*fedfencev1.SignedPayload{earlierGrant, earlierAuthorization} {
		_, err = c.sendWrite(0, earlier)
		requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT")
	}
}

func TestEarlierFormatOfARejectedGrantNeverApplies(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	patient := c.newPatient(protocol.Ed25519)
	c.enrollPatients(patient)
	validity := patient.fetchValidity(nil)
	expired := validity
	expired.ExpiryMs = 1
	var copies []*fedfencev1.SignedPayload
	for reason, validity := range map[string]protocol.Validity{"NOT_FOUND": validity, "REQUEST_EXPIRED": expired} {
		grant := patient.signChangedGrant(func(grant *protocol.Grant) { grant.Header, grant.Validity = grant.MarkNonce(validity), validity })
		copies = append(copies, grant, patient.addEarlierSignature(grant))
		_, err := c.sendWrite(0, grant)
		require.Error(t, err, reason)
	}
	c.createStudy()
	for _, write := range copies {
		_, err := c.sendWrite(0, write)
		require.Error(t, err)
	}
	require.Empty(t, patient.readAudit().GetMandates())

	// Without the prefix, the ledger could not distinguish the earlier format from the grant of an earlier client.
	grant := patient.signChangedGrant(func(grant *protocol.Grant) { grant.Validity = validity })
	patient.addEarlierSignature(grant)
	_, err := c.sendWrite(0, grant)
	requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT")
	c.requireReceipt(patient.signGrant(0))
}

func TestJSONCallerGetsTypedTermsOnlyOnRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	request, terms := c.newStudyRequest(), newTestTerms()
	terms.Columns = []cells.Column{{Name: "ecg", Type: "number"}}
	request.Terms = c.encodeTerms(1, terms)
	created, err := c.connectAs(pki.RoleResearcher, 0).CreateStudy(c.ctx, request)
	require.NoError(t, err)
	pending, patient := created.GetStudy().GetPendingTerms(), c.newPatient(protocol.Ed25519)
	c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, pending.GetHash())
	c.enrollPatients(patient)
	_, err = c.sendWrite(0, patient.signChangedGrant(func(grant *protocol.Grant) { grant.TermsHash = protocol.Hash{} }))
	requireRejection(t, err, connect.CodeFailedPrecondition, "TERMS_CHANGED")
	c.requireReceipt(patient.signChangedGrant(func(grant *protocol.Grant) { grant.TermsHash = protocol.Hash(pending.GetHash()) }))

	listDocuments := func(ctx context.Context, options ...connect.ClientOption) [][]byte {
		studies := rpc.NewStudyServiceClient(c.httpClients[""], c.getURL(0), options...)
		study, err := studies.GetStudy(ctx, &fedfencev1.GetStudyRequest{Study: &fedfencev1.GetStudyRequest_Id{Id: 1}})
		require.NoError(t, err)
		list, err := studies.ListStudies(ctx, new(fedfencev1.ListStudiesRequest))
		require.NoError(t, err)
		versions, err := studies.ListTerms(ctx, &fedfencev1.ListTermsRequest{StudyId: 1, FirstVersion: 1})
		require.NoError(t, err)
		audit, err := rpc.NewPatientServiceClient(c.httpClients[""], c.getURL(0), options...).GetAudit(ctx, &fedfencev1.GetAuditRequest{
			Subject: &fedfencev1.GetAuditRequest_SignedRequest{SignedRequest: patient.signAuditRequest()},
		})
		require.NoError(t, err)
		return [][]byte{
			study.GetStudy().GetTerms().GetDocument(), list.GetStudies()[0].GetTerms().GetDocument(),
			versions.GetTerms()[0].GetDocument(), audit.GetStudies()[0].GetTerms()[0].GetDocument(),
		}
	}
	require.Equal(t, make([][]byte, 4), listDocuments(c.ctx, connect.WithProtoJSON()))
	expected := [][]byte{pending.GetDocument(), pending.GetDocument(), pending.GetDocument(), pending.GetDocument()}
	require.Equal(t, expected, listDocuments(c.ctx))
	ctx, call := connect.NewClientContext(c.ctx)
	call.RequestHeader().Set(protocol.TermsFormatHeader, "2")
	require.Equal(t, expected, listDocuments(ctx, connect.WithProtoJSON()))
}

func TestKeyPositionHasThePriorityOfAGrant(t *testing.T) {
	lane := limits.Policies[rpc.PatientServiceGetKeyPositionProcedure].Lane
	require.Equal(t, admission.ConsentWrite, classifyRequest(lane, new(fedfencev1.GetKeyPositionRequest)))
	require.NotSame(t, limits.Policies[rpc.PatientServiceGetAuditProcedure].Lane, lane)
}
