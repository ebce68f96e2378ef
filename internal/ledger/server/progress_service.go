package server

import (
	"context"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/consent/roundcount"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// progressTimeout is the wait for one aggregator.
const progressTimeout = time.Second

type progressService struct{ *server }

func (s progressService) GetRoundProgress(ctx context.Context, request *fedfencev1.GetRoundProgressRequest) (*fedfencev1.GetRoundProgressResponse, error) {
	study, err := studyService(s).readAuthorizedStudy(ctx, request.GetStudyId())
	if err != nil {
		return nil, err
	}
	response := &fedfencev1.GetRoundProgressResponse{Study: study}
	if study.GetLastRound().GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN {
		heartbeat, err := s.replica.SendHeartbeat(ctx, new(fedfencev1.HeartbeatRequest))
		if err != nil {
			return nil, err
		}
		response.UploadsWithheld = getCaller(ctx).Role == pki.RoleResearcher && study.GetLastRound().GetTerms().GetPrivacy().GetCharge() > 0
		tally := roundcount.NewTally()
		for _, share := range s.fetchShares(ctx, heartbeat.GetAggregators(), study.GetLastRound()) {
			if share != nil && response.UploadsWithheld {
				share = &fedfencev1.GetProgressResponse{Selected: share.GetSelected()}
			}
			if share == nil || tally.AddShare(share) != nil {
				response.UnreachableAggregatorCount++
			}
		}
		response.Counts = tally.CountMandates()
	}
	response.TimeMs, _ = s.replica.GetLedgerTime()
	return response, nil
}

// fetchShares returns nil for each aggregator that does not answer.
func (s progressService) fetchShares(ctx context.Context, aggregators []*fedfencev1.AggregatorPresence, round *fedfencev1.Round) []*fedfencev1.GetProgressResponse {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	request := &fedfencev1.GetProgressRequest{StudyId: round.GetStudyId(), Round: round.GetNumber()}
	shares := make([]*fedfencev1.GetProgressResponse, len(aggregators))
	var group sync.WaitGroup
	for index, presence := range aggregators {
		group.Go(func() {
			shares[index], _ = fedfencev1connect.NewAggregatorServiceClient(s.aggregatorClient, "https://"+presence.GetPeerAddress()).GetProgress(ctx, request)
		})
	}
	group.Wait()
	return shares
}
