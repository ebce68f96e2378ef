package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
)

// maxFileCallCount bounds the threads that a stalled file system can block.
const maxFileCallCount = 64

type directoryBackend struct {
	path      string
	callSlots chan struct{}
}

// NewDirectory returns a Backend that keeps each object in a file below path. It never creates path itself:
// while that is absent, as on a volume that is not mounted, calls fail with ErrUnreachable.
func NewDirectory(path string) Backend {
	return directoryBackend{path, make(chan struct{}, maxFileCallCount)}
}

func (d directoryBackend) String() string { return "directory " + d.path }

// callFileSystem returns when ctx ends, even if call is blocked by a network file system.
func callFileSystem[T any](ctx context.Context, d directoryBackend, call func() (T, error)) (zero T, _ error) {
	var value T
	var err error
	done := make(chan struct{})
	select {
	case d.callSlots <- struct{}{}:
		go func() {
			defer func() { <-d.callSlots; close(done) }()
			if err = d.checkRoot(); err == nil {
				value, err = call()
			}
		}()
	case <-ctx.Done():
	}
	select {
	case <-done:
		return value, err
	case <-ctx.Done():
		return zero, fmt.Errorf("%v: %s: %w", d, context.Cause(ctx).Error(), ErrUnreachable)
	}
}

// checkRoot does not wrap fs.ErrNotExist, which callers take for the absence of an object.
func (d directoryBackend) checkRoot() error {
	if _, err := os.Stat(d.path); err != nil {
		return fmt.Errorf("%s: %w", err.Error(), ErrUnreachable)
	}
	return nil
}

func (d directoryBackend) GetObject(ctx context.Context, name string) ([]byte, error) {
	return callFileSystem(ctx, d, func() ([]byte, error) { return os.ReadFile(filepath.Join(d.path, name)) })
}

func (d directoryBackend) PutObject(ctx context.Context, name string, data []byte) error {
	_, err := callFileSystem(ctx, d, func() (any, error) {
		if err := d.createSubdirectory(filepath.Dir(name)); err != nil {
			return nil, cmp.Or(d.checkRoot(), err)
		}
		return nil, durable.WriteFile(filepath.Join(d.path, name), data, 0o600)
	})
	return err
}

// createSubdirectory never creates the root, which may have disappeared since checkRoot.
func (d directoryBackend) createSubdirectory(name string) error {
	path := filepath.Join(d.path, name)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || name == "." {
		return err
	}
	if err := d.createSubdirectory(filepath.Dir(name)); err != nil {
		return err
	}
	if err := durable.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(path))
}

func (d directoryBackend) DeleteObject(ctx context.Context, name string) error {
	_, err := callFileSystem(ctx, d, func() (any, error) { return nil, os.Remove(filepath.Join(d.path, name)) })
	return ignoreAbsence(err)
}

func (d directoryBackend) ListNames(ctx context.Context, directory, startAfter string) ([]string, error) {
	return callFileSystem(ctx, d, func() (names []string, err error) {
		err = fs.WalkDir(os.DirFS(d.path), directory, func(path string, entry fs.DirEntry, err error) error {
			if name := strings.TrimPrefix(path, directory+"/"); err == nil && !entry.IsDir() && !durable.IsTemporary(name) && name > startAfter {
				names = append(names, name)
			}
			return ignoreAbsence(err)
		})
		slices.Sort(names)
		return names, err
	})
}

func (d directoryBackend) ListDirectories(ctx context.Context) ([]string, error) {
	return callFileSystem(ctx, d, func() (names []string, err error) {
		entries, err := os.ReadDir(d.path)
		for _, entry := range entries {
			if !entry.Type().IsRegular() {
				names = append(names, entry.Name())
			}
		}
		return names, err
	})
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
