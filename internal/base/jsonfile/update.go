package jsonfile

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
)

const (
	privateMode       = 0o600
	lockRetryInterval = 5 * time.Millisecond
	// LockTimeout is how long UpdateValue waits for the lock.
	LockTimeout = 10 * time.Second
)

// ResolvePath follows symbolic links, because an atomic replacement of a link would detach it from its file.
func ResolvePath(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}

// LockPath waits for an exclusive lock on PATH.lock, which the end of the process also releases.
func LockPath(ctx context.Context, path string) (unlock func(), err error) {
	durable.PrepareFile(path+".lock", privateMode)
	lock := flock.New(path+".lock", flock.SetPermissions(privateMode))
	if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("lock %s: another process holds the lock: %w", path, context.Cause(ctx))
	} else if err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return func() { _ = lock.Unlock() }, nil
}

// UpdateValue locks path, reads value if the file exists, and calls update. It writes
// value only if update changed it. The file is readable only by its owner.
func UpdateValue(path string, formatVersion int, value any, update func() error, earlierVersions ...int) error {
	return UpdateValueWithTimeout(LockTimeout, path, formatVersion, value, update, earlierVersions...)
}

// UpdateValueWithTimeout is UpdateValue with lockTimeout instead of LockTimeout.
func UpdateValueWithTimeout(lockTimeout time.Duration, path string, formatVersion int, value any, update func() error, earlierVersions ...int) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	unlock, err := LockPath(ctx, path)
	if err != nil {
		return err
	}
	defer unlock()
	if err := ReadValue(path, formatVersion, value, earlierVersions...); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// WriteValue reports an encoding error.
	previous, _ := json.Marshal(value)
	if err := update(); err != nil {
		return err
	}
	if current, err := json.Marshal(value); err == nil && bytes.Equal(previous, current) {
		return nil
	}
	RemoveTemporaryFiles(path)
	return WriteValue(path, value, privateMode)
}

// RemoveTemporaryFiles deletes what killed writers of path left behind. The caller must hold the lock.
func RemoveTemporaryFiles(path string) {
	directory, name := filepath.Dir(path), filepath.Base(path)
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if durable.IsTemporary(entry.Name()) && strings.TrimSuffix(entry.Name(), filepath.Ext(entry.Name())) == name {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}
