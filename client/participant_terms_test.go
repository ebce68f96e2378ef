package client_test

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// newPrivateTerms allows two contributions.
func newPrivateTerms() *protocol.Terms {
	terms := protocol.NewScopeTerms(mockScope, "Title", "Never sold.", 20)
	terms.Fields[0].Columns, terms.Fields[1].Columns = []string{"lead_1", "lead_2"}, []string{"label"}
	terms.Privacy = protocol.Privacy{Budget: 200, Charge: 100}
	return terms
}

func (m *mockExchange) setRoundTerms(t *testing.T, terms *protocol.Terms) []byte {
	document, err := terms.Marshal()
	require.NoError(t, err)
	m.runLocked(func() {
		m.terms, m.task.TermsHash, m.task.Charge = document, protocol.ComputeTermsHash(document), terms.Privacy.Charge
	})
	return document
}

// newPrivateParticipant also returns the spent budget that the mock ledger reports.
func newPrivateParticipant(t *testing.T, train client.TrainerFunc[string]) (*testParticipant, *atomic.Uint64) {
	p, recorded := newTestParticipant(t, train), new(atomic.Uint64)
	// A string names no columns, so only an empty one can stand for several.
	p.ReadField = func(name string) (string, error) {
		p.recordRead(name)
		return "", nil
	}
	p.grant.Terms.Document = p.mock.setRoundTerms(t, newPrivateTerms())
	_, err := p.Patient.Grant(t.Context(), p.grant)
	require.NoError(t, err)
	grant := p.Patient.GetState().Studies[0].Grant
	const procedure = fedfencev1connect.DeviceServiceListDeviceMandatesProcedure
	p.mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == procedure {
			next = connect.NewUnaryHandlerSimple(procedure, func(context.Context, *fedfencev1.ListDeviceMandatesRequest) (*fedfencev1.ListDeviceMandatesResponse, error) {
				return &fedfencev1.ListDeviceMandatesResponse{Mandates: []*fedfencev1.DeviceMandate{{Grant: grant, Spent: recorded.Load()}}}, nil
			})
		}
		next.ServeHTTP(writer, request)
	})
	return p, recorded
}

func TestDeviceReadsNothingUnderTermsWiderThanTheSignedOnes(t *testing.T) {
	for name, change := range map[string]func(*protocol.Terms){
		"less noise":         func(terms *protocol.Terms) { terms.Privacy.Charge++ },
		"no noise":           func(terms *protocol.Terms) { terms.Privacy = protocol.Privacy{} },
		"larger budget":      func(terms *protocol.Terms) { terms.Privacy.Budget++ },
		"another column":     func(terms *protocol.Terms) { terms.Fields[1].Columns = []string{"hiv_status"} },
		"fewer contributors": func(terms *protocol.Terms) { terms.MinContributorCount-- },
		"charge alone":       nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, _ := newPrivateParticipant(t, trainConstant)
			if terms := newPrivateTerms(); change != nil {
				change(terms)
				p.mock.setRoundTerms(t, terms)
			} else {
				p.mock.runLocked(func() { p.mock.task.Charge = 0 })
			}
			_, err := p.Participate(t.Context())
			require.ErrorIs(t, err, client.ErrNotPermitted)
			require.Empty(t, p.readFields)
			p.requireNoUpload(t)
		})
	}
}

func TestFailedTrainingUploadsZerosOnlyInAPrivateStudy(t *testing.T) {
	failure := errors.New("diverged")
	for expected, trainingErr := range map[error]error{client.ErrNoExamples: nil, failure: failure} {
		train := func(context.Context, *client.TrainingTask[string]) (client.Update, error) {
			return client.Update{Delta: []float32{0, 0}}, trainingErr
		}
		p := newTestParticipant(t, train)
		_, err := p.Participate(t.Context())
		require.ErrorIs(t, err, expected)
		p.requireNoUpload(t)

		p, _ = newPrivateParticipant(t, train)
		outcome, err := p.Participate(t.Context())
		require.ErrorIs(t, err, expected)
		require.True(t, outcome.Uploaded)
		require.Equal(t, make([]byte, 4), outcome.Upload.Payload)
		require.EqualValues(t, 1, outcome.Upload.Weight)
	}
}

func TestEligibilityPrecedesTheCheckInAndIsEvaluatedOncePerGrant(t *testing.T) {
	t.Parallel()
	p, _ := newPrivateParticipant(t, trainConstant)
	hasRecords := false
	p.IsEligible = func(*protocol.Terms) (bool, error) { return hasRecords, nil }
	restarted := p.Participant
	require.ErrorIs(t, p.Run(t.Context()), client.ErrNotEligible)
	p.mock.runLocked(func() { require.Empty(t, p.mock.checkIns) })
	hasRecords = true
	_, err := p.Participate(t.Context())
	require.NoError(t, err)
	hasRecords = false
	_, err = restarted.Participate(t.Context())
	require.NoError(t, err)
}

