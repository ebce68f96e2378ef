package server

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (c *testCluster) listStudies(caller services) []*fedfencev1.Study {
	response, err := caller.ListStudies(c.ctx, &fedfencev1.ListStudiesRequest{})
	require.NoError(c.t, err)
	return response.GetStudies()
}

// runWithAndWithoutPrivacy gives test a cluster, a copy of its initial terms, and the count that a researcher gets for one mandate.
func runWithAndWithoutPrivacy(t *testing.T, test func(t *testing.T, c *testCluster, terms *protocol.Terms, expectedCount uint32)) {
	t.Run("private", func(t *testing.T) { test(t, startCluster(t), newTestTerms(), 0) })
	t.Run("without privacy", func(t *testing.T) {
		c, terms := startCluster(t), newTestTerms()
		c.initialTerms = newTestTerms()
		c.initialTerms.Privacy, terms.Privacy = protocol.Privacy{}, protocol.Privacy{}
		test(t, c, terms, 1)
	})
}

func TestPatientsSeeOnlyApprovedTerms(t *testing.T) {
	runWithAndWithoutPrivacy(t, checkPatientsSeeOnlyApprovedTerms)
}

func checkPatientsSeeOnlyApprovedTerms(t *testing.T, c *testCluster, terms *protocol.Terms, expectedCount uint32) {
	owner, patient := c.connectAs(pki.RoleResearcher, 0), c.connectAs("", 1)
	created, err := owner.CreateStudy(c.ctx, c.newStudyRequest())
	require.NoError(t, err)
	outsiders := []services{patient, c.connectAsOtherResearcher(), c.connectAs(pki.RoleRegistrar, 2)}
	for _, outsider := range outsiders {
		require.Empty(t, c.listStudies(outsider))
		_, err = outsider.GetStudy(c.ctx, &fedfencev1.GetStudyRequest{Study: &fedfencev1.GetStudyRequest_Name{Name: "arrhythmia"}})
		requireRejection(t, err, connect.CodeNotFound, "NOT_FOUND")
	}
	p := c.newPatient(protocol.P256)
	c.enrollPatients(p)
	_, err = c.sendWrite(0, p.signGrant(0))
	requireRejection(t, err, connect.CodeFailedPrecondition, "STUDY_NOT_ACTIVE")

	c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, created.GetStudy().GetPendingTerms().GetHash())
	_, err = c.sendWrite(0, p.signGrant(0))
	require.NoError(t, err)
	terms.Texts[0].Description = "Licensed to insurers."
	amended, err := owner.AmendTerms(c.ctx, &fedfencev1.AmendTermsRequest{RequestId: newRequestID(), StudyId: 1, Terms: c.encodeTerms(2, terms)})
	require.NoError(t, err)
	require.Equal(t, []uint32{expectedCount, expectedCount, 0}, []uint32{amended.GetCoveringCount(), amended.GetUncoveredCount(), amended.GetEditorialUncoveredCount()})
	for _, outsider := range outsiders {
		require.NotContains(t, c.listStudies(outsider)[0].String(), "insurers")
	}
	listed, err := patient.ListTerms(c.ctx, &fedfencev1.ListTermsRequest{StudyId: 1})
	require.NoError(t, err)
	require.Len(t, listed.GetTerms(), 1)

	c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, c.listStudies(c.connectAs(pki.RoleReviewer, 2))[0].GetPendingTerms().GetHash())
	audit, err := c.getAudit(2, p.signAuditRequest())
	require.NoError(t, err)
	require.Equal(t, fedfencev1.Coverage_COVERAGE_SIGNATURE_REQUIRED, audit.GetMandates()[0].GetCoverage())
	require.Len(t, audit.GetStudies()[0].GetTerms(), 2)
	require.WithinDuration(t, time.Now(), time.UnixMilli(audit.GetCluster().GetTimeMs()), time.Minute)
}

