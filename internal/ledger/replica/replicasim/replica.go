package replicasim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// Small limits, so that short runs rotate segments, compact and send snapshots.
const (
	dataDirectory      = "data"
	segmentBytes       = 8 << 10
	flushIntervalBytes = 24 << 10
	retainedLogBytes   = 8 << 10
)

// Replica is a simulated machine. Its exported fields may be changed at any time.
type Replica struct {
	Name, Address string
	// Site is what the next process advertises.
	Site string
	// ClockOffset is the error of the wall clock.
	ClockOffset time.Duration
	// A disk operation takes MinDiskLatency plus up to MaxDiskLatency.
	MinDiskLatency, MaxDiskLatency time.Duration
	// While DiskStalled is set, no log write or flush ends, and snapshots from and to the replica fail.
	DiskStalled bool
	// RefusesSnapshots fails the snapshots to the replica, as a disk below its reserve does.
	RefusesSnapshots bool
	// FailsCheckpoints fails only the snapshots from the replica.
	FailsCheckpoints bool
	// SnapshotDelay lengthens the transfer of each snapshot from the replica.
	SnapshotDelay time.Duration
	// CommandApplyLatency is the time that applying one command takes.
	CommandApplyLatency time.Duration
	// ModelsMissing keeps a learner from being promoted.
	ModelsMissing bool
	// MaxClusterVersion is what the next process advertises.
	MaxClusterVersion uint32
	// AlterCommand, unless nil, changes each command before it is applied, as a faulty build would.
	AlterCommand func(*v1.Command)
	// OnHalt, unless nil, takes the error with which the core halts. Otherwise Cluster.Close returns it.
	OnHalt func(error)
	// The counts cover all of the replica's processes.
	ReceivedSnapshotCount, SentRequestCount, ReceivedRaftBytes, SentRaftMessageCount int

	cluster *Cluster
	disk    *vfs.MemFS
	// copyCount stands for the inodes of the disk's files.
	copyCount uint64
	// process is nil while the replica is stopped.
	process *process
}

// DiskImage is a copy of a replica's disk.
type DiskImage struct {
	files     *vfs.MemFS
	copyCount uint64
}

func (r *Replica) getStorageOptions() storage.Options {
	return storage.Options{
		FS:           r.disk,
		Directory:    dataDirectory,
		Name:         r.Name,
		Cluster:      r.cluster.options.ClusterID,
		HasPeers:     len(r.cluster.Replicas) > 1,
		SegmentBytes: segmentBytes,
		GetFileID:    func(string) (raftlog.FileID, error) { return raftlog.FileID{Inode: r.copyCount}, nil },
		Logger:       r.cluster.options.Logger.With("replica", r.Name),
	}
}

// IsRunning reports whether the replica's process exists.
func (r *Replica) IsRunning() bool {
	return r != nil && r.process != nil
}

// IsPaused reports whether the replica's process exists and is paused.
func (r *Replica) IsPaused() bool {
	return r.IsRunning() && r.cluster.now < r.process.pausedUntil
}

// StartProcess starts the replica if it is stopped.
func (r *Replica) StartProcess() {
	if r.IsRunning() {
		return
	}
	c, options := r.cluster, r.getStorageOptions()
	store, content, err := storage.Open(options)
	if !c.checkError(err) {
		return
	}
	p := &process{replica: r, startedAt: c.now, storage: store, callbacks: map[uint64]func(*peerv1.Response){}}
	p.core, err = core.New(core.Config{
		Address:            r.Address,
		Site:               r.Site,
		Seeds:              c.seeds,
		Ledger:             store.GetLedger(),
		Random:             rand.New(rand.NewPCG(c.Random.Uint64(), 0)),
		Logger:             options.Logger,
		MaxClusterVersion:  r.MaxClusterVersion,
		FlushIntervalBytes: flushIntervalBytes,
		RetainedLogBytes:   retainedLogBytes,
	}, content, 0)
	if err != nil {
		c.checkError(errors.Join(err, store.Close()))
		return
	}
	r.process = p
	if c.options.OnStart != nil {
		c.options.OnStart(r, r.disk)
	}
	p.scheduleInput(c.DrawDuration(core.TickInterval), p.tickCore)
}

// CrashProcess cuts the power: unsynced writes are lost, and a write in flight may or may not be durable.
func (r *Replica) CrashProcess() {
	if !r.IsRunning() {
		return
	}
	c, p := r.cluster, r.process
	if p.write != nil && c.Random.IntN(2) == 0 {
		p.writeLog(p.write)
	}
	r.disk, r.process = r.disk.CrashClone(vfs.CrashCloneCfg{}), nil
	c.checkError(p.storage.Close())
}

