package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Each turn has a new Participant, as each session of a phone does. The turns end by their deadline, whether or not their zeros are in time.
func TestHungTrainerCostsOneFurtherContribution(t *testing.T) {
	t.Parallel()
	unblocked := make(chan struct{})
	p, _ := newPrivateParticipant(t, func(ctx context.Context, task *client.TrainingTask[string]) (client.Update, error) {
		<-unblocked
		return trainConstant(ctx, task)
	})
	p.ReadColumns = func(protocol.Field) (string, error) { return "", nil }
	terms := newPrivateTerms()
	terms.Privacy.Budget *= 100
	p.grant.Terms.Document = p.mock.setRoundTerms(t, terms)
	mustSucceed(p.Patient.Grant(t.Context(), p.grant))
	var spending client.Spending
	p.Patient.PersistSpendingWith(func(_ string, update func(*client.Spending)) error {
		update(&spending)
		return nil
	})
	runTurn := func() (client.Outcome, error) {
		participant := p.Participant
		return participant.Participate(t.Context())
	}
	p.mock.runLocked(func() { p.mock.task.CloseTimeMs = mockTimeMs + 5000 })
	for range 2 {
		_, err := runTurn()
		require.Error(t, err)
	}
	checkInCount := p.countCheckIns()
	_, err := runTurn()
	require.ErrorIs(t, err, client.ErrNotReady)
	require.Equal(t, checkInCount, p.countCheckIns())
	require.Equal(t, 2*terms.Privacy.Charge, spending.Spent)

	close(unblocked)
	p.mock.runLocked(func() { p.mock.task.CloseTimeMs = mockTimeMs + 60_000 })
	require.Eventually(t, func() bool {
		outcome, err := runTurn()
		return outcome.Uploaded && err == nil
	}, time.Minute, 10*time.Millisecond)
	p.mock.runLocked(func() { require.NotContains(t, p.mock.statuses, "DATA_UNAVAILABLE/") })
}
