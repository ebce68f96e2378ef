package archiving

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// session writes to the archive while that stays reachable. The next one assumes nothing about its content.
type session struct {
	*leadership
	writer *logarchive.Writer
	// leaseEndTime is logarchive.FenceLease after the start of the last read that found no fence.
	leaseEndTime atomic.Pointer[time.Time]
	// tailObjectCount and tailBytes estimate the records that no pack has, and only trigger a pass of maintainPacks, which measures both.
	tailObjectCount, tailBytes atomic.Int64
	hasCaughtUp                atomic.Bool
	// lastTailWriteNs is the duration of the latest write of a tail object.
	lastTailWriteNs atomic.Int64
	candidates      *candidateUploads

	mutex sync.Mutex
	// confirmedPosition is the end of the stored records.
	confirmedPosition uint64
}

// runUntilFailure returns logarchive.ErrDamaged if the archive has lost records, which a session with needsListing writes again.
func (s *session) runUntilFailure(ctx context.Context, needsListing bool) (err error) {
	openContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if s.writer, err = s.archive.OpenExistingWriter(openContext, s.key); logarchive.IsAbsentOrDamaged(err) {
		s.writer, err = s.archive.OpenWriter(openContext, s.key)
		s.needsFullCopy = s.needsFullCopy || err == nil
	}
	if err != nil {
		return err
	}
	if err := s.renewLease(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	s.candidates = newCandidateUploads(ctx, s.writer, s.config.ReadCandidate, s.detachTimeout, s.config.Node.Logger)
	s.currentSession.Store(s)
	defer s.currentSession.Store(nil)
	group.Go(func() (err error) {
		for err == nil && timeutil.Sleep(ctx, time.Until(*s.leaseEndTime.Load())-logarchive.FenceLease*3/4) == nil {
			err = s.renewLease(ctx)
		}
		return err
	})
	group.Go(func() error {
		if err := s.catchUpArchive(ctx, needsListing); err != nil {
			return err
		}
		s.hasCaughtUp.Store(true)
		s.needsFullCopy = false
		group.Go(func() error { return s.writeHeartbeats(ctx) })
		group.Go(func() error { return s.maintainPacks(ctx) })
		return s.writeTail(ctx, group)
	})
	return group.Wait()
}

func (s *session) renewLease(ctx context.Context) error {
	endTime := time.Now().Add(logarchive.FenceLease)
	err := s.checkFence(ctx)
	if err == nil {
		s.leaseEndTime.Store(&endTime)
	}
	return err
}

// confirmPosition releases the responses that wait for the stored records through position.
func (s *session) confirmPosition(ctx context.Context, position uint64) error {
	for time.Now().After(*s.leaseEndTime.Load()) {
		if err := timeutil.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	s.config.Replica.AnnounceArchivedPosition(position)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.confirmedPosition = max(s.confirmedPosition, position)
	s.storedPosition.Store(new(s.confirmedPosition))
	return nil
}

func (s *session) getConfirmedPosition() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.confirmedPosition
}

// catchUpArchive fills the archive's gaps with packs, and extends it until less than a pack remains.
func (s *session) catchUpArchive(ctx context.Context, needsListing bool) error {
	ranges, endPosition, err := s.listRanges(ctx, needsListing)
	if err == nil {
		err = s.checkHistory(ctx, ranges)
	}
	if s.needsFullCopy = s.needsFullCopy && (err != nil || len(ranges) > 0); s.needsFullCopy {
		ranges, endPosition = nil, 0
	}
	for err == nil {
		endPosition = logarchive.FindEnd(ranges, endPosition)
		throughPosition := s.ledger.GetState().Position
		nextIndex := slices.IndexFunc(ranges, func(object logarchive.Range) bool { return object.First > endPosition })
		if nextIndex >= 0 {
			throughPosition = ranges[nextIndex].First - 1
		}
		var batch logarchive.Batch
		if batch, err = s.readBatch(ctx, endPosition, throughPosition, logarchive.PackBytes); err != nil {
			break
		}
		s.failures.clearErrors(sessionTask)
		if err := s.confirmPosition(ctx, endPosition); err != nil || len(batch.Records) == 0 || nextIndex < 0 && batch.GetLast() == throughPosition && !s.needsFullCopy {
			return err
		}
		if err = s.writeModels(ctx, batch); err == nil {
			endPosition, err = batch.GetLast(), s.writePack(ctx, batch)
		}
	}
	return err
}

// listRanges returns the ranges after knownPosition, through which the archive is complete. After a failover
// it lists only the previous leader's last objects, because writes wait. maintainPacks checks the others.
func (s *session) listRanges(ctx context.Context, needsListing bool) (ranges []logarchive.Range, knownPosition uint64, err error) {
	if knownPosition = s.config.Replica.GetArchivedPosition(); knownPosition > 0 && !needsListing {
		listContext, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if ranges, err = s.archive.ListTail(listContext, knownPosition-1); err != nil {
			return nil, 0, err
		} else if len(ranges) > 0 && ranges[0].Last == knownPosition {
			return ranges[:1], knownPosition, nil
		}
	}
	ranges, err = s.archive.ListRanges(ctx)
	return ranges, 0, err
}

// checkHistory refuses an archive with records that the ledger lacks. The last range's Merkle root covers all of them.
func (s *session) checkHistory(ctx context.Context, ranges []logarchive.Range) error {
	if err := s.config.Replica.ReadBarrier(ctx); err != nil || len(ranges) == 0 {
		return err
	}
	last := slices.MaxFunc(ranges, func(x, y logarchive.Range) int { return cmp.Compare(x.Last, y.Last) })
	hash, err := s.ledger.GetTreeHash(last.Last)
	if errors.Is(err, statemachine.ErrNotFound) || err == nil && !last.HasTreeHash(hash) {
		return fmt.Errorf("the ledger lacks records that %v has through position %d, as after a rollback of the replicas' disks: stop the cluster, and restore it from the archive",
			s.archive, last.Last)
	}
	return err
}
