package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/internal/witness"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

const (
	// attachmentTimeout allows for the longest delay between two attachments, and for copying the history.
	attachmentTimeout = 3 * time.Minute
	// shortArchiveOutage is below the 2 s after which the ledger detaches its archive.
	shortArchiveOutage = 700 * time.Millisecond
	// silenceTime exceeds the 4 s for which a survivor must have had no answer before a restore.
	silenceTime = 6 * time.Second
)

// archiveScenarios fail the log archive, which must delay a write by at most 2 s, and attach again by itself.
var archiveScenarios = []scenario{
	{"block-archive", func(f *injection) {
		f.blockArchive(func() { f.sustainFaultFor(12*time.Second, nil, false) })
		f.waitForAttachment()
	}},
	{"kill-leader-and-block-archive", func(f *injection) {
		f.blockArchive(func() { time.Sleep(shortArchiveOutage); f.killNodes(f.ledgers[0]); f.sustainFault(nil) })
		f.waitForAttachment()
	}},
	{"empty-archive", func(f *injection) {
		lostPath := f.options.ArchiveDirectory + "-lost"
		f.err = errors.Join(os.Rename(f.options.ArchiveDirectory, lostPath), os.MkdirAll(f.options.ArchiveDirectory, 0o700))
		f.sustainFault(nil)
		f.err = errors.Join(f.err, os.RemoveAll(lostPath))
		f.waitForAttachment()
	}},
}

var restoreScenario = scenario{"lose-all-disks-and-restore", (*injection).loseAllDisksAndRestore}

func (o Options) configureArchive(directory string) error {
	if o.ArchiveDirectory == "" {
		return nil
	}
	return errors.Join(os.MkdirAll(o.ArchiveDirectory, 0o700), provision.ConfigureArchive(directory, objectstore.Location{Directory: o.ArchiveDirectory}))
}

// blockArchive replaces the archive with a regular file while sustain runs, so that every request to it fails.
func (f *injection) blockArchive(sustain func()) {
	path := f.options.ArchiveDirectory
	f.err = errors.Join(f.err, os.Rename(path, path+"-blocked"), replaceWithFile(path))
	sustain()
	// A writer can create the directory between the two steps.
	for err := os.ErrExist; errors.Is(err, os.ErrExist); {
		_ = os.RemoveAll(path)
		if err = os.Rename(path+"-blocked", path); !errors.Is(err, os.ErrExist) {
			f.err = errors.Join(f.err, err)
		}
	}
}

func replaceWithFile(path string) (err error) {
	for range 100 {
		if err = errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, 0o600)); err == nil {
			break
		}
	}
	return err
}

func (f *injection) waitForAttachment() {
	f.startStoppedNodes(f.ledgers...)
	var status *v1.ReplicaStatus
	for start := time.Now(); time.Since(start) < attachmentTimeout; time.Sleep(100 * time.Millisecond) {
		f.waitForAllVoters()
		status, _ = f.operator.GetReplicaStatus(context.Background(), f.ledgers[0].Name)
		if archive := status.GetLogArchive(); archive.GetState().GetAttached() && archive.GetError() == "" {
			return
		}
	}
	f.err = errors.Join(f.err, fmt.Errorf("the log archive was not attached within %v: %v", attachmentTimeout, status.GetLogArchive()))
}

// loseAllDisksAndRestore follows "Restoring" of the documentation, from the log archive alone. The archive fails just before
// the replicas, so that it lacks their last records, of which no client may have learned. The clients keep running throughout.
func (f *injection) loseAllDisksAndRestore() {
	f.waitForAttachment()
	replicas := f.addGateways(f.ledgers)
	var begin time.Duration
	f.injectAtPeak(func() {
		f.blockArchive(func() {
			time.Sleep(shortArchiveOutage)
			begin = f.trace.GetElapsedTime()
			f.killNodes(replicas...)
		})
	})
	for _, n := range replicas {
		f.err = errors.Join(f.err, f.wipeData(n))
	}
	time.Sleep(silenceTime)
	if f.err == nil {
		f.err = f.restoreCluster()
	}
	f.recordFault(trace.Fault{Begin: begin, NoMajority: true})
}

// restoreCluster starts the successor at the same addresses, and pins it at the witness.
func (c *Cluster) restoreCluster() error {
	lostDirectory, archivePath := c.Directory, filepath.Join(c.Directory, "archive.json")
	c.options.Directory += "-restored"
	arguments := []string{"restore", archivePath, "--archive", archivePath, "--confirm-complete"}
	for _, server := range c.Description.Ledgers {
		arguments = append(arguments, "--ledger-address", server.Address)
	}
	for _, server := range c.Description.Aggregators {
		peerAddress, err := c.ports.ReserveAddress()
		if err != nil {
			return err
		}
		arguments = append(arguments, "--aggregator-address", server.Address+","+peerAddress)
	}
	if err := c.runCommand(arguments...); err != nil {
		return err
	}
	c.killNodesAndCheckLogs()
	witnessPath := localcluster.GetWitnessPath(c.options.Directory)
	err := errors.Join(os.Rename(localcluster.GetWitnessPath(lostDirectory), witnessPath), c.runCommand("witness", "pin", witnessPath))
	for _, n := range c.witnesses {
		err = errors.Join(err, c.runCommand("witness", "pin", witness.GetReplicaPath(witnessPath, n.Name)))
	}
	if err == nil {
		err = c.startNodes(context.Background())
	}
	c.trace.RestoredCheckpointKey = c.Description.CheckpointKey
	return err
}