func TestStudyWithoutADocumentIsPrivateAndAwaitsReview(t *testing.T) {
	c := startCluster(t)
	researcher, request := c.connectAs(pki.RoleResearcher, 0), c.newStudyRequest()
	expected := request.GetTerms()
	request.Terms = &fedfencev1.Terms{Scope: expected.GetScope(), Description: expected.GetDescription(), Privacy: new(fedfencev1.Privacy), ApprovalPosition: 1}
	for message, config := range map[string]*fedfencev1.RoundConfig{
		"privacy noise would be": {DurationMs: 1000, CohortSize: 1, MinContributorCount: 1, ClipNorm: 1},
		"max_weight is 100":      {DurationMs: 1000, CohortSize: 100, MaxWeight: 100, ClipNorm: 1},
	} {
		request.Config = config
		_, err := researcher.CreateStudy(c.ctx, request)
		require.ErrorContains(t, err, message)
	}
	request.Config = &fedfencev1.RoundConfig{DurationMs: 1000, CohortSize: 100, MinContributorCount: 1, ClipNorm: 1}
	created, err := researcher.CreateStudy(c.ctx, request)
	require.NoError(t, err)
	require.Equal(t, fedfencev1.ReviewState_REVIEW_STATE_PENDING, created.GetStudy().GetReviewState())
	require.Equal(t, expected.String(), created.GetStudy().GetTerms().String())

	request.Terms.Version = 2
	_, err = researcher.AmendTerms(c.ctx, &fedfencev1.AmendTermsRequest{RequestId: newRequestID(), StudyId: 1, Terms: request.GetTerms()})
	require.ErrorContains(t, err, "terms.document is empty")
}

func TestSuspensionDiscardsTheCandidatesOfTheOpenRound(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	c.addParticipant()
	c.openRound()
	candidate := c.buildModel(1)
	command := c.stagePublication(candidate, roaring.BitmapOf(0), 0, 1, 2)
	c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND, nil)
	require.Equal(t, fedfencev1.RejectionReason_REJECTION_REASON_WRONG_ROUND, c.commitCommand(command).GetRejection().GetReason())
	for index := range replicaCount {
		c.waitUntil(func() bool { return c.findModelFile(index, candidate) == "" })
	}
}

func TestRevocationByNameRefusesACertificateThatTheLedgerNeverSaw(t *testing.T) {
	c := startCluster(t)
	operator, newer := c.connectAs(pki.RoleOperator, 1), c.connectAsOtherResearcher()
	_, err := c.connectAsOtherResearcher().CreateStudy(c.ctx, c.newStudyRequest())
	require.NoError(t, err)
	_, err = operator.RevokeCredential(c.ctx, &fedfencev1.RevokeCredentialRequest{RequestId: newRequestID(), Holder: "researcher/other"})
	require.NoError(t, err)
	_, err = newer.GetModel(c.ctx, &fedfencev1.GetModelRequest{StudyId: 1, Version: new(uint64)})
	require.Error(t, err)
	_, err = newer.CreateStudy(c.ctx, c.newStudyRequest())
	requireRejection(t, err, connect.CodeUnauthenticated, "CREDENTIAL_REVOKED")
	require.True(t, c.listStudies(operator)[0].GetOwnerRevoked())

	reissued := c.newOtherHTTPClient(pki.RoleResearcher)
	certificate := reissued.Transport.(*http.Transport).TLSClientConfig.Certificates[0].Leaf
	_, err = operator.RegisterCredential(c.ctx, &fedfencev1.RegisterCredentialRequest{RequestId: newRequestID(), Credential: &fedfencev1.Credential{
		SerialNumber: certificate.SerialNumber.Bytes(), Holder: "researcher/other", ExpiryMs: certificate.NotAfter.UnixMilli(),
	}})
	require.NoError(t, err)
	require.False(t, c.listStudies(newServices(reissued, c.getURL(2)))[0].GetOwnerRevoked())

	_, err = newServices(c.newOtherHTTPClient(pki.RoleOperator), c.getURL(0)).RevokeCredential(c.ctx,
		&fedfencev1.RevokeCredentialRequest{RequestId: newRequestID(), Holder: "operator/other"})
	require.ErrorContains(t, err, "which is the caller")
}

func TestReplicaWithoutAMajorityServesNoModelToAClient(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	getModel := func() error {
		_, err := c.connectAs(pki.RoleResearcher, 0).GetModel(c.ctx, &fedfencev1.GetModelRequest{StudyId: 1, Version: new(uint64)})
		return err
	}
	require.NoError(t, getModel())
	c.stopFuncs[1]()
	c.stopFuncs[2]()
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(getModel()), "the majority may have revoked the credential")
}
