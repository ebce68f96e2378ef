package statemachine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var rejectionTables = []schema.Table{schema.RejectedGrantTable, schema.RejectedCallTable, schema.GrantCountTable, schema.RejectionCountTable}

// applyUnmodeled applies one entry, without the naive model.
func (s script) applyUnmodeled(operations ...operation) []*fedfencev1.Result {
	entry := Entry{Index: s.ledger.GetState().AppliedIndex + 1}
	for _, o := range operations {
		entry.Commands = append(entry.Commands, o.command)
	}
	s.entries = append(s.entries, entry)
	results, err := s.ledger.ApplyEntry(entry)
	require.NoError(s.t, err)
	return results
}

// newLargeTerms returns about 250 KB.
func newLargeTerms() *protocol.Terms {
	terms := newTerms(scopes[0], initialPrivacy, "")
	terms.Fields[0].Columns = nil
	for i := range 1000 {
		terms.Fields[0].Columns = append(terms.Fields[0].Columns, fmt.Sprintf("%0248d", i))
	}
	return terms
}

func TestRejectedGrantsAreBoundedAndStayRejected(t *testing.T) {
	s := newScript(t)
	s.requireAccepted(s.newReview(privateStudy, decisionSuspend, false))
	var grants []operation
	for range 1200 {
		grants = append(grants, s.newWrite(t, 1, privateStudy, &scopes[0], 1<<40))
	}
	s.applyUnmodeled(grants[:30]...)
	for index, result := range s.applyUnmodeled(grants...) {
		require.Equal(t, []fedfencev1.RejectionReason{reasonStudyNotActive, reasonQuotaExceeded}[index/1000], result.Rejection.Reason)
	}
	require.Equal(t, 1000, len(listLiveRows(t, s.ledger, schema.RejectedGrantTable)))

	s.requireAccepted(s.newReview(privateStudy, decisionReinstate, false))
	s.restartLedger()
	for _, result := range s.applyUnmodeled(grants[:1000]...) {
		require.Nil(t, result.Record)
	}
	for index, grant := range grants {
		isRejected, err := s.ledger.IsWriteRejected(grant.command)
		require.NoError(t, err)
		require.Nil(t, s.ledger.CheckCommand(grant.command))
		require.Equal(t, index < 1000, isRejected)
	}
	s.requireAccepted(grants[1000])
	s.requireAccepted(s.newRotation(1))
	require.Empty(t, listLiveRows(t, s.ledger, schema.RejectedGrantTable))
}

func TestRejectedCallsAreBoundedAndStayRejected(t *testing.T) {
	s := newScript(t)
	calls := make([]operation, 10_100)
	for i := range calls {
		calls[i] = s.newReview(privateStudy, decisionReinstate, false)
		calls[i].command.Credential = &fedfencev1.Credential{SerialNumber: []byte{1}, Holder: "reviewer/actor", ExpiryMs: 1 << 40}
	}
	s.applyUnmodeled(calls...)
	require.Equal(t, 10_000, len(listLiveRows(t, s.ledger, schema.RejectedCallTable)))

	s.requireAccepted(s.newReview(privateStudy, decisionSuspend, false))
	s.restartLedger()
	for _, result := range s.applyUnmodeled(calls...) {
		require.Nil(t, result.Record)
	}
	s.requireAccepted(s.newReview(privateStudy, decisionReinstate, false))
}

func TestUnapprovedStudiesOfOneOwnerAreBounded(t *testing.T) {
	s, terms := newScript(t), encodeTerms(1, newLargeTerms())
	const smallStudy = privateStudy + 1
	s.requireAccepted(s.newCreation(smallStudy, encodeTerms(1, newTerms(scopes[0], initialPrivacy, ""))))
	for id := range uint32(70) {
		s.applyUnmodeled(s.newCreation(smallStudy+1+id, terms))
	}
	require.Equal(t, smallStudy+62, len(s.ledger.ListStudies()))
	s.restartLedger()
	s.requireRejected(s.newCreation(100, terms), reasonQuotaExceeded, `"actor" has 63 unapproved studies`)
	for id := range uint32(20) {
		s.applyUnmodeled(s.newCreation(200+id, encodeTerms(1, newTerms(scopes[0], initialPrivacy, ""))))
	}
	s.requireRejected(s.newAmendment(smallStudy, encodeTerms(0, newLargeTerms())), reasonQuotaExceeded, "a reviewer must approve")

	ofOtherOwner, approval := s.newCreation(101, terms), s.newRequest(0, &fedfencev1.Command{Kind: &fedfencev1.Command_Review{
		Review: &fedfencev1.Review{StudyId: smallStudy + 1, Decision: decisionApprove, TermsHash: terms.Hash},
	}})
	ofOtherOwner.command.Actor = "other"
	for _, result := range s.applyUnmodeled(ofOtherOwner, approval, s.newCreation(102, terms)) {
		require.Nil(t, result.Rejection)
	}
}

func TestStudyCommandsWriteOnlyThePartsThatTheyReplace(t *testing.T) {
	s := newScript(t)
	s.approveAmendment(newLargeTerms(), false)
	s.requireAccepted(s.newRoundStep(privateStudy))
	s.requireAccepted(s.newAmendment(privateStudy, encodeTerms(0, newLargeTerms())))
	for _, o := range []operation{s.newStateChange(privateStudy, studyPaused, 0), s.newAbort(privateStudy), s.newReview(privateStudy, decisionReject, false)} {
		s.restartLedger()
		s.requireAccepted(o)
		_, err := s.ledger.FlushEntries(t.Context())
		require.NoError(t, err)
		require.Less(t, s.ledger.current.Load().db.Metrics().Levels[0].TableBytesFlushed, uint64(4<<10))
		expected := s.getStudy()
		s.restartLedger()
		require.True(t, proto.Equal(expected, s.getStudy()))
	}
}
