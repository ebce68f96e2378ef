package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestStreamHasTheLatestTurnUpdatesAfterARestart(t *testing.T) {
	const versionCount = consent.TurnUpdateCount + 2
	s := newScript(t)
	s.approveAmendment(newTerms(scopes[0], protocol.Privacy{Budget: 1000, Charge: 1}, ""), false)
	mandate := s.grantMandate()
	var expectedNumbers, positions []uint64
	for number := range uint64(versionCount) {
		publication := s.newPublication(mandate)
		publication.command.GetPublish().TurnUpdate = &fedfencev1.TurnUpdate{SequenceNumber: number + 1}
		publication.command.GetPublish().Arrivals = &fedfencev1.RoundArrivals{SurplusCount: 7}
		s.requireAccepted(publication)
		expectedNumbers, positions = append(expectedNumbers, number+1), append(positions, s.getStudy().LastRound.EndPosition)
	}
	s.restartLedger()
	require.EqualValues(t, 7, s.getStudy().LastRound.Arrivals.SurplusCount)
	for afterPosition, expectedCount := range map[uint64]int{0: consent.TurnUpdateCount, positions[0]: consent.TurnUpdateCount, positions[versionCount-3]: 2} {
		var numbers []uint64
		_, err := s.ledger.SendChanges(t.Context(), afterPosition, func(message *fedfencev1.FollowResponse) error {
			for _, update := range message.TurnUpdates {
				require.EqualValues(t, privateStudy, update.StudyId)
				numbers = append(numbers, update.SequenceNumber)
			}
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, expectedNumbers[versionCount-expectedCount:], numbers, "afterPosition %d", afterPosition)
	}
}
