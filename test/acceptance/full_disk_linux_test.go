package acceptance

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// startOnSmallDisks returns an exchange in which each replica has its own tmpfs of 256 MiB.
// Without the privilege to mount one, TestFullDiskStopsReplicaAndLosesNothing in package replica
// and disk_reserve_test.go in the ledger's package server remain, which inject a file system.
func startOnSmallDisks(t *testing.T, options localcluster.Options) *exchange {
	mountDisk := func(directory string) error {
		return syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=256m,mode=700")
	}
	probeDirectory := t.TempDir()
	if err := mountDisk(probeDirectory); errors.Is(err, fs.ErrPermission) {
		t.Skipf("mount tmpfs: %v", err)
	}
	require.NoError(t, syscall.Unmount(probeDirectory, 0))
	e := startExchange(t, options)
	for _, name := range e.ListNodes(pki.RoleLedger) {
		require.NoError(t, e.KillNode(name))
	}
	for _, name := range e.ListNodes(pki.RoleLedger) {
		directory, original := e.GetDataDirectory(name), t.TempDir()
		require.NoError(t, e.CopyData(name, original))
		require.NoError(t, os.RemoveAll(filepath.Join(original, "ballast")))
		require.NoError(t, mountDisk(directory))
		t.Cleanup(func() { require.NoError(t, errors.Join(e.StopNodes(), syscall.Unmount(directory, 0))) })
		require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
		require.NoError(t, e.RestartNode(name))
	}
	for _, name := range e.ListNodes(pki.RoleLedger) {
		e.waitUntilVoter(name)
	}
	return e
}

func (e *exchange) hasFile(replica, name string) bool {
	_, err := os.Stat(filepath.Join(e.GetDataDirectory(replica), name))
	return err == nil
}

// fillDisk takes all free space, as another program on the same disk could.
func (e *exchange) fillDisk(replica string) {
	file, err := os.OpenFile(filepath.Join(e.GetDataDirectory(replica), "filler"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(e.T, err)
	defer file.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
	require.ErrorIs(e.T, err, syscall.ENOSPC)
}

func (e *exchange) freeDisk(replica string) {
	require.NoError(e.T, os.Remove(filepath.Join(e.GetDataDirectory(replica), "filler")))
}

func (e *exchange) countLogLines(name, text string) int {
	log, err := os.ReadFile(e.GetLogPath(name))
	require.NoError(e.T, err)
	return strings.Count(string(log), text)
}

func TestFullDisksStopModelsButNotRevocations(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startOnSmallDisks(t, localcluster.Options{AggregatorCount: 1})
	p, s, replicas := e.addMember(protocol.Ed25519), e.startStorm(), e.ListNodes(pki.RoleLedger)
	// The first round opens only once the disks are full.
	require.NoError(t, e.PauseNode("aggregator-0"))
	e.resumeStudy()
	// One replica meets the full disk at its start, and the others while they run.
	require.NoError(t, e.KillNode(replicas[0]))
	for _, name := range replicas {
		require.True(t, e.hasFile(name, "ballast"))
		e.fillDisk(name)
	}
	require.NoError(t, e.RestartNode(replicas[0]))
	e.waitUntilVoter(replicas[0])
	s.waitForRevocations()

	_, err := e.Researcher.SetStudyState(e.Context, e.study.GetId(), fedfencev1.StudyState_STUDY_STATE_ACTIVE, 0, client.OnlyAt(replicas[0]), client.MaxAttempts(3))
	require.ErrorContains(t, err, "reserved for consent writes")
	require.NoError(t, errors.Join(e.ResumeNode("aggregator-0"), e.WaitUntilReady(e.Context)))
	parent := e.contributeUpdate(p, "aggregator-0", 1)
	e.WaitUntil("the model is refused", func() bool { return e.countLogLines("aggregator-0", "reserved for consent writes") > 0 })
	e.waitForDiagnostic("disk_reserve")
	s.waitForRevocations()
	study, err := e.Public.GetStudy(e.Context, e.study.GetId())
	require.NoError(t, err)
	require.Equal(t, parent, study.GetHeadVersion())

	for _, name := range replicas {
		e.freeDisk(name)
	}
	e.waitForVersion(parent + 1)
	e.WaitUntil("the ballast is restored", func() bool { return e.hasFile(replicas[0], "ballast") })
	s.stopAndCheckRevocations()
}

func TestLeaderWithoutAnyDiskSpaceExitsAndLosesNothing(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startOnSmallDisks(t, localcluster.Options{AggregatorCount: 1, RestartOnExit: true})
	s := e.startStorm()
	leader, _ := e.findRoles()
	e.WaitUntil("a log write fails", func() bool {
		e.fillDisk(leader)
		e.extendLog()
		return e.countLogLines(leader, "stopping the replica") > 0
	})
	s.waitForRevocations()
	e.WaitUntil("a start fails", func() bool {
		e.fillDisk(leader)
		return e.countLogLines(leader, "is full: 0 bytes are free") > 0
	})
	e.freeDisk(leader)
	e.waitUntilVoter(leader)
	require.False(t, e.hasFile(leader, "quarantine"), "a full disk was taken for corruption")
	s.stopAndCheckRevocations()
}
