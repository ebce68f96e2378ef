package statemachine

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (s script) newRollback(source uint64) operation {
	rollback := &fedfencev1.Rollback{StudyId: privateStudy, SourceVersion: source, ModelHash: make([]byte, 32)}
	return s.newRequest(privateStudy, &fedfencev1.Command{Kind: &fedfencev1.Command_Rollback{Rollback: rollback}})
}

func (s script) newExclusion(indexes ...uint32) operation {
	exclusion := &fedfencev1.ExcludeMandates{StudyId: privateStudy, Indexes: indexes, Reason: "test"}
	return s.newRequest(privateStudy, newExclusionCommand(exclusion))
}

func newExclusionCommand(exclusion *fedfencev1.ExcludeMandates) *fedfencev1.Command {
	return &fedfencev1.Command{
		Credential: &fedfencev1.Credential{SerialNumber: []byte{1}, Holder: "reviewer/actor", ExpiryMs: 1 << 50},
		Kind:       &fedfencev1.Command_ExcludeMandates{ExcludeMandates: exclusion},
	}
}

func TestRollbackAbortsTheOpenRoundAndExtendsTheChain(t *testing.T) {
	s := newScript(t)
	s.commitOperation(s.openVersion(0))
	s.requireRejected(s.newRollback(1), reasonInvalidArgument, "expected a version before the head")
	foreign, byOwner := s.newRollback(0), s.newExclusion(0)
	foreign.command.Actor, byOwner.command.Credential.Holder = "other", "researcher/actor"
	s.requireRejected(foreign, reasonNotOwner, "does not own")
	s.requireRejected(byOwner, reasonInvalidArgument, "expected a reviewer")
	publication, rollback := s.openVersion(0), s.newRollback(0)
	record := s.commitOperation(rollback)
	require.EqualValues(t, 2, s.commitOperation(rollback).Version, "a retry adds no version")
	s.requireRejected(publication, reasonWrongRound, "not open")
	version, err := s.ledger.GetVersion(privateStudy, 2)
	require.NoError(t, err)
	require.Equal(t, (&fedfencev1.Version{
		StudyId: privateStudy, Number: 2, TermsVersion: 1, SourceVersion: new(uint64), PinnedPosition: record.Position, PublishTimeMs: record.TimeMs,
		ModelHash: make([]byte, 32), ParentModelHash: publication.command.GetPublish().ModelHash,
	}).String(), version.String())
	s.commitOperation(s.openVersion(0))
	require.Equal(t, version.ModelHash, s.getStudy().LastRound.ParentModelHash)
	s.commitOperation(s.newReview(privateStudy, decisionSuspend, false))
	s.requireRejected(s.newRollback(0), reasonStudyNotActive, "suspended")
}

// Every version that completes a block, and so stores the first chunk of spent budgets, is a rollback.
func TestRollbacksKeepTotalsThroughArchivalRestartAndReplay(t *testing.T) {
	s := newScript(t)
	s.approveAmendment(newTerms(scopes[0], protocol.Privacy{Budget: 1000, Charge: 1}, ""), false)
	mandate := s.grantMandate()
	const contributionCount = (archivableBlockCount + archive.RetainedBlockCount) * auditindex.BlockSize / 2
	for range contributionCount {
		s.commitOperation(s.openVersion(mandate))
		s.commitOperation(s.newRollback(0))
	}
	s.waitForSegments(t)
	s.restartLedger()
	version, err := s.ledger.GetVersion(privateStudy, 2)
	require.NoError(t, err)
	require.Empty(t, version.Manifest)
	for range 2 {
		audit := s.readAudit(t, 0, 0, func() {})
		require.Len(t, audit.Contributions, contributionCount)
		require.EqualValues(t, contributionCount, audit.Studies[0].Spent)
		require.Equal(t, audit.Mandates[1].Earned, s.getStudy().CompensationPaid["USD"])
		replayed := s.replayRecords(t)
		require.NoError(t, s.ledger.Close())
		s.ledger = replayed
	}
}

