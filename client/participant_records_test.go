package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var errLockedStore = errors.New("the store is locked")

// mockTermsHistory answers ListTerms.
type mockTermsHistory struct {
	listCount     atomic.Int64
	isUnavailable atomic.Bool
}

// amendColumns replaces newPrivateTerms by a second version, whose first field has columns.
func (p *testParticipant) amendColumns(t *testing.T, columns ...string) (*protocol.Terms, *mockTermsHistory) {
	amended, history := newPrivateTerms(), new(mockTermsHistory)
	amended.Fields[0].Columns = columns
	versions := []*fedfencev1.Terms{{Version: 1, Document: p.grant.Terms.Document}, {Version: 2, Document: p.mock.setRoundTerms(t, amended)}}
	p.grant.Terms.Document = versions[1].GetDocument()
	p.mock.runLocked(func() { p.mock.task.TermsVersion = 2 })
	const procedure = fedfencev1connect.StudyServiceListTermsProcedure
	serveRequest := *p.mock.middleware.Load()
	p.mock.setMiddleware(func(server string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == procedure {
			next = connect.NewUnaryHandlerSimple(procedure, func(_ context.Context, request *fedfencev1.ListTermsRequest) (*fedfencev1.ListTermsResponse, error) {
				if history.isUnavailable.Load() {
					return nil, connect.NewError(connect.CodeUnavailable, errors.New("no leader"))
				} else if request.GetFirstVersion() == 1 {
					history.listCount.Add(1)
				}
				return &fedfencev1.ListTermsResponse{Terms: versions[request.GetFirstVersion()-1:]}, nil
			})
		}
		serveRequest(server, writer, request, next)
	})
	return amended, history
}

func (p *testParticipant) countCheckIns() (count int) {
	p.mock.runLocked(func() { count = len(p.mock.checkIns) })
	return count
}

// The device has stored no columns, as after an upgrade, a reinstallation or a restore.
func TestRemovedColumnIsNotRead(t *testing.T) {
	t.Parallel()
	for _, grantsAgain := range []bool{false, true} {
		p, _ := newPrivateParticipant(t, trainConstant)
		narrower, history := p.amendColumns(t, "lead_2")
		if grantsAgain {
			mustSucceed(p.Patient.Grant(t.Context(), p.grant))
		}
		for _, expected := range []string{"earlier terms", "needs ReadColumns", "needs ReadColumns"} {
			history.isUnavailable.Store(expected == "earlier terms")
			_, err := p.Participate(t.Context())
			require.ErrorContains(t, err, expected)
		}
		require.EqualValues(t, 1, history.listCount.Load())
		require.Empty(t, p.readFields)
		p.requireNoUpload(t)
		p.ReadColumns = func(field protocol.Field) (string, error) {
			require.Contains(t, narrower.Fields, field)
			return "", nil
		}
		require.True(t, mustSucceed(p.Participate(t.Context())).Uploaded)
	}
}

func TestReadFieldContinuesAfterAColumnIsAdded(t *testing.T) {
	t.Parallel()
	p, _ := newPrivateParticipant(t, trainConstant)
	p.amendColumns(t, "lead_1", "lead_2", "lead_3")
	mustSucceed(p.Patient.Grant(t.Context(), p.grant))
	require.True(t, mustSucceed(p.Participate(t.Context())).Uploaded)
}

func TestUnreadableRecordsSpendNoBudget(t *testing.T) {
	t.Parallel()
	p, _ := newPrivateParticipant(t, trainConstant)
	var spending client.Spending
	p.Patient.PersistSpendingWith(func(_ string, update func(*client.Spending)) error {
		update(&spending)
		return nil
	})
	// The store locks between the first check-in and its turn.
	locks := true
	p.ReadColumns = func(protocol.Field) (string, error) {
		if locks && p.countCheckIns() > 0 {
			return "", errLockedStore
		}
		return "", nil
	}
	for range 3 {
		_, err := p.Participate(t.Context())
		require.ErrorIs(t, err, client.ErrNotReady)
		require.ErrorIs(t, err, errLockedStore)
	}
	next, err := p.RunSession(t.Context())
	require.NoError(t, err)
	require.WithinRange(t, next, time.Now(), time.Now().Add(15*time.Second))
	require.Equal(t, 1, p.countCheckIns())
	require.Zero(t, spending.Spent)
	p.requireNoUpload(t)

	locks = false
	require.True(t, mustSucceed(p.Participate(t.Context())).Uploaded)
}

func TestDeviceWithoutTheStudyCodeDoesNotCheckIn(t *testing.T) {
	t.Parallel()
	for expected, checkStudy := range map[string]func(uint32, *protocol.Terms) error{
		"needs CheckStudy": nil, "unknown study": func(uint32, *protocol.Terms) error { return errors.New("unknown study") },
	} {
		p, _ := newPrivateParticipant(t, trainConstant)
		var reported error
		p.Study, p.AllStudies, p.CheckStudy, p.OnOutcome = 0, true, checkStudy, func(_ client.Outcome, err error) { reported = err }
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		mustSucceed(p.RunSession(ctx))
		cancel()
		require.ErrorIs(t, reported, client.ErrNotReady)
		require.ErrorContains(t, reported, expected)
		require.Zero(t, p.countCheckIns())
	}
}

// Otherwise a model that fails on certain records would reveal them through the manifest.
func TestTrainerCannotWithholdAPrivateUpload(t *testing.T) {
	t.Parallel()
	p, _ := newPrivateParticipant(t, func(context.Context, *client.TrainingTask[string]) (client.Update, error) {
		return client.Update{}, client.ErrNotReady
	})
	outcome, _ := p.Participate(t.Context())
	require.True(t, outcome.Uploaded)
}

func TestOnlyAReadWithRecordsDecidesThatAPatientIsIneligible(t *testing.T) {
	t.Parallel()
	for _, first := range []struct {
		ages    []int
		err     error
		isFinal bool
	}{{}, {err: errLockedStore}, {ages: []int{20}, isFinal: true}} {
		base, _ := newPrivateParticipant(t, nil)
		terms := newPrivateTerms()
		terms.Criteria = []protocol.Criterion{{Column: "age", Operator: ">", Value: "40"}}
		base.grant.Terms.Document = base.mock.setRoundTerms(t, terms)
		mustSucceed(base.Patient.Grant(t.Context(), base.grant))
		ages, readErr := first.ages, first.err
		p := client.Participant[map[string][]int]{
			Patient: base.Patient, Device: base.Device, Study: mockStudy,
			ReadColumns: func(field protocol.Field) (map[string][]int, error) {
				return map[string][]int{field.Columns[0]: ages, "age": ages}, readErr
			},
			IsEligible: func(*protocol.Terms) (bool, error) { return len(ages) > 0 && ages[0] > 40, nil },
			Trainer: client.TrainerFunc[map[string][]int](func(ctx context.Context, _ *client.TrainingTask[map[string][]int]) (client.Update, error) {
				return trainConstant(ctx, nil)
			}),
		}
		_, err := p.Participate(t.Context())
		require.Error(t, err)
		require.Zero(t, base.countCheckIns())
		ages, readErr = []int{50}, nil
		outcome, err := p.Participate(t.Context())
		require.Equal(t, first.isFinal, errors.Is(err, client.ErrNotEligible))
		require.Equal(t, !first.isFinal, outcome.Uploaded)
	}
}
