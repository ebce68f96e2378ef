package objectstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
)

// Backend is a directory or a bucket with objects under slash-separated names. It is safe for concurrent use.
type Backend interface {
	// String describes the location, without credentials.
	fmt.Stringer
	// GetObject returns an error that wraps fs.ErrNotExist only if the store itself denies having the object.
	GetObject(ctx context.Context, name string) ([]byte, error)
	// PutObject creates or replaces an object atomically and durably.
	PutObject(ctx context.Context, name string, data []byte) error
	// DeleteObject accepts an absent object.
	DeleteObject(ctx context.Context, name string) error
	// ListNames returns the sorted names of the objects below directory, relative to it, that follow startAfter.
	ListNames(ctx context.Context, directory, startAfter string) ([]string, error)
	// ListDirectories returns the names of the top-level directories.
	ListDirectories(ctx context.Context) ([]string, error)
}

// Location is the content of a file that names a Backend: either a directory, or the Settings of a bucket.
type Location struct {
	Settings
	// Directory may be relative to the file.
	Directory string `json:"directory,omitempty"`
}

// LoadLocation takes the path of a directory, or of a JSON file with a Location. The result has no relative path.
func LoadLocation(path string) (location Location, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return location, err
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return Location{Settings{FormatVersion: SettingsFormatVersion}, path}, nil
	}
	if err := jsonfile.ReadValue(path, SettingsFormatVersion, &location); err != nil {
		return location, err
	}
	if location.Directory != "" && !filepath.IsAbs(location.Directory) {
		location.Directory = filepath.Join(filepath.Dir(path), location.Directory)
	}
	if _, err := location.NewBackend(); err != nil {
		return location, fmt.Errorf("%s: %w", path, err)
	}
	return location, nil
}

// NewBackend performs no I/O.
func (l Location) NewBackend() (Backend, error) {
	switch {
	case (l.Directory == "") == (l.Endpoint == ""):
		return nil, errors.New("expected exactly one of directory and endpoint")
	case l.Directory != "":
		return NewDirectory(l.Directory), nil
	}
	return newBucketBackend(l.Settings)
}

// OpenLocation returns the Backend of LoadLocation. It does not contact a server.
func OpenLocation(path string) (Backend, error) {
	location, err := LoadLocation(path)
	if err != nil {
		return nil, err
	}
	return location.NewBackend()
}
