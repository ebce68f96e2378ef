package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

const dataDirectoryMode = 0o700

// runOperation calls operation with exclusive control of a node.
func (c *Cluster) runOperation(verb, name string, operation func(*supervisor) error) error {
	s, err := c.findNode(name)
	if err != nil {
		return err
	}
	s.operationMutex.Lock()
	defer s.operationMutex.Unlock()
	if err := operation(s); err != nil {
		return fmt.Errorf("%s %s: %w", verb, name, err)
	}
	return nil
}

// KillNode ends a node with SIGKILL, unless it is down, and waits for its exit.
func (c *Cluster) KillNode(name string) error {
	return c.runOperation("kill", name, func(s *supervisor) error {
		s.stopProcess(syscall.SIGKILL)
		return nil
	})
}

// ErrKilledAfterTimeout is the error of a TerminateNode that needed SIGKILL.
var ErrKilledAfterTimeout = fmt.Errorf("no exit within %s of SIGTERM", terminationTimeout)

// TerminateNode is KillNode with SIGTERM first, so that the node can drain. It fails if SIGKILL was needed.
func (c *Cluster) TerminateNode(name string) error {
	return c.runOperation("terminate", name, func(s *supervisor) error {
		start := time.Now()
		if s.stopProcess(syscall.SIGTERM); time.Since(start) >= terminationTimeout {
			return ErrKilledAfterTimeout
		}
		return nil
	})
}

// RestartNode kills a node, unless it is down, and starts it. It does not wait for readiness.
func (c *Cluster) RestartNode(name string) error {
	return c.runOperation("restart", name, func(s *supervisor) error {
		s.stopProcess(syscall.SIGKILL)
		return s.startProcess()
	})
}

// RestartWithClockOffset is RestartNode with an offset on the node's wall clock. Later restarts keep the offset.
func (c *Cluster) RestartWithClockOffset(name string, offset time.Duration) error {
	return c.runOperation("restart", name, func(s *supervisor) error {
		s.stopProcess(syscall.SIGKILL)
		s.clockOffset = offset
		return s.startProcess()
	})
}

// UpgradeNode terminates a node, and starts it from another binary, which later restarts keep.
func (c *Cluster) UpgradeNode(name, executable string) error {
	return c.runOperation("upgrade", name, func(s *supervisor) error {
		s.stopProcess(syscall.SIGTERM)
		s.executable = executable
		return s.startProcess()
	})
}

// PauseNode stops a node with SIGSTOP.
func (c *Cluster) PauseNode(name string) error {
	return c.signalNode("pause", name, (*process).pauseProcess)
}

// ResumeNode continues a paused node.
func (c *Cluster) ResumeNode(name string) error {
	return c.signalNode("resume", name, (*process).resumeProcess)
}

func (c *Cluster) signalNode(verb, name string, signal func(*process) error) error {
	return c.runOperation(verb, name, func(s *supervisor) error {
		live := s.getLiveProcess()
		if live == nil {
			return errors.New("node is down")
		}
		return signal(live)
	})
}

// GetDataDirectory returns the path of a node's data directory.
func (c *Cluster) GetDataDirectory(name string) string {
	if s, err := c.findNode(name); err == nil {
		return filepath.Join(s.directory, node.DataDirectoryName)
	}
	return filepath.Join(provision.GetNodePath(c.Directory, name), node.DataDirectoryName)
}

// WipeNode kills a node and empties its data directory. The node stays down.
func (c *Cluster) WipeNode(name string) error {
	return c.runOperation("wipe", name, (*supervisor).wipeData)
}

func (s *supervisor) wipeData() error {
	s.stopProcess(syscall.SIGKILL)
	directory := s.cluster.GetDataDirectory(s.name)
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.Mkdir(directory, dataDirectoryMode)
}

// CopyData copies a node's data directory to destination, which must be missing or
// empty. A running node is paused meanwhile, so the copy is what a crash would leave.
func (c *Cluster) CopyData(name, destination string) error {
	return c.runOperation("copy data of", name, func(s *supervisor) (err error) {
		if entries, _ := os.ReadDir(destination); len(entries) > 0 {
			return fmt.Errorf("destination %s is not empty", destination)
		}
		if err := os.MkdirAll(destination, dataDirectoryMode); err != nil {
			return err
		}
		if live := s.getLiveProcess(); live != nil && !live.isPaused.Load() {
			defer func() { err = errors.Join(err, live.resumeProcess()) }()
			if err := live.pauseProcess(); err != nil {
				return err
			}
		}
		return os.CopyFS(destination, os.DirFS(c.GetDataDirectory(name)))
	})
}

// RestoreData kills a node and replaces its data directory with a copy of source. The node stays down.
func (c *Cluster) RestoreData(name, source string) error {
	return c.runOperation("restore data of", name, func(s *supervisor) error {
		files := os.DirFS(source)
		if _, err := fs.ReadDir(files, "."); err != nil {
			return fmt.Errorf("source %s: %w", source, err)
		}
		if err := s.wipeData(); err != nil {
			return err
		}
		return os.CopyFS(c.GetDataDirectory(name), files)
	})
}
