package history

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// historyClusterVersion is the first at which every member serves HistoryService.
	historyClusterVersion = 3
	// maxCheckedBytes of models, and as many of segments, are hashed by a check that no caller has requested. The scrub reads the rest.
	maxCheckedBytes = 128 << 20
	// historyWaitTimeout spans several maintenance passes, in one of which a healthy replica fetches the latest models.
	historyWaitTimeout  = 3 * time.Second
	historyPollInterval = 20 * time.Millisecond
	lostRetryTimeout    = 10 * time.Second
	// lostReadTimeout is how long a read of lost history waits for the sources to answer again. After that, their last answers stand.
	lostReadTimeout = time.Second
)

// fileChecks schedules the checks of the history's files: one after the start, one for each later
// request, and one after the repair of a lost segment that lists models. Only a requested check is full: it reads every file.
type fileChecks struct {
	mutex sync.Mutex
	// checkedTime is the beginning of the last complete check, and fullyCheckedTime that of the last full one.
	requestedTime, checkedTime, fullyCheckedTime time.Time
	// lostSegments has the Hash of each lost segment without which the model store has proceeded.
	lostSegments sync.Map
	// repairTime is when one of those was last found repaired. A check that began earlier does not count.
	repairTime time.Time
	// salvagedSegments has the Reference of each lost segment for which no peer had a model file that this replica lacked.
	salvagedSegments sync.Map
	// hasCheckedListableFiles is set after a check that was complete, except for the models that only an unreadable segment lists.
	hasCheckedListableFiles atomic.Bool
}

// requestCheck reports whether a check that began after minTime is complete, and otherwise makes one due. It must be full unless minTime is zero.
func (c *fileChecks) requestCheck(minTime time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if minTime.After(c.requestedTime) {
		c.requestedTime = minTime
	}
	return c.checkedTime.After(c.repairTime) && (minTime.IsZero() || c.fullyCheckedTime.After(minTime))
}

// expireAfterRepairs makes a check due if one of lostSegments has a local copy again.
func (c *fileChecks) expireAfterRepairs(hasSegment func(segment.Hash) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for hash := range c.lostSegments.Range {
		if hasSegment(hash.(segment.Hash)) {
			c.lostSegments.Delete(hash)
			c.repairTime = time.Now()
		}
	}
}

// trackSegmentLoss reports whether a segment is lost. If so, its repair expires the last check of the files.
func (m *Maintainer) trackSegmentLoss(reference segment.Reference) bool {
	isLost := m.segments.IsLost(reference)
	if isLost {
		m.fileChecks.lostSegments.Store(reference.Hash, true)
	}
	return isLost
}

// runIfDue has one caller at a time.
func (c *fileChecks) runIfDue(check func(isFull bool) error) error {
	c.mutex.Lock()
	isFull := !c.requestedTime.IsZero() && !c.fullyCheckedTime.After(c.requestedTime)
	startTime, isDue := time.Now(), isFull || !c.checkedTime.After(c.repairTime)
	c.mutex.Unlock()
	if !isDue {
		return nil
	}
	if err := check(isFull); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.checkedTime = startTime; isFull {
		c.fullyCheckedTime = startTime
	}
	return nil
}

func (m *Maintainer) checkFiles(ctx context.Context) error {
	if !m.replica.IsServing() {
		return rpcerror.ErrRecovering
	}
	m.fileChecks.expireAfterRepairs(m.ledger.GetSegmentStore().HasSegment)
	return m.fileChecks.runIfDue(func(isFull bool) error {
		// A promotion waits only for the first part, and a failure of that part does not repeat the second.
		err := m.checkNewestFiles(ctx)
		if err == nil && isFull {
			err = m.readAllFiles(ctx)
		}
		if err != nil {
			return errors.Join(err, timeutil.Sleep(ctx, maintenanceInterval))
		}
		return nil
	})
}

