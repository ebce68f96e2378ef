package evidence

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
)

// KeepFiles moves the history files and the server logs of a failed run from workDirectory to a
// new directory beside it, and logs its path. Without a history file it does nothing.
func KeepFiles(workDirectory string) error {
	histories, err := fs.Glob(os.DirFS(workDirectory), "*.history")
	if len(histories) == 0 {
		return err
	}
	keptDirectory := workDirectory + "-failed"
	if err := os.Mkdir(keptDirectory, 0o700); err != nil {
		return err
	}
	slog.Warn("keeping the history and the server logs of the failed run", "directory", keptDirectory)
	return filepath.WalkDir(workDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || (filepath.Ext(path) != ".history" && filepath.Base(filepath.Dir(path)) != "logs") {
			return err
		}
		return os.Rename(path, filepath.Join(keptDirectory, entry.Name()))
	})
}
