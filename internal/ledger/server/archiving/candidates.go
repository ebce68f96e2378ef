package archiving

// Later records wait behind a record's model. So the leader uploads a large model before its command is proposed, and after
// the commit writes only a reference. Nothing depends on that upload: without it, writeModel stores the whole model.

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

const (
	// minCandidateBytes take a quarter of a second at minBytesPerSecond. A smaller model costs little more than its reference.
	minCandidateBytes = 256 << 10
	// CandidatePollDuration bounds a call of UploadCandidate, so that its caller notices a revocation or a new leader.
	CandidatePollDuration = 250 * time.Millisecond
	// If contributors revoke faster than the store takes a model, every candidate is rejected. So a round's publication waits for
	// at most maxCandidateCount uploads, and for maxCandidateWait at one leader. That is half of the shortest publication window.
	maxCandidateCount = 3
	maxCandidateWait  = 15 * time.Second
	// maxHeldUploadDuration leaves the rest of a hold to the attempt's other steps.
	maxHeldUploadDuration = node.LocalHoldTimeout * 3 / 4
	// candidateLifetime after a round's first request, its candidate is deleted unless a record has taken it.
	candidateLifetime = 2 * time.Minute
	// candidateRetryDuration is the longest time for which a failed read or write is repeated.
	candidateRetryDuration = logarchive.DetachTimeout
)

type candidateReader func(context.Context, *fedfencev1.UploadCandidateRequest) ([]byte, error)

// candidateUploads belongs to one session, because the next one assumes nothing about the archive's content.
type candidateUploads struct {
	// sessionContext ends all uploads.
	sessionContext context.Context
	writer         *logarchive.Writer
	readCandidate  candidateReader
	detachTimeout  time.Duration
	logger         *slog.Logger

	mutex sync.Mutex
	// secondsPerByte is that of the latest upload of a large model, or 0.
	secondsPerByte float64
	rounds         map[roundKey]*roundUploads
}

// roundKey has only studyName for an initial model.
type roundKey struct {
	studyID   uint32
	round     uint64
	studyName string
}

type roundUploads struct {
	startTime   time.Time
	uploadCount int
	latest      *candidateUpload
}

type candidateUpload struct {
	modelHash string
	cancel    context.CancelFunc
	// ended is closed once the upload has succeeded or failed.
	ended chan struct{}
	// stored is set from the upload's success until the candidate is taken or deleted. candidateUploads.mutex guards it.
	stored *logarchive.Candidate
}

// NeedsCandidateUpload reports whether the command of a model of sizeBytes should wait for the leader's UploadCandidate.
func (a *Archiver) NeedsCandidateUpload(sizeBytes int) bool {
	return a.archive != nil && sizeBytes >= minCandidateBytes
}

// GetCandidateDeadlineMs returns the ledger time from which the publication of the study's last round waits for no upload.
// It is the middle of the publication window, so the other half remains for another attempt, however often the leader changes.
func GetCandidateDeadlineMs(study *fedfencev1.Study) int64 {
	return study.GetLastRound().GetCloseTimeMs() + max(maxCandidateWait.Milliseconds(), int64(study.GetConfig().GetDurationMs())/2)
}

// UploadCandidate starts the upload of a staged model unless it has begun. It reports, only after
// CandidatePollDuration, that the model's command should wait longer. Only the leader does either.
func (a *Archiver) UploadCandidate(ctx context.Context, request *fedfencev1.UploadCandidateRequest) (isPending bool) {
	ctx, cancel := context.WithTimeout(ctx, CandidatePollDuration)
	defer cancel()
	s := a.currentSession.Load()
	for ; s == nil; s = a.currentSession.Load() {
		// A new leader has a session or a failure within two requestTimeout.
		if a.archive == nil || a.getLeadingTerm() == 0 || !a.isAttached() || a.failures.getTaskError(sessionTask) != nil {
			return false
		} else if timeutil.Sleep(ctx, pollInterval) != nil {
			return true
		}
	}
	if !s.acceptsCandidates() {
		return false
	}
	upload := s.candidates.startUpload(request)
	if upload == nil {
		return false
	}
	select {
	case <-upload.ended:
		return false
	case <-ctx.Done():
		return true
	}
}

// acceptsCandidates is true for a detached archive only if it stores records in time. It could not catch up behind a steady stream of slow models.
func (s *session) acceptsCandidates() bool {
	return s.isAttached() || s.hasCaughtUp.Load() && s.failures.getTaskError(writeTask) == nil && time.Duration(s.lastTailWriteNs.Load()) < minAttemptTimeout
}

func newCandidateUploads(ctx context.Context, writer *logarchive.Writer, readCandidate candidateReader, detachTimeout time.Duration, logger *slog.Logger) *candidateUploads {
	return &candidateUploads{
		sessionContext: ctx, writer: writer, readCandidate: readCandidate, detachTimeout: detachTimeout, logger: logger, rounds: make(map[roundKey]*roundUploads),
	}
}

