package archiving

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
)

const (
	// maxTailObjectCount tail objects take a restore 3 s to read, at 50 ms for each request.
	maxTailObjectCount = 2048
	maxDeletionCount   = 16
	// A pass starts after scrubInterval, or after scrubListingFactor times the duration of its listing if that is longer.
	scrubInterval      = time.Minute
	scrubListingFactor = 100
	maxScrubModelCount = 8
)

// maintainPacks replaces tail objects with packs, and looks for damage. It returns ErrDamaged if the archive lacks records.
func (s *session) maintainPacks(ctx context.Context) error {
	var nextScrubTime time.Time
	var deletedPosition uint64
	runPass := func() error {
		startTime, confirmedPosition := time.Now(), s.getConfirmedPosition()
		ranges, err := s.archive.ListRanges(ctx)
		if err != nil {
			return err
		} else if endPosition := logarchive.FindEnd(ranges, 0); endPosition < confirmedPosition {
			return fmt.Errorf("%w: %v has lost the record at position %d", logarchive.ErrDamaged, s.archive, endPosition+1)
		}
		if cover := logarchive.SelectCover(ranges, 0); !startTime.Before(nextScrubTime) && len(cover) > 0 {
			nextScrubTime = startTime.Add(max(scrubInterval, scrubListingFactor*time.Since(startTime)))
			if err := s.scrubRange(ctx, cover[rand.IntN(len(cover))]); err != nil {
				return err
			}
		}
		packedPosition, err := s.packTail(ctx, ranges, confirmedPosition)
		if err == nil && packedPosition > deletedPosition {
			if s.deleteTail(ctx, deletedPosition, packedPosition) == nil {
				deletedPosition = packedPosition
			}
		}
		return err
	}
	var err error
	for delay := time.Duration(0); timeutil.Sleep(ctx, delay) == nil; delay = time.Second {
		if err == nil && time.Now().Before(nextScrubTime) && !s.isTailFull() {
			continue
		}
		if err = runPass(); errors.Is(err, logarchive.ErrDamaged) {
			return err
		}
		s.failures.reportResult(ctx, maintenanceTask, err)
	}
	return nil
}

func (s *session) isTailFull() bool {
	return s.tailObjectCount.Load() >= maxTailObjectCount || s.tailBytes.Load() >= logarchive.PackBytes
}

// packTail writes packs through confirmedPosition if the tail is full, and returns the end of the packs.
func (s *session) packTail(ctx context.Context, ranges []logarchive.Range, confirmedPosition uint64) (uint64, error) {
	packs := slices.DeleteFunc(slices.Clone(ranges), func(object logarchive.Range) bool { return !object.IsPack() })
	packedPosition := logarchive.FindEnd(packs, 0)
	s.tailObjectCount.Store(int64(len(ranges) - len(packs)))
	s.tailBytes.Store(0)
	// The tail may be that of an earlier session, or of a pass that failed.
	tail, err := s.readBatch(ctx, packedPosition, s.ledger.GetState().Position, 2*logarchive.PackBytes)
	if s.tailBytes.Add(int64(countBytes(tail))); err != nil || !s.isTailFull() {
		return packedPosition, err
	}
	s.tailObjectCount.Store(0)
	s.tailBytes.Store(0)
	for packedPosition < confirmedPosition {
		batch, err := s.readBatch(ctx, packedPosition, confirmedPosition, 2*logarchive.PackBytes)
		if err == nil {
			err = s.writePack(ctx, batch)
		}
		if err != nil {
			return 0, err
		}
		packedPosition = logarchive.FindEnd(packs, batch.GetLast())
	}
	return packedPosition, nil
}

// deleteTail deletes the tail objects that end after afterPosition and before packedPosition, once it has read their packs intact.
// It returns the failure of a read, after which the next pass tries again.
func (s *session) deleteTail(ctx context.Context, afterPosition, packedPosition uint64) error {
	tail, err := s.archive.ListTail(ctx, max(afterPosition, 1)-1)
	tail = slices.DeleteFunc(tail, func(object logarchive.Range) bool { return object.Last >= packedPosition })
	if err != nil || len(tail) == 0 {
		return err
	}
	ranges, err := s.archive.ListRanges(ctx)
	for _, pack := range logarchive.SelectCover(slices.DeleteFunc(ranges, func(object logarchive.Range) bool { return !object.IsPack() }), tail[0].First-1) {
		coveredCount := len(tail)
		if index := slices.IndexFunc(tail, func(object logarchive.Range) bool { return object.Last > pack.Last }); index >= 0 {
			coveredCount = index
		}
		if err == nil {
			err = s.archive.CheckObject(ctx, pack.Name)
		}
		if err != nil {
			return err
		}
		// After a failure, as with an access key that may not delete, they only take space.
		if s.deleteRanges(ctx, tail[:coveredCount]) != nil {
			break
		}
		tail = tail[coveredCount:]
	}
	return err
}

func (a *Archiver) deleteRanges(ctx context.Context, ranges []logarchive.Range) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxDeletionCount)
	for _, object := range ranges {
		group.Go(func() error { return a.archive.DeleteObject(ctx, object.Name) })
	}
	return group.Wait()
}

// scrubRange downloads one object of records and some of their models, and replaces those that are damaged.
func (s *session) scrubRange(ctx context.Context, object logarchive.Range) error {
	batch, err := s.readBatch(ctx, object.First-1, object.Last, math.MaxInt)
	if err != nil {
		return err
	}
	write := s.writer.WriteTail
	if object.IsPack() {
		write = s.writer.WritePack
	}
	if err := s.repairObject(s.archive.CheckObject(ctx, object.Name), func() error { return write(ctx, batch) }); err != nil {
		return err
	}
	models, err := listModels(batch)
	rand.Shuffle(len(models), func(i, j int) { models[i], models[j] = models[j], models[i] })
	for _, model := range models[:min(len(models), maxScrubModelCount)] {
		err = errors.Join(err, s.repairObject(s.archive.CheckModel(ctx, model.hash), func() error { return s.writeModel(ctx, model) }))
	}
	return err
}

func (s *session) repairObject(checkErr error, write func() error) error {
	if !logarchive.IsAbsentOrDamaged(checkErr) {
		return checkErr
	}
	s.config.Node.Logger.Warn("replacing an object of the log archive", "error", checkErr)
	return write()
}
