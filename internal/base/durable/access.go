package durable

import (
	"errors"
	"io/fs"
)

// IsAccessError reports whether a file operation failed without showing that the file is absent. The file may be intact.
func IsAccessError(err error) bool {
	pathErr, ok := errors.AsType[*fs.PathError](err)
	return ok && !errors.Is(pathErr, fs.ErrNotExist)
}
