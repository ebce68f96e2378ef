package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// A fix must not make the upload depend on the trainer's result: see journal/bugs/overflow-exception-discloses-value.md.
func TestKnownBugTrainerThatAlwaysFailsSpendsTheWholeBudget(t *testing.T) {
	t.Parallel()
	p, _ := newPrivateParticipant(t, func(context.Context, *client.TrainingTask[string]) (client.Update, error) {
		return client.Update{}, errors.New("defect of the training code")
	})
	p.ReadColumns = func(protocol.Field) (string, error) { return "", nil }
	terms := newPrivateTerms()
	terms.Privacy.Budget = 8 * terms.Privacy.Charge
	p.grant.Terms.Document = p.mock.setRoundTerms(t, terms)
	mustSucceed(p.Patient.Grant(t.Context(), p.grant))
	var spending client.Spending
	p.Patient.PersistSpendingWith(func(_ string, update func(*client.Spending)) error {
		update(&spending)
		return nil
	})
	for range 8 {
		p.mock.runLocked(func() { p.mock.task.Round++ })
		_, err := p.Participate(t.Context())
		require.ErrorContains(t, err, "uploaded zeros")
	}
	require.Equal(t, terms.Privacy.Budget, spending.Spent, "if the device now stops earlier, update failing-training-spends-budget.md")
}

// A study without criteria publishes from exactly min_contributors, so at that count the device's absence shows that it has no record.
func TestKnownBugDeviceWithoutRecordsIsAbsentFromAPrivateStudy(t *testing.T) {
	t.Parallel()
	p, _ := newPrivateParticipant(t, trainConstant)
	p.IsEligible = func(*protocol.Terms) (bool, error) { return false, nil }
	_, err := p.Participate(t.Context())
	const message = "if the device now takes part, update public-threshold-discloses-absence.md"
	require.ErrorIs(t, err, client.ErrNotEligible, message)
	require.Zero(t, p.countCheckIns(), message)
}