// startUpload ends the upload of the round's previous candidate. It returns nil once the round has reached a limit, or if a rejection is probable.
func (c *candidateUploads) startUpload(request *fedfencev1.UploadCandidateRequest) *candidateUpload {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := roundKey{request.GetStudyId(), request.GetRound(), request.GetStudyName()}
	round := c.rounds[key]
	if round == nil && c.expectsRejection(request) {
		return nil
	} else if round == nil {
		round = &roundUploads{startTime: time.Now()}
		c.rounds[key] = round
		go func() {
			_ = timeutil.Sleep(c.sessionContext, candidateLifetime)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			round.latest.cancel()
			delete(c.rounds, key)
		}()
	}
	isOverdue := time.Since(round.startTime) >= maxCandidateWait
	if round.latest != nil {
		if round.latest.modelHash == string(request.GetModelHash()) && !isOverdue {
			return round.latest
		} else if round.latest.modelHash != string(request.GetModelHash()) {
			round.latest.cancel()
		}
	}
	if isOverdue || round.uploadCount == maxCandidateCount || c.expectsRejection(request) {
		return nil
	}
	ctx, cancel := context.WithCancel(c.sessionContext)
	upload := &candidateUpload{modelHash: string(request.GetModelHash()), cancel: cancel, ended: make(chan struct{})}
	round.latest = upload
	round.uploadCount++
	go c.runUpload(ctx, upload, request)
	return upload
}

// expectsRejection reports whether the upload would outlast a hold, and a contributor probably revoke meanwhile. It needs the mutex.
func (c *candidateUploads) expectsRejection(request *fedfencev1.UploadCandidateRequest) bool {
	uploadSeconds := c.secondsPerByte * float64(request.GetSizeBytes())
	return uploadSeconds > maxHeldUploadDuration.Seconds() && uploadSeconds*request.GetRevocationsPerSecond() >= 1
}

// estimateUploadDuration returns 0 until the session has uploaded a large model.
func (c *candidateUploads) estimateUploadDuration(sizeBytes int) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Duration(c.secondsPerByte * float64(sizeBytes) * float64(time.Second))
}

// measureUpload calls write, which uploads model, and records the speed of a success.
func (c *candidateUploads) measureUpload(model []byte, write func() error) error {
	startTime := time.Now()
	err := write()
	if err == nil && len(model) >= minCandidateBytes {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.secondsPerByte = time.Since(startTime).Seconds() / float64(len(model))
	}
	return err
}

// runUpload keeps the candidate until ctx ends, and then deletes it unless it was taken.
func (c *candidateUploads) runUpload(ctx context.Context, upload *candidateUpload, request *fedfencev1.UploadCandidateRequest) {
	candidate, err := c.writeCandidate(ctx, request)
	if err == nil {
		c.swapStored(upload, candidate)
	} else if ctx.Err() == nil {
		level := slog.LevelWarn
		if estimate := c.estimateUploadDuration(int(request.GetSizeBytes())); candidate == nil && estimate > 0 && estimate < maxHeldUploadDuration {
			level = slog.LevelDebug // With a fast store, a leader that is the last to stage a model routinely skips it.
		}
		c.logger.Log(ctx, level, "a model was not uploaded to the log archive before its command, so later writes will wait for it", "error", err)
	}
	close(upload.ended)
	if err == nil {
		<-ctx.Done()
		candidate = c.swapStored(upload, nil)
	}
	if candidate != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		defer cancel()
		_ = c.writer.DeleteCandidate(ctx, candidate) // Without its key it only takes space.
	}
}

func (c *candidateUploads) swapStored(upload *candidateUpload, candidate *logarchive.Candidate) (previous *logarchive.Candidate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, upload.stored = upload.stored, candidate
	return previous
}

// writeCandidate returns a candidate with an error if the store may have its object.
func (c *candidateUploads) writeCandidate(ctx context.Context, request *fedfencev1.UploadCandidateRequest) (*logarchive.Candidate, error) {
	// The leader may stage the model last, or never. The command waits for that no longer than later writes would wait for the upload.
	estimate := c.estimateUploadDuration(int(request.GetSizeBytes()))
	var model []byte
	if err := retryUntilTimeout(ctx, min(cmp.Or(estimate, candidateRetryDuration), candidateRetryDuration), func() (err error) {
		model, err = c.readCandidate(ctx, request)
		return err
	}); err != nil {
		return nil, err
	}
	candidate := logarchive.NewCandidate(model)
	return candidate, c.retryUpload(ctx, model, func(ctx context.Context) error { return c.writer.WriteCandidate(ctx, candidate, model) })
}

// retryUpload times out only its first attempt: that replaces a stalled request, and costs a store that has become slower only one timeout.
func (c *candidateUploads) retryUpload(ctx context.Context, model []byte, write func(context.Context) error) error {
	if estimate := c.estimateUploadDuration(len(model)); estimate > 0 {
		attemptContext, cancel := context.WithTimeout(ctx, c.detachTimeout+uploadTimeoutFactor*estimate)
		defer cancel()
		if err := c.measureUpload(model, func() error { return write(attemptContext) }); err == nil || ctx.Err() != nil {
			return err
		}
	}
	return retryUntilTimeout(ctx, candidateRetryDuration, func() error { return c.measureUpload(model, func() error { return write(ctx) }) })
}

// takeCandidate ends the upload for a committed model's round. It returns the candidate, which is then never deleted, if that is the model and is stored.
func (c *candidateUploads) takeCandidate(reference modelReference) (candidate *logarchive.Candidate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if round := c.rounds[reference.round]; round != nil {
		if round.latest.cancel(); round.latest.modelHash == string(reference.hash[:]) {
			candidate, round.latest.stored = round.latest.stored, nil
		}
	}
	return candidate
}

// retryUntilTimeout repeats attempt until it succeeds. It starts no attempt after timeout, and interrupts none.
func retryUntilTimeout(ctx context.Context, timeout time.Duration, attempt func() error) error {
	for deadline, delay := time.Now().Add(timeout), minRetryDelay; ; delay = min(2*delay, timeout/8) {
		if err := attempt(); err == nil || time.Now().After(deadline) || timeutil.Sleep(ctx, delay) != nil {
			return err
		}
	}
}
