package client_test

import (
	"context"
	"errors"
	"math"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestRepeatedFailuresSpendNoBudgetUnlessCountsAreExact(t *testing.T) {
	t.Parallel()
	// In results, F is an error and N a NaN. In the expected uploads, 0 is zeros, 1 an update and - none.
	const results = "FFFNSFFF"
	for areCountsWithheld, expectedUploads := range map[bool]string{true: "00-0100-", false: "00001000"} {
		var uploads []byte
		p, _ := newPrivateParticipant(t, func(ctx context.Context, task *client.TrainingTask[string]) (client.Update, error) {
			if results[len(uploads)] == 'F' {
				return client.Update{}, errors.New("defect of the training code")
			}
			update, err := trainConstant(ctx, task)
			if results[len(uploads)] == 'N' {
				update.Delta[0] = float32(math.NaN())
			}
			return update, err
		})
		p.ReadColumns = func(protocol.Field) (string, error) { return "", nil }
		terms := newPrivateTerms()
		terms.Privacy.Budget = 8 * terms.Privacy.Charge
		p.grant.Terms.Document = p.mock.setRoundTerms(t, terms)
		mustSucceed(p.Patient.Grant(t.Context(), p.grant))
		const procedure = fedfencev1connect.StudyServiceGetStudyProcedure
		serveRequest := *p.mock.middleware.Load()
		p.mock.setMiddleware(func(server string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if request.URL.Path == procedure {
				next = connect.NewUnaryHandlerSimple(procedure, func(context.Context, *fedfencev1.GetStudyRequest) (*fedfencev1.GetStudyResponse, error) {
					return &fedfencev1.GetStudyResponse{Study: &fedfencev1.Study{Id: mockStudy, CountsWithheld: areCountsWithheld}}, nil
				})
			}
			serveRequest(server, writer, request, next)
		})
		// The count must outlast a process, so each access reads the file.
		store := client.NewSpendingStore(t.TempDir()+"/device.json", protocol.NewID())
		p.Patient.PersistSpendingWith(func(_ string, update func(*client.Spending)) error { return store("study", update) })
		var expectedSpent uint64
		for range results {
			p.mock.runLocked(func() { p.mock.task.Round++ })
			outcome, err := p.Participate(t.Context())
			switch {
			case err == nil:
				uploads = append(uploads, '1')
			case outcome.Uploaded:
				uploads = append(uploads, '0')
			default:
				require.ErrorContains(t, err, "defect of the training code")
				uploads = append(uploads, '-')
				continue
			}
			expectedSpent += terms.Privacy.Charge
		}
		require.Equal(t, expectedUploads, string(uploads))
		require.NoError(t, store("study", func(spending *client.Spending) { require.Equal(t, expectedSpent, spending.Spent) }))
	}
}
