package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/consent/diagnosis"
	"github.com/vuong-health-commons/fedfence/internal/consent/roundcount"
	"github.com/vuong-health-commons/fedfence/internal/ledger/disclosure"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
)

const (
	// progressTimeout is the wait for one aggregator or replica.
	progressTimeout = time.Second
	// aggregatorTimeoutMs without a heartbeat make an aggregator count as not ready.
	aggregatorTimeoutMs = 2000
	// countLifetimeFactor times the duration of a count is how long it is reused, so polling a study costs at most 1% of a core.
	countLifetimeFactor = 100
)

type progressService struct {
	*server
	// mandateCounts maps a study ID to its cachedCounts.
	mandateCounts sync.Map
	// deviceTallies maps a study ID to its cachedTally.
	deviceTallies sync.Map
}

type cachedCounts struct {
	counts *fedfencev1.MandateCounts
	expiry time.Time
}

func (s *progressService) GetRoundProgress(ctx context.Context, request *fedfencev1.GetRoundProgressRequest) (*fedfencev1.GetRoundProgressResponse, error) {
	study, err := studyService{s.server}.readAuthorizedStudy(ctx, request.GetStudyId())
	if err != nil {
		return nil, err
	}
	aggregators, err := s.listAggregators(ctx)
	if err != nil {
		return nil, err
	}
	response, endedNumber := &fedfencev1.GetRoundProgressResponse{Study: study}, study.GetLastRound().GetNumber()
	for _, presence := range aggregators {
		if presence.GetAgeMs() < aggregatorTimeoutMs {
			response.ReadyAggregatorCount++
		}
	}
	lacksDiskSpace := make(chan bool, 1)
	go func() { lacksDiskSpace <- s.lacksDiskSpace(ctx, study) }()
	if study.GetLastRound().GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN {
		s.addRoundCounts(ctx, response, aggregators)
		endedNumber--
	}
	response.LacksDiskSpace = <-lacksDiskSpace
	if err := s.awaitCurrentTime(ctx); err != nil {
		return nil, err
	}
	response.TimeMs = s.ledger.GetState().TimeMs
	return response, s.addDiagnostics(ctx, response, endedNumber)
}

func (s *progressService) addDiagnostics(ctx context.Context, response *fedfencev1.GetRoundProgressResponse, endedNumber uint64) error {
	study := response.GetStudy()
	rounds, roundsErr := s.ledger.ListRounds(study.GetId(), endedNumber, 1)
	head, headErr := s.ledger.ListVersions(study.GetId(), study.GetHeadVersion(), 1)
	response.Mandates = s.countMandates(study, response.GetTimeMs())
	response.FollowsRestore = s.ledger.GetRestorePosition() > cmp.Or(head...).GetPinnedPosition() ||
		study.GetResumeVersion() > 0 && study.GetResumeVersion() == study.GetHeadVersion()
	if err := s.addDeviceCounts(ctx, response); err != nil {
		return err
	}
	// The filter cannot redact text, so diagnostics derive only from what has passed it.
	progress, progressErr := disclosure.FilterMessage(s.newFilter(ctx), response)
	endedRound, err := disclosure.FilterMessage(s.newFilter(ctx), cmp.Or(rounds...))
	abortedCount, countErr := s.countAbortedRounds(endedRound)
	response.Diagnostics = diagnosis.DiagnoseStudy(progress, endedRound, abortedCount)
	return errors.Join(roundsErr, headErr, progressErr, err, countErr)
}

// countAbortedRounds returns the number of consecutive aborted rounds through ended. They are those with its parent version.
func (s *progressService) countAbortedRounds(ended *fedfencev1.Round) (count uint64, err error) {
	if ended.GetState() != fedfencev1.RoundState_ROUND_STATE_ABORTED {
		return 0, nil
	}
	earlierCount := sort.Search(int(ended.GetNumber()), func(index int) bool {
		rounds, listErr := s.ledger.ListRounds(ended.GetStudyId(), uint64(index)+1, 1)
		err = cmp.Or(err, listErr)
		return cmp.Or(rounds...).GetParentVersion() >= ended.GetParentVersion()
	})
	return ended.GetNumber() - uint64(earlierCount), err
}

// lacksDiskSpace reports whether the voters that would refuse the study's model leave no majority. It counts none that does not answer.
func (s *progressService) lacksDiskSpace(ctx context.Context, study *fedfencev1.Study) bool {
	const parameterBytes = 4
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	request := &fedfencev1.CheckDiskSpaceRequest{SizeBytes: parameterBytes * int64(study.GetParameterCount())}
	voters := slices.DeleteFunc(slices.Clone(s.replica.ListMembers()), func(member *fedfencev1.Member) bool { return !member.GetVoter() })
	var group sync.WaitGroup
	var refusingCount atomic.Int64
	for _, voter := range voters {
		group.Go(func() {
			if response, _ := s.history.NewTransferClient(voter).CheckDiskSpace(ctx, request); response.GetLacksSpace() {
				refusingCount.Add(1)
			}
		})
	}
	group.Wait()
	return 2*int(refusingCount.Load()) >= max(len(voters), 1)
}

// listAggregators waits while a new leader has had no time to receive any heartbeat.
func (s *progressService) listAggregators(ctx context.Context) ([]*fedfencev1.AggregatorPresence, error) {
	for {
		heartbeat, err := s.sendHeartbeat(ctx, new(fedfencev1.HeartbeatRequest))
		if err != nil || len(heartbeat.GetAggregators()) > 0 || heartbeat.GetLeaderTenureMs() >= aggregatorTimeoutMs {
			return heartbeat.GetAggregators(), err
		}
		if err := timeutil.Sleep(ctx, progressTimeout/4); err != nil {
			return nil, err
		}
	}
}

func (s *progressService) countMandates(study *fedfencev1.Study, timeMs int64) *fedfencev1.MandateCounts {
	start := time.Now()
	if cached, found := s.mandateCounts.Load(study.GetId()); found && start.Before(cached.(cachedCounts).expiry) {
		return cached.(cachedCounts).counts
	}
	counts := s.ledger.CountMandates(study, timeMs)
	s.mandateCounts.Store(study.GetId(), cachedCounts{counts, start.Add(min(countLifetimeFactor*time.Since(start), limits.ShortTimeout))})
	return counts
}

func (s *progressService) addRoundCounts(ctx context.Context, response *fedfencev1.GetRoundProgressResponse, aggregators []*fedfencev1.AggregatorPresence) {
	round, tally := response.GetStudy().GetLastRound(), roundcount.NewTally()
	for _, share := range s.fetchShares(ctx, aggregators, round) {
		response.CohortCapacity = max(response.GetCohortCapacity(), share.GetCohortCapacity())
		if share == nil || tally.AddShare(share) != nil {
			response.UnreachableAggregatorCount++
		}
	}
	response.Counts = tally.CountMandates()
}

// fetchShares returns nil for each aggregator that does not answer.
func (s *progressService) fetchShares(ctx context.Context, aggregators []*fedfencev1.AggregatorPresence, round *fedfencev1.Round) []*fedfencev1.GetProgressResponse {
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
