package server

import (
	"context"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/archiving"
)

const (
	// candidateCallTimeout allows for the longest supported round trip, and leaves a coordinator's call time for its commit.
	candidateCallTimeout = archiving.CandidatePollDuration + 750*time.Millisecond
	// candidateCallBackoff follows a failed call. Otherwise each attempt to publish would outlast its hold while the leader is reachable only through a relay.
	candidateCallBackoff = 10 * time.Second
)

// failedCandidateCall is a call of UploadCandidate that the leader of term did not answer.
type failedCandidateCall struct {
	term uint64
	time time.Time
}

func (s modelTransferService) UploadCandidate(ctx context.Context, request *fedfencev1.UploadCandidateRequest) (*fedfencev1.UploadCandidateResponse, error) {
	return &fedfencev1.UploadCandidateResponse{IsPending: s.archiver.UploadCandidate(ctx, request)}, nil
}

// isPublicationPending reports whether publish, which may be nil, should wait for the upload of its model to the log archive.
func (s *server) isPublicationPending(ctx context.Context, publish *fedfencev1.Publish) bool {
	study, err := s.ledger.GetStudy(publish.GetStudyId())
	if err != nil || study.GetLastRound().GetQuery() != nil || !s.archiver.NeedsCandidateUpload(modelstore.GetModelSize(study)) {
		return false
	}
	if timeMs, _ := s.replica.GetLedgerTime(); timeMs >= archiving.GetCandidateDeadlineMs(study) {
		return false
	}
	// A publication that the ledger will reject must not wait, because its coordinator needs the time for the next attempt.
	manifest, err := consent.ParseBitmap(publish.GetManifest())
	if err != nil || s.ledger.CheckModelHolders(publish.GetModelHolders()) != nil {
		return false
	}
	if uncovered, rejection := s.ledger.FindUncovered(study.GetId(), publish.GetEpoch(), publish.GetRound(), manifest, 0); rejection != nil || !uncovered.IsEmpty() {
		return false
	}
	counts := publish.GetCounts()
	revocationCount := int64(counts.GetExcluded()) - int64(counts.GetExpired()) - int64(counts.GetOutliers())
	return s.pollCandidateUpload(ctx, &fedfencev1.UploadCandidateRequest{
		StudyId: study.GetId(), Round: publish.GetRound(), ModelHash: publish.GetModelHash(), SizeBytes: int64(modelstore.GetModelSize(study)),
		RevocationsPerSecond: 1000 * float64(revocationCount) / float64(max(study.GetConfig().GetDurationMs(), 1)),
	})
}

func (s *server) awaitInitialModelUpload(ctx context.Context, create *fedfencev1.CreateStudy, sizeBytes int) {
	request := &fedfencev1.UploadCandidateRequest{StudyName: create.GetName(), ModelHash: create.GetModelHash(), SizeBytes: int64(sizeBytes)}
	for isPending := s.archiver.NeedsCandidateUpload(sizeBytes); isPending && ctx.Err() == nil; {
		isPending = s.pollCandidateUpload(ctx, request)
	}
}

// pollCandidateUpload calls the leader's UploadCandidate. A leader that this replica cannot call, or of an earlier release, delays no command.
func (s *server) pollCandidateUpload(ctx context.Context, request *fedfencev1.UploadCandidateRequest) (isPending bool) {
	status := s.replica.GetStatus()
	if status.GetLeader() == s.name {
		return s.archiver.UploadCandidate(ctx, request) || s.replica.GetStatus().GetLeader() != s.name
	}
	if failure := s.failedCandidateCall.Load(); failure != nil && failure.term == status.GetTerm() && time.Since(failure.time) < candidateCallBackoff {
		return false
	}
	for _, member := range s.replica.ListMembers() {
		if member.GetName() == status.GetLeader() {
			callContext, cancel := context.WithTimeout(ctx, candidateCallTimeout)
			response, err := s.history.NewTransferClient(member).UploadCandidate(callContext, request)
			if cancel(); err == nil {
				return response.GetIsPending() || s.replica.GetStatus().GetTerm() != status.GetTerm()
			}
		}
	}
	// The barrier ends after any election, whose winner must upload the model again.
	if s.majority.runWhileReachable(ctx, s.replica.ReadBarrier) != nil {
		return false
	}
	current := s.replica.GetStatus()
	if current.GetTerm() != status.GetTerm() || current.GetLeader() != status.GetLeader() {
		return true
	}
	s.failedCandidateCall.Store(&failedCandidateCall{status.GetTerm(), time.Now()})
	return false
}
