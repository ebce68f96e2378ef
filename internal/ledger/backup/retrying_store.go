package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
)

const (
	minRequestDelay = 100 * time.Millisecond
	maxRequestDelay = 5 * time.Second
	// A bucket that has never answered probably has wrong settings, so it gets only firstRetryDuration.
	firstRetryDuration = time.Second
	retryDuration      = time.Minute
)

// retrier repeats the failed requests to one bucket, of which a restore needs millions to succeed.
type retrier struct{ hasAnswered atomic.Bool }

// retryRequest returns a failure once the delays between its attempts have reached the retry duration.
func retryRequest[Result any](ctx context.Context, r *retrier, request func() (Result, error)) (Result, error) {
	for delay, totalDelay := minRequestDelay, time.Duration(0); ; delay, totalDelay = min(2*delay, maxRequestDelay), totalDelay+delay {
		result, err := request()
		if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, objectstore.ErrArchived) {
			r.hasAnswered.Store(true)
			return result, err
		}
		if totalDelay >= retryDuration || totalDelay >= firstRetryDuration && !r.hasAnswered.Load() || timeutil.Sleep(ctx, delay) != nil {
			return result, err
		}
	}
}

// retryingBackend is the bucket of a log archive.
type retryingBackend struct {
	objectstore.Backend
	retrier
}

func openRetryingBackend(path string) (objectstore.Backend, error) {
	location, err := objectstore.LoadLocation(path)
	if err != nil {
		return nil, err
	}
	return newRetryingBackend(location)
}

func newRetryingBackend(location objectstore.Location) (objectstore.Backend, error) {
	backend, err := location.NewBackend()
	if err != nil || location.Directory != "" {
		return backend, err
	}
	return &retryingBackend{Backend: backend}, nil
}

func (b *retryingBackend) GetObject(ctx context.Context, name string) ([]byte, error) {
	return retryRequest(ctx, &b.retrier, func() ([]byte, error) { return b.Backend.GetObject(ctx, name) })
}

func (b *retryingBackend) PutObject(ctx context.Context, name string, data []byte) error {
	_, err := retryRequest(ctx, &b.retrier, func() (any, error) { return nil, b.Backend.PutObject(ctx, name, data) })
	return err
}

func (b *retryingBackend) ListNames(ctx context.Context, directory, startAfter string) ([]string, error) {
	return retryRequest(ctx, &b.retrier, func() ([]string, error) { return b.Backend.ListNames(ctx, directory, startAfter) })
}

func (b *retryingBackend) ListDirectories(ctx context.Context) ([]string, error) {
	return retryRequest(ctx, &b.retrier, func() ([]string, error) { return b.Backend.ListDirectories(ctx) })
}

// retryingStore is the bucket of evicted history.
type retryingStore struct {
	objectstore.Store
	retrier
}

func (s *retryingStore) ReadObject(ctx context.Context, hash [sha256.Size]byte) ([]byte, error) {
	return retryRequest(ctx, &s.retrier, func() ([]byte, error) { return s.Store.ReadObject(ctx, hash) })
}

func (s *retryingStore) ListObjects(ctx context.Context) ([][sha256.Size]byte, error) {
	return retryRequest(ctx, &s.retrier, func() ([][sha256.Size]byte, error) { return s.Store.ListObjects(ctx) })
}
