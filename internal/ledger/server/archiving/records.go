package archiving

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// minTailInterval bounds the rate of tail objects, each of which costs a request and a key encapsulation.
	minTailInterval = 20 * time.Millisecond
	// maxTailWriteCount writes overlap, so that a record waits for little more than its own.
	maxTailWriteCount  = 4
	maxModelWriteCount = 8
	// An attempt to write gets minAttemptTimeout and the time of its bytes at minBytesPerSecond,
	// or uploadTimeoutFactor times their time at the speed of the latest large model, if that is longer.
	minAttemptTimeout   = logarchive.DetachTimeout / 2
	minBytesPerSecond   = 1 << 20
	uploadTimeoutFactor = 2
)

// readBatch returns the records after afterPosition through throughPosition, or fewer once they have maxBytes.
func (s *session) readBatch(ctx context.Context, afterPosition, throughPosition uint64, maxBytes int) (logarchive.Batch, error) {
	batch := logarchive.Batch{First: afterPosition + 1}
	if afterPosition >= throughPosition {
		return batch, nil
	}
	if err := s.config.RunWithSegments(ctx, func() (err error) {
		if batch.Records, err = s.ledger.ListLeaves(afterPosition, throughPosition, maxBytes); err == nil {
			batch.TreeHash, err = s.ledger.GetTreeHash(batch.GetLast())
		}
		return err
	}); err != nil {
		return batch, fmt.Errorf("read the ledger's records after position %d: %w", afterPosition, err)
	}
	return batch, nil
}

func countBytes(batch logarchive.Batch) (sizeBytes int) {
	for _, record := range batch.Records {
		sizeBytes += len(record)
	}
	return sizeBytes
}

// retryWrite repeats write until it succeeds or ctx ends. The timeout doubles whenever it expires.
func (s *session) retryWrite(ctx context.Context, sizeBytes int, write func(context.Context) error) error {
	timeout := minAttemptTimeout + max(time.Duration(sizeBytes)*time.Second/minBytesPerSecond, uploadTimeoutFactor*s.candidates.estimateUploadDuration(sizeBytes))
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		err := write(attemptContext)
		if attemptContext.Err() != nil {
			timeout *= 2
		}
		cancel()
		if s.failures.reportResult(ctx, writeTask, err); err == nil || timeutil.Sleep(ctx, delay) != nil {
			return err
		}
	}
}

func (s *session) writePack(ctx context.Context, batch logarchive.Batch) error {
	return s.retryWrite(ctx, countBytes(batch), func(ctx context.Context) error { return s.writer.WritePack(ctx, batch) })
}

// writeTail stores records as they are applied, until ctx ends. Its writes run in group.
func (s *session) writeTail(ctx context.Context, group *errgroup.Group) error {
	slots, earlierModels := semaphore.NewWeighted(maxTailWriteCount), make(chan error, 1)
	earlierModels <- nil
	for position := s.getConfirmedPosition(); ; {
		if err := errors.Join(slots.Acquire(ctx, 1), s.ledger.WaitForPosition(ctx, position+1)); err != nil {
			return err
		}
		batch, err := s.readBatch(ctx, position, s.ledger.GetState().Position, logarchive.PackBytes)
		if err != nil {
			return err
		}
		s.tailBytes.Add(int64(countBytes(batch)))
		previousModels, models := earlierModels, make(chan error, 1)
		position, earlierModels = batch.GetLast(), models
		group.Go(func() error {
			defer slots.Release(1)
			err := errors.Join(s.writeModels(ctx, batch), <-previousModels)
			if models <- err; err != nil {
				return err
			}
			startTime := time.Now()
			defer func() { s.lastTailWriteNs.Store(int64(time.Since(startTime))) }()
			return s.writeTailObject(ctx, batch)
		})
		// Evenly spaced writes leave a slot for the next record.
		interval := min(time.Duration(s.lastTailWriteNs.Load()), minAttemptTimeout) / maxTailWriteCount
		_ = timeutil.Sleep(ctx, max(interval, minTailInterval))
	}
}

// writeTailObject stores batch together with the earlier records that are not confirmed, so that it depends on no other write.
func (s *session) writeTailObject(ctx context.Context, batch logarchive.Batch) (err error) {
	if position := s.getConfirmedPosition(); position+1 != batch.First {
		if batch, err = s.readBatch(ctx, position, batch.GetLast(), math.MaxInt); err != nil || len(batch.Records) == 0 {
			return err
		}
	}
	if err := s.retryWrite(ctx, countBytes(batch), func(ctx context.Context) error { return s.writer.WriteTail(ctx, batch) }); err != nil {
		return err
	}
	s.tailObjectCount.Add(1)
	return s.confirmPosition(ctx, batch.GetLast())
}

type modelReference struct {
	studyID uint32
	version uint64
	hash    protocol.Hash
	round   roundKey
}

// listModels omits rollbacks, whose models are those of earlier versions.
func listModels(batch logarchive.Batch) (models []modelReference, err error) {
	record := new(fedfencev1.Record)
	for _, leaf := range batch.Records {
		if err := proto.Unmarshal(leaf, record); err != nil {
			return nil, err
		}
		if create := record.GetCommand().GetCreateStudy(); create != nil {
			models = append(models, modelReference{record.GetStudyId(), 0, protocol.Hash(create.GetModelHash()), roundKey{studyName: create.GetName()}})
		} else if publish := record.GetCommand().GetPublish(); publish != nil {
			round := roundKey{studyID: publish.GetStudyId(), round: publish.GetRound()}
			models = append(models, modelReference{publish.GetStudyId(), publish.GetParentVersion() + 1, protocol.Hash(publish.GetModelHash()), round})
		}
	}
	return models, nil
}

func (s *session) writeModels(ctx context.Context, batch logarchive.Batch) error {
	models, err := listModels(batch)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxModelWriteCount)
	for _, model := range models {
		group.Go(func() error { return s.writeModel(ctx, model) })
	}
	return errors.Join(err, group.Wait())
}

func (s *session) writeModel(ctx context.Context, reference modelReference) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if candidate := s.candidates.takeCandidate(reference); candidate != nil {
		return s.retryWrite(ctx, 0, func(ctx context.Context) error { return s.writer.CommitCandidate(ctx, candidate) })
	}
	model, err := s.readModel(ctx, reference)
	if errors.Is(err, logarchive.ErrLost) {
		return s.retryWrite(ctx, 0, func(ctx context.Context) error { return s.writer.MarkModelLost(ctx, reference.hash) })
	} else if err != nil {
		return fmt.Errorf("read the model of study %d, version %d: %w", reference.studyID, reference.version, err)
	}
	return s.retryWrite(ctx, len(model), func(ctx context.Context) error {
		return s.candidates.measureUpload(model, func() error { return s.writer.WriteModel(ctx, model) })
	})
}

// readModel repeats a failed read for minAttemptTimeout, so that the session continues. A leader outside the
// majority that staged a model applies its record first, and the peers refuse the model until they have too.
func (s *session) readModel(ctx context.Context, reference modelReference) (model []byte, err error) {
	_ = retryUntilTimeout(ctx, minAttemptTimeout, func() error {
		if model, err = s.config.ReadModel(ctx, reference.studyID, reference.version); errors.Is(err, logarchive.ErrLost) {
			return nil
		}
		return err
	})
	return model, err
}