func TestExclusionFencesTheOpenRoundAndEveryLaterGrant(t *testing.T) {
	s := newScript(t)
	s.grantMandate()
	previousPosition := uint64(len(s.log))
	s.requireAccepted(s.newWrite(t, 1, privateStudy, &scopes[0], 1<<40))
	s.requireRejected(s.newExclusion(0, 3), reasonNotFound, "no mandate 3")
	s.requireRejected(s.newExclusion(), reasonInvalidArgument, "expected 1 to 1000")
	publication := s.openVersion(1, 2)
	exclusion := s.commitOperation(s.newExclusion(0))
	require.Equal(t, []uint32{1}, exclusion.Retired, "mandate 1 superseded mandate 0")
	s.requireRejected(publication, reasonMandateNotCovering, "1 of 2 mandates")
	s.commitOperation(s.openVersion(2))

	s.restartLedger()
	regrant := s.newWrite(t, 0, privateStudy, &scopes[0], 1<<40)
	changePayload(t, func(g *protocol.Grant) { g.PreviousPosition = previousPosition })(regrant.command)
	granted := s.commitOperation(regrant)
	require.Equal(t, []uint32{3}, granted.Retired)
	audit := s.readAudit(t, 0, 0, func() {})
	require.Equal(t, exclusion.Position, audit.Studies[0].Exclusion.GetPosition())
	require.Equal(t, fedfencev1.Coverage_COVERAGE_EXCLUDED, audit.Mandates[2].Coverage)
	require.True(t, proto.Equal(&fedfencev1.MandateCounts{Covering: 1, Excluded: 1, Total: 2}, s.ledger.CountMandates(s.getStudy(), 0)))

	// The fence does not depend on the retirement.
	s.ledger.current.Load().mandates[privateStudy-1].active.GrantMandate(3, consent.Mandate{Scope: scopes[0], GrantPosition: granted.Position, ExpiryMs: 1 << 40})
	s.requireRejected(s.openVersion(3), reasonMandateNotCovering, "1 of 1 mandates")
}

func TestLaterAuditPagesShowTheStudyAsOfTheFirst(t *testing.T) {
	s := newScript(t)
	s.requireAccepted(s.newWrite(t, 1, 1, nil, 0))
	s.requireAccepted(s.newWrite(t, 1, privateStudy, &scopes[0], 1<<40))
	s.requireAccepted(s.newPublication(1))
	expected := s.readAudit(t, 1, 0, func() {})
	actual := s.readAudit(t, 1, 1, sync.OnceFunc(func() {
		s.requireAccepted(s.newPublication(1))
		s.approveAmendment(newTerms(scopes[1], initialPrivacy, ""), false)
		s.requireAccepted(s.newReview(privateStudy, decisionSuspend, false))
		s.commitOperation(s.newExclusion(1))
	}))
	require.Equal(t, expected.String(), actual.String())
}

// BenchmarkCorrections measures the work that grows with a study's patients.
func BenchmarkCorrections(b *testing.B) {
	commons := loadCommons(b)
	for _, patientCount := range []int{1000, 1_000_000} {
		g := newGeneratedStudy(b, commons, commons.StudyGroups[0], initialPrivacy)
		for range patientCount {
			g.addPatient()
		}
		g.publishVersion()
		b.Run(fmt.Sprint("count/", patientCount), func(b *testing.B) {
			for b.Loop() {
				g.ledger.CountMandates(g.ledger.ListStudies()[0], 0)
			}
		})
		b.Run(fmt.Sprint("rollback/", patientCount), func(b *testing.B) {
			rollback := &fedfencev1.Rollback{StudyId: 1, ModelHash: make([]byte, 32)}
			for b.Loop() {
				g.applyCommands(g.newRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_Rollback{Rollback: rollback}}))
			}
		})
		b.Run(fmt.Sprint("exclude/", patientCount), func(b *testing.B) {
			for b.Loop() {
				exclusion := &fedfencev1.ExcludeMandates{StudyId: 1, Reason: "test"}
				for range maxExcludedIndexCount {
					exclusion.Indexes = append(exclusion.Indexes, g.random.Uint32N(uint32(patientCount)))
				}
				g.applyCommands(g.newRequest(newExclusionCommand(exclusion)))
			}
		})
	}
}

func TestExclusionFencesTheRoundThatIsOpenAtTheClosureOfItsStudy(t *testing.T) {
	s := newScript(t)
	publication := s.openVersion(0)
	s.commitOperation(s.newStateChange(privateStudy, studyClosed, 0))
	s.commitOperation(s.newExclusion(0))
	s.requireRejected(publication, reasonMandateNotCovering, "1 of 1 mandates")
	abort := s.newAbort(privateStudy)
	abort.command.GetAbortRound().Round = s.getStudy().LastRound.Number
	s.commitOperation(abort)
	s.requireRejected(s.newExclusion(0), reasonStudyNotActive, "is closed")
}
