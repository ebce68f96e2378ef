package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func (c *testCluster) newResearcherClient() *client.Client {
	exchange, err := client.New(c.Description, client.Options{Credential: new(c.LoadCredential(c.t, pki.RoleResearcher))})
	require.NoError(c.t, err)
	c.t.Cleanup(exchange.Close)
	return exchange
}

func TestCommittedTimeIsCurrentInAnIdleLedger(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	exchange, position := c.newResearcherClient(), c.getPosition()
	info, err := exchange.GetClusterInfo(c.ctx)
	require.NoError(t, err)
	c.waitUntil(func() bool {
		timeMs, err := exchange.CommitLedgerTime(c.ctx)
		return err == nil && timeMs > info.GetTimeMs()
	})
	require.Equal(t, position, c.getPosition())
}

func TestRoundsWithLargeQueriesAreListedInBoundedResponses(t *testing.T) {
	t.Parallel()
	const roundCount = 45
	c := startCluster(t)
	c.createStudy()
	c.openRound()
	researcher := c.connectAs(pki.RoleResearcher, 0)
	for number := uint64(1); number < roundCount; number++ {
		require.Nil(t, c.commitCommand(&fedfencev1.Command{
			Kind: &fedfencev1.Command_AbortRound{AbortRound: &fedfencev1.AbortRound{StudyId: 1, Epoch: 1, Round: number, Reason: "test"}},
		}).GetRejection())
		_, err := researcher.RequestQuery(c.ctx, &fedfencev1.RequestQueryRequest{RequestId: newRequestID(), StudyId: 1, Query: &fedfencev1.Query{
			Kind: "test/1", Definition: fmt.Appendf(nil, "%q", strings.Repeat("a", 130_000)), ValueCount: 1,
		}})
		require.NoError(t, err)
		require.Nil(t, c.commitCommand(&fedfencev1.Command{
			Kind: &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: 1, Epoch: 1, Round: number + 1}},
		}).GetRejection())
	}
	page, err := researcher.ListRounds(c.ctx, &fedfencev1.ListRoundsRequest{StudyId: 1, AllowsTruncation: true})
	require.NoError(t, err)
	require.Less(t, proto.Size(page), 5<<20)
	// Clients of earlier releases take a short page for the last.
	page, err = researcher.ListRounds(c.ctx, &fedfencev1.ListRoundsRequest{StudyId: 1})
	require.NoError(t, err)
	require.Len(t, page.GetRounds(), roundCount)
	for limit, expectedCount := range map[uint32]int{0: roundCount, roundCount - 2: roundCount - 2} {
		rounds, err := c.newResearcherClient().ListRoundPage(c.ctx, &fedfencev1.ListRoundsRequest{StudyId: 1, Limit: limit})
		require.NoError(t, err)
		require.True(t, proto.Equal(&fedfencev1.ListRoundsResponse{Rounds: page.Rounds[:expectedCount]}, &fedfencev1.ListRoundsResponse{Rounds: rounds}))
	}
}

// An idle leader also stores its time, but only every 5 s, so it cannot add an entry during each request.
func TestEachRequestWithCommitsTimeAppliesAnEntry(t *testing.T) {
	t.Parallel()
	s, patient := startSingleReplica(t)
	for range 5 {
		previousIndex := s.ledger.GetState().AppliedIndex
		patient.c.waitUntil(func() bool {
			_, err := studyService{s}.GetClusterInfo(t.Context(), &fedfencev1.GetClusterInfoRequest{CommitsTime: true})
			return err == nil
		})
		require.Greater(t, s.ledger.GetState().AppliedIndex, previousIndex)
	}
}