func (m *Maintainer) checkNewestFiles(ctx context.Context) error {
	m.segments.CheckFiles(m.listSegments(), maxCheckedBytes)
	if protocol.IsGateway(m.name) {
		return nil
	}
	m.retryLostHistory(ctx)
	var checkErr error
	err := m.RunWithSegments(ctx, func() error {
		checkErr = m.models.CheckFiles(ctx, maxCheckedBytes)
		return checkErr
	})
	if _, isMissing := errors.AsType[*segment.MissingError](checkErr); checkErr == nil || isMissing {
		m.fileChecks.hasCheckedListableFiles.Store(true)
	}
	if err != nil {
		return err
	}
	// salvageNewLosses repeats a failed copy. The last answer of a peer that is down stands.
	_ = m.salvageSegments(ctx, m.isSalvageable, lostReadTimeout)
	return nil
}

// readAllFiles verifies the content of the log, the database, the segments and the models, and marks what is damaged.
func (m *Maintainer) readAllFiles(ctx context.Context) error {
	if err := m.replica.VerifyFiles(ctx); err != nil {
		return err
	}
	for reference := range slices.Chunk(m.listSegments(), 1) {
		if m.segments.CheckFiles(reference, math.MaxUint64); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if protocol.IsGateway(m.name) {
		return nil
	}
	return m.RunWithSegments(ctx, func() error { return m.models.CheckFiles(ctx, math.MaxInt64) })
}

// retryLostHistory continues while it finds copies, because a member may have got some back since they counted as lost.
func (m *Maintainer) retryLostHistory(ctx context.Context) {
	countLost := func() int { return len(m.models.ListLostModels()) + int(m.segments.CountCopies(m.listSegments()).Lost) }
	for lostCount, previousCount := countLost(), math.MaxInt; lostCount > 0 && lostCount < previousCount; lostCount, previousCount = countLost(), lostCount {
		retryCtx, cancel := context.WithTimeout(ctx, lostRetryTimeout)
		m.segments.RetryLostSegments(retryCtx, m.listSegments())
		m.models.RetryLostModels(retryCtx)
		cancel()
	}
}

func (m Service) CheckHistory(ctx context.Context, request *fedfencev1.CheckHistoryRequest) (*fedfencev1.CheckHistoryResponse, error) {
	var minCheckTime time.Time
	awaitWrites := m.config.AwaitBarrier
	if request.MaxCheckAgeMs != nil {
		minCheckTime = time.Now().Add(-time.Duration(request.GetMaxCheckAgeMs()) * time.Millisecond)
		// In an idle cluster a barrier needs no disk, so only a new entry shows that this replica's is not stalled.
		awaitWrites = m.config.AwaitNewEntry
	}
	if err := awaitWrites(ctx); err != nil {
		return nil, err
	}
	// Later versions do not count, or a replica that is always one version behind would never be complete.
	studies := m.ledger.ListStudies()
	waitCtx, cancel := context.WithTimeout(ctx, historyWaitTimeout)
	defer cancel()
	for delay := historyPollInterval; ; delay += historyPollInterval {
		status := m.describeHistoryThrough(m.config.GetReplicaStatus(), studies, minCheckTime)
		if archive.HasAllHistory(status) || timeutil.Sleep(waitCtx, delay) != nil {
			return &fedfencev1.CheckHistoryResponse{Status: status}, nil
		}
	}
}

// CheckRemoval refuses to remove a member whose history the other voters may still need.
func (m *Maintainer) CheckRemoval(ctx context.Context, name string) error {
	if err := m.config.AwaitBarrier(ctx); err != nil {
		return err
	}
	members := m.replica.ListMembers()
	isMember := slices.ContainsFunc(members, func(member *fedfencev1.Member) bool { return member.GetName() == name })
	if !isMember || protocol.IsGateway(name) || m.ledger.GetState().ClusterVersion < historyClusterVersion {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, historyWaitTimeout+surveyTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	isComplete := make([]bool, len(members))
	checkAnswers := func() error {
		return archive.CheckRemoval(members, name, func(index int) bool { return isComplete[index] })
	}
	for index, member := range members {
		if !member.GetVoter() || member.GetName() == name {
			continue
		}
		calls.Go(func() {
			response, _ := m.newHistoryClient(member).CheckHistory(ctx, &fedfencev1.CheckHistoryRequest{}) // A voter that does not answer is no copy.
			mutex.Lock()
			defer mutex.Unlock()
			if isComplete[index] = archive.HasAllHistory(response.GetStatus()); checkAnswers() == nil {
				cancel()
			}
		})
	}
	calls.Wait()
	if err := checkAnswers(); err != nil {
		return rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "%v", err)
	}
	return nil
}
