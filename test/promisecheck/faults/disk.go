package faults

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// The functions of this file require that the node is stopped.

func (c *Cluster) getBackupPath(n *node) string { return c.GetDataDirectory(n.Name) + "-backup" }

func keepData(*node) error { return nil }

func (c *Cluster) wipeData(n *node) error {
	c.recordDiskLoss(n)
	return c.WipeNode(n.Name)
}

func (c *Cluster) recordDiskLoss(n *node) {
	trace.AppendEvent(c.trace, &c.trace.DiskLosses, trace.DiskLoss{Node: n.Name, Time: c.trace.GetElapsedTime()})
}

// backUpData omits the ballast file, which is large and holds no data.
func (c *Cluster) backUpData(n *node) error {
	return errors.Join(os.RemoveAll(filepath.Join(c.GetDataDirectory(n.Name), "ballast")), os.RemoveAll(c.getBackupPath(n)),
		c.CopyData(n.Name, c.getBackupPath(n)))
}

func (c *Cluster) restoreData(n *node) error {
	c.recordDiskLoss(n)
	return c.RestoreData(n.Name, c.getBackupPath(n))
}

// corruptData inverts one byte in every file below a subdirectory of the data directory.
func (c *Cluster) corruptData(n *node, subdirectory string, random *rand.Rand) error {
	c.corruptedNames.Store(n.Name, true)
	return filepath.WalkDir(filepath.Join(c.GetDataDirectory(n.Name), subdirectory), func(path string, entry fs.DirEntry, err error) error {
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
