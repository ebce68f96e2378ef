package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var restoredCluster = protocol.ClusterID{1}

// restoreLedger continues the ledger as restoredCluster, and reloads it from its rows.
func (s script) restoreLedger(restore *fedfencev1.Restore) *fedfencev1.Study {
	require.NoError(s.t, s.ledger.AppendRestore(restoredCluster, restore))
	options := s.ledger.options
	require.NoError(s.t, s.ledger.Close())
	var err error
	s.ledger, err = Open(options)
	require.NoError(s.t, err)
	return s.ledger.getHead().getStudy(privateStudy)
}

// applyAfterRestore applies a command that the model of the log does not follow. actor is empty for a patient's write.
func (s script) applyAfterRestore(actor string, command *fedfencev1.Command) *fedfencev1.Result {
	if command.Actor = actor; actor != "" {
		command.RequestId = new(protocol.NewID())[:]
	}
	results, err := s.ledger.applyOffline(0, 0, command)
	require.NoError(s.t, err)
	return results[0]
}

func (s script) regrantAfterRestore() *fedfencev1.Result {
	regrant := s.newWrite(s.t, 0, privateStudy, &scopes[0], 1<<40).command
	changePayload(s.t, func(g *protocol.Grant) { g.Cluster, g.PreviousPosition, g.Nonce = restoredCluster, 0, protocol.NewID() })(regrant)
	return s.applyAfterRestore("", regrant)
}

func (s script) reconcileAccounts(registrar string) {
	command := &fedfencev1.Command{Kind: &fedfencev1.Command_ReconcileAccounts{ReconcileAccounts: new(fedfencev1.ReconcileAccounts)}}
	require.Nil(s.t, s.applyAfterRestore(registrar, command).GetRejection())
}

func (s script) reinstateStudy() {
	command := &fedfencev1.Command{Kind: &fedfencev1.Command_Review{Review: &fedfencev1.Review{StudyId: privateStudy, Decision: decisionReinstate}}}
	require.Nil(s.t, s.applyAfterRestore("board", command).GetRejection())
}

func TestCompleteLogKeepsMandatesAndAbortsTheOpenRound(t *testing.T) {
	s := newScript(t)
	s.requireAccepted(s.newPublication(0))
	s.newPublication(0)
	study := s.restoreLedger(&fedfencev1.Restore{LogComplete: true, Witnesses: []string{"aggregator-0"}})
	require.Equal(t, roundAborted, study.LastRound.State)
	require.Equal(t, reviewApproved, study.ReviewState)
	require.EqualValues(t, 1, study.HeadVersion)
	audit := s.readAudit(t, 0, 0, func() {})
	require.Empty(t, audit.Revocations)
	require.Equal(t, fedfencev1.Coverage_COVERAGE_COVERING, audit.Mandates[0].Coverage)
	require.Equal(t, initialPrivacy.Charge, audit.Studies[0].Spent)
	require.False(t, audit.Cluster.AwaitsReconciliation)
}

func TestIncompleteLogMakesGrantsWaitForEveryRegistrarAndAReviewer(t *testing.T) {
	s := newScript(t)
	s.restoreLedger(&fedfencev1.Restore{Registrars: []string{"clinic"}})
	for _, registrar := range []string{"other", defaultRegistrarName, "clinic"} {
		require.Equal(t, reasonAwaitsReconciliation, s.regrantAfterRestore().GetRejection().GetReason())
		s.reconcileAccounts(registrar)
	}
	require.Equal(t, reasonStudyNotActive, s.regrantAfterRestore().GetRejection().GetReason())
	s.reinstateStudy()
	require.Nil(t, s.regrantAfterRestore().GetRejection())
}

func TestRevocationDoesNotWaitAfterAnIncompleteLog(t *testing.T) {
	s := newScript(t)
	s.restoreLedger(new(fedfencev1.Restore))
	revocation := s.newWrite(t, 0, privateStudy, nil, 0).command
	changePayload(t, func(r *protocol.Revocation) { r.Cluster = restoredCluster })(revocation)
	require.Nil(t, s.applyAfterRestore("", revocation).GetRejection())
}

func TestIncompleteLogChargesAndSkipsEveryRoundThatCouldHaveRun(t *testing.T) {
	for name, test := range map[string]struct {
		gapRoundCount, seenVersion       uint64
		isRoundOpen                      bool
		expectedLostCount, expectedSpent uint64
	}{
		"no gap":       {expectedSpent: 10},
		"open round":   {isRoundOpen: true, expectedLostCount: 1, expectedSpent: 20},
		"one round":    {gapRoundCount: 1, expectedLostCount: 1, expectedSpent: 20},
		"seen version": {seenVersion: 2, expectedLostCount: 1, expectedSpent: 20},
		"long gap":     {gapRoundCount: 700, expectedLostCount: 700, expectedSpent: initialPrivacy.Budget},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireAccepted(s.newPublication(0))
			if test.isRoundOpen {
				s.newPublication(0)
			}
			previous := s.ledger.getHead().getStudy(privateStudy)
			study := s.restoreLedger(&fedfencev1.Restore{
				GapDurationMs: test.gapRoundCount * uint64(previous.Config.DurationMs), SeenVersions: []*fedfencev1.LostModel{{StudyId: privateStudy, Version: test.seenVersion}},
			})
			require.Equal(t, 1+test.expectedLostCount+lostRollbackCount+1, study.HeadVersion)
			require.Equal(t, previous.HeadModelHash, study.HeadModelHash)
			for _, number := range []uint64{1, 2, study.HeadVersion - 1, study.HeadVersion} {
				version, err := s.ledger.GetVersion(privateStudy, number)
				require.NoError(t, err)
				require.Equal(t, number > 1 && number < study.HeadVersion, version.Skipped, number)
			}
			s.reconcileAccounts(defaultRegistrarName)
			s.reinstateStudy()
			require.Equal(t, test.expectedLostCount > 0, len(s.regrantAfterRestore().GetRecord().GetRetired()) > 0)
			require.Equal(t, test.expectedSpent, s.readAudit(t, 0, 0, func() {}).Studies[0].Spent)
		})
	}
}

func TestRestoreRefusesToSkipTooManyVersions(t *testing.T) {
	require.ErrorIs(t, newScript(t).ledger.AppendRestore(restoredCluster, &fedfencev1.Restore{GapDurationMs: 1 << 50}), ErrGapTooLong)
}

func TestDeviceRevokesASuspendedMandateOnce(t *testing.T) {
	s := newScript(t)
	s.grantMandate()
	position := uint64(len(s.log))
	s.restoreLedger(new(fedfencev1.Restore))
	revokeGrant := func(position uint64) *fedfencev1.Result {
		revocation := s.newWrite(t, 0, privateStudy, nil, 0).command
		changePayload(t, func(r *protocol.Revocation) {
			r.Cluster, r.GrantPosition, r.Nonce = restoredCluster, position, protocol.NewID()
		})(revocation)
		revocation.GetRevocation().SignerKey = s.key
		return s.applyAfterRestore("", revocation)
	}
	require.Equal(t, reasonNotFound, revokeGrant(position-1).GetRejection().GetReason())
	require.Nil(t, revokeGrant(position).GetRejection())
	require.Equal(t, reasonNotFound, revokeGrant(position).GetRejection().GetReason())
}