// PauseProcess stops the process for duration. Its clocks run, and its inputs queue up.
func (r *Replica) PauseProcess(duration time.Duration) {
	if r.IsRunning() {
		r.process.pausedUntil = r.cluster.now + duration
	}
}

// WipeDisk crashes the replica and empties its disk.
func (r *Replica) WipeDisk() {
	r.CrashProcess()
	r.disk = vfs.NewCrashableMem()
}

// CopyDisk returns what is durable on the disk now.
func (r *Replica) CopyDisk() DiskImage {
	return DiskImage{files: r.disk.CrashClone(vfs.CrashCloneCfg{}), copyCount: r.copyCount}
}

// RestoreFiles crashes the replica and copies the files of image to it, which gives them new inodes.
func (r *Replica) RestoreFiles(image DiskImage) {
	r.RestoreVolume(image)
	r.copyCount = r.cluster.Random.Uint64()
}

// RestoreVolume crashes the replica and returns its disk to image, file metadata included.
func (r *Replica) RestoreVolume(image DiskImage) {
	r.CrashProcess()
	r.disk, r.copyCount = image.files.CrashClone(vfs.CrashCloneCfg{}), image.copyCount
}

// CorruptLog crashes the replica and damages the first record of its oldest log segment.
func (r *Replica) CorruptLog() {
	r.CrashProcess()
	directory := r.disk.PathJoin(dataDirectory, storage.LogDirectoryName)
	names, err := r.disk.List(directory)
	if err != nil || len(names) == 0 {
		// The disk was wiped and has not been used since.
		return
	}
	file, err := r.disk.OpenReadWrite(r.disk.PathJoin(directory, slices.Min(names)), vfs.WriteCategoryUnspecified)
	if r.cluster.checkError(err) {
		_, err = file.WriteAt([]byte("corrupt"), 16)
		r.cluster.checkError(errors.Join(err, file.Sync(), file.Close()))
	}
}

// GetStatus returns nil if the replica is nil or stopped.
func (r *Replica) GetStatus() *v1.ReplicaStatus {
	if !r.IsRunning() {
		return nil
	}
	r.process.setTime()
	return r.process.core.GetStatus()
}

// EstimateLedgerTime returns core.Core.EstimateLedgerTime of a running replica.
func (r *Replica) EstimateLedgerTime() (timeMs int64, confirmed bool) {
	r.process.setTime()
	return r.process.core.EstimateLedgerTime()
}

// GetMajorityTime returns core.Core.GetMajorityTime of a running replica.
func (r *Replica) GetMajorityTime() (timeMs int64, confirmed bool) {
	r.process.setTime()
	return r.process.core.GetMajorityTime()
}

// HasLeaderRoundTrip returns core.Core.HasLeaderRoundTrip of a running replica.
func (r *Replica) HasLeaderRoundTrip() bool {
	r.process.setTime()
	return r.process.core.HasLeaderRoundTrip()
}

// SetLeaderPreference sets the preference at the running process.
func (r *Replica) SetLeaderPreference(targets ...string) {
	r.process.stepCore(func() { r.process.core.SetLeaderPreference(targets) })
}

// GetLedger returns the ledger of the running process.
func (r *Replica) GetLedger() *statemachine.Ledger {
	return r.process.storage.GetLedger()
}

// SubmitRequest starts a request at the replica, which retries it until cancel is called.
// callback runs at most once, and never if the replica is stopped or crashes first.
func (r *Replica) SubmitRequest(request *peerv1.Request, callback func(*peerv1.Response)) (cancel func()) {
	p := r.process
	if p == nil {
		return func() {}
	}
	var id uint64
	p.scheduleInput(0, func() {
		id = p.core.SubmitRequest(request)
		p.callbacks[id] = callback
	})
	return func() {
		p.scheduleInput(0, func() {
			p.core.CancelRequest(id)
			delete(p.callbacks, id)
		})
	}
}

// ProposeCommands is SubmitRequest for commands.
func (r *Replica) ProposeCommands(commands []*v1.Command, callback func([]*v1.Result)) (cancel func()) {
	if !r.IsRunning() {
		return func() {}
	}
	request, err := core.NewProposal(r.GetLedger(), commands)
	if !r.cluster.checkError(err) {
		return func() {}
	}
	return r.SubmitRequest(request, func(response *peerv1.Response) { callback(response.Results) })
}

// ReportDamage does what a scrub does when it finds damage.
func (r *Replica) ReportDamage() { r.process.stepCore(r.process.core.ReportDamage) }

// CanDiscardData returns that result of the running replica's core.
func (r *Replica) CanDiscardData() bool { return r.IsRunning() && r.process.core.CanDiscardData() }
