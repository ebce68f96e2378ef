package faults

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// The functions of this file require that the node is stopped.

func (n *node) getDataPath() string   { return filepath.Join(n.Directory, "data") }
func (n *node) getBackupPath() string { return filepath.Join(n.Directory, "backup") }

func keepData(*node) error { return nil }

func wipeData(n *node) error {
	return errors.Join(os.RemoveAll(n.getDataPath()), os.Mkdir(n.getDataPath(), 0o700))
}

// backUpData omits the ballast file, which is large and holds no data.
func backUpData(n *node) error {
	return errors.Join(os.RemoveAll(filepath.Join(n.getDataPath(), "ballast")), os.RemoveAll(n.getBackupPath()),
		os.CopyFS(n.getBackupPath(), os.DirFS(n.getDataPath())))
}

func restoreData(n *node) error {
	return errors.Join(os.RemoveAll(n.getDataPath()), os.Rename(n.getBackupPath(), n.getDataPath()))
}

// corruptData inverts one byte in every file below a subdirectory of the data directory.
func corruptData(n *node, subdirectory string, random *rand.Rand) error {
	n.mutex.Lock()
	n.mayExit = true
	n.mutex.Unlock()
	return filepath.WalkDir(filepath.Join(n.getDataPath(), subdirectory), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		data[random.IntN(len(data))] ^= 0xff
		return os.WriteFile(path, data, 0o600)
	})
}
