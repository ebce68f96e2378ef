package server

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// newLargeTerms returns terms of 250 KB.
func newLargeTerms() *protocol.Terms {
	terms := newTestTerms()
	terms.Fields[0].Columns = nil
	for i := range 1000 {
		terms.Fields[0].Columns = append(terms.Fields[0].Columns, fmt.Sprintf("%0248d", i))
	}
	return terms
}

func TestStudiesArePagedAndAWholeListIsNeverTruncated(t *testing.T) {
	t.Parallel()
	const studyCount = 35
	c, terms := startCluster(t), newLargeTerms()
	c.createStudy()
	researcher := c.connectAs(pki.RoleResearcher, 0)
	for i := 1; i < studyCount; i++ {
		whole, err := researcher.ListStudies(c.ctx, new(fedfencev1.ListStudiesRequest))
		require.NoError(t, err)
		require.Equal(t, i, len(whole.GetStudies()))
		request := c.newStudyRequest()
		request.Name, request.Terms = fmt.Sprint("study", i), c.encodeTerms(1, terms)
		_, err = researcher.CreateStudy(c.ctx, request)
		require.NoError(t, err)
	}
	_, err := researcher.ListStudies(c.ctx, new(fedfencev1.ListStudiesRequest))
	require.Contains(t, requireRejection(t, err, connect.CodeInvalidArgument, "INVALID_ARGUMENT").GetMessage(), "first_id")

	_, err = researcher.SetStudyState(c.ctx, &fedfencev1.SetStudyStateRequest{RequestId: newRequestID(), StudyId: 3, State: fedfencev1.StudyState_STUDY_STATE_CLOSED})
	require.NoError(t, err)
	var ids []uint32
	for firstID := uint32(1); firstID != 0; {
		page, err := researcher.ListStudies(c.ctx, &fedfencev1.ListStudiesRequest{FirstId: firstID, OmitsClosed: true})
		require.NoError(t, err)
		require.Less(t, proto.Size(page), 3*limits.SlotBytes)
		for _, study := range page.GetStudies() {
			ids = append(ids, study.GetId())
		}
		firstID = page.GetNextId()
	}
	require.Len(t, ids, studyCount-1)
	require.IsIncreasing(t, ids)
	require.NotContains(t, ids, uint32(3))
}

func TestKnownTermsAreNotSentAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	approvalPosition, terms := c.getPosition(), c.encodeTerms(1, newTestTerms())
	patient := c.addParticipant()
	_, err := c.connectAs(pki.RoleResearcher, 0).AmendTerms(c.ctx, &fedfencev1.AmendTermsRequest{RequestId: newRequestID(), StudyId: 1, Terms: c.encodeTerms(2, newTestTerms())})
	require.NoError(t, err)
	for position, expected := range map[uint64][]byte{0: terms.GetDocument(), approvalPosition - 1: terms.GetDocument(), approvalPosition: nil} {
		request := newSignedAuditRequest(patient)
		request.KnownTermsPosition = &position
		audit, err := c.connectAs("", 0).GetAudit(c.ctx, request)
		require.NoError(t, err)
		require.Equal(t, expected, audit.GetStudies()[0].GetTerms()[0].GetDocument())
		require.Equal(t, terms.GetHash(), audit.GetStudies()[0].GetStudy().GetTerms().GetHash())
		require.Nil(t, audit.GetStudies()[0].GetStudy().GetPendingTerms())
	}

	signature, err := patient.key.Sign(protocol.EncodeMandateRequest(c.Description.ID, patient.id, patient.key.PublicKey()))
	require.NoError(t, err)
	for hash, expected := range map[string][]byte{"another": terms.GetDocument(), string(terms.GetHash()): nil} {
		response, err := rpc.NewDeviceServiceClient(c.httpClients[""], c.getURL(0)).ListDeviceMandates(c.ctx, &fedfencev1.ListDeviceMandatesRequest{
			PatientId: patient.id[:], DeviceKey: patient.key.PublicKey(), Signature: signature, KnownTermsHashes: [][]byte{[]byte(hash)},
		})
		require.NoError(t, err)
		require.Equal(t, expected, response.GetMandates()[0].GetSignedTerms().GetDocument())
	}
}