func TestOnlyPublishedUploadsSpendTheBudget(t *testing.T) {
	t.Parallel()
	p, recorded := newPrivateParticipant(t, trainConstant)
	for range 4 {
		_, err := p.Participate(t.Context())
		require.NoError(t, err)
	}
	recorded.Store(200)
	checkInCount := p.countCheckIns()
	p.ReadField = func(string) (string, error) {
		assert.Equal(t, checkInCount, p.countCheckIns(), "a read after the check-in")
		return "", nil
	}
	_, err := p.Participate(t.Context())
	require.ErrorIs(t, err, client.ErrBudgetExhausted)
}

func TestSpentBudgetSurvivesARestartAndARestore(t *testing.T) {
	t.Parallel()
	path, patient := filepath.Join(t.TempDir(), "patient.json"), protocol.NewID()
	// Each mock is a cluster with another ID, whose ledger has recorded nothing.
	startDevice := func() (*testParticipant, *atomic.Uint64) {
		p, recorded := newPrivateParticipant(t, trainConstant)
		p.Patient.PersistSpendingWith(identity.NewSpendingStore(path, patient))
		_, err := p.Participate(t.Context())
		require.NoError(t, err)
		return p, recorded
	}
	startDevice()
	p, recorded := startDevice()
	recorded.Store(100)
	_, err := p.Participate(t.Context())
	require.ErrorIs(t, err, client.ErrBudgetExhausted)
}

func TestPrivateStudyGetsZerosFromATrainerThatHangsOrPanics(t *testing.T) {
	testprogram.SkipIfShort(t)
	t.Parallel()
	for expected, fail := range map[string]func(){"deadline exceeded": func() { <-t.Context().Done() }, "panicked": func() { panic("index") }} {
		p, _ := newPrivateParticipant(t, func(ctx context.Context, task *client.TrainingTask[string]) (client.Update, error) {
			fail()
			return trainConstant(ctx, task)
		})
		p.mock.runLocked(func() { p.mock.task.CloseTimeMs = mockTimeMs + 20_000 })
		outcome, err := p.Participate(t.Context())
		require.ErrorContains(t, err, expected)
		require.True(t, outcome.Uploaded)
		require.Equal(t, make([]byte, 4), outcome.Upload.Payload)
	}
}

func TestUnchangedParametersWithoutAWeightAreNotUploaded(t *testing.T) {
	for _, test := range []struct {
		change   float32
		weight   uint32
		expected error
	}{{0, 0, client.ErrNoExamples}, {0, 1, nil}, {0.5, 0, nil}} {
		p := newTestParticipant(t, func(_ context.Context, task *client.TrainingTask[string]) (client.Update, error) {
			task.Parameters[0] += test.change
			return client.Update{Parameters: task.Parameters, Weight: test.weight}, nil
		})
		outcome, err := p.Participate(t.Context())
		require.ErrorIs(t, err, test.expected)
		require.Equal(t, test.expected == nil, outcome.Uploaded)
	}
}

func TestEarlierReleaseDoesNotDecideEligibilityForAQuotedCode(t *testing.T) {
	t.Parallel()
	p, _ := newPrivateParticipant(t, trainConstant)
	terms := newPrivateTerms()
	terms.Criteria = []protocol.Criterion{{Column: "dx", Operator: "=", Value: `"345.10"`}}
	p.grant.Terms.Document = p.mock.setRoundTerms(t, terms)
	mustSucceed(p.Patient.Grant(t.Context(), p.grant))
	var stored client.Spending
	p.Patient.PersistSpendingWith(func(_ string, update func(*client.Spending)) error {
		update(&stored)
		return nil
	})
	isEligible := false
	p.RecordFilter = new(consent.RecordFilter)
	p.IsEligible = func(*protocol.Terms) (bool, error) { return isEligible, nil }
	restarted, upgraded := p.Participant, p.Participant
	require.ErrorIs(t, p.Run(t.Context()), client.ErrNotEligible)
	isEligible = true
	_, err := restarted.Participate(t.Context())
	require.ErrorIs(t, err, client.ErrNotEligible)

	stored.EvaluatedGrant = strings.TrimSuffix(stored.EvaluatedGrant, "/codes") // As 1f132b5 stores it.
	_, err = upgraded.Participate(t.Context())
	require.NoError(t, err)
}
