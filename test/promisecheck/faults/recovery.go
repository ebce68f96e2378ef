package faults

import (
	"errors"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// recoveryScenarios inject a second failure while a replica recovers, or as soon as `member safe-to-stop` permits it.
var recoveryScenarios = []scenario{
	{"recovery-with-leader-kill", func(f *injection) {
		f.interruptRecovery(func(*node) { f.restartWithChange(keepData, f.ledgers[0]) })
	}},
	{"recovery-with-second-wipe", func(f *injection) {
		f.interruptRecovery(func(recovering *node) { f.restartWithChange(f.wipeData, recovering) })
	}},
	{"recovery-with-copied-disk-and-partition", func(f *injection) {
		f.interruptRecovery(func(*node) {
			// The copy loses no data, but looks like a rollback. Two removals would let the minority commit.
			f.restartWithChange(func(n *node) error { return errors.Join(f.backUpData(n), f.restoreData(n)) }, f.ledgers[len(f.ledgers)-2])
			f.sleepDuringRecovery()
			f.partitionNodes(f.minority, f.addGateways(f.listOtherReplicas(f.minority)))
			f.sustainFaultFor(3*time.Second, f.minority, false)
		})
	}},
	{"recovery-of-every-disk-when-safe", (*injection).replaceEveryDisk},
	{"recovery-of-every-disk-when-healthy", (*injection).wipeEveryDiskWhenHealthy},
}

func (f *injection) sleepDuringRecovery() {
	time.Sleep(time.Duration(f.random.IntN(1200)) * time.Millisecond)
}

// interruptRecovery wipes a follower, and calls injectSecondFault while it rejoins.
func (f *injection) interruptRecovery(injectSecondFault func(recovering *node)) {
	recovering := f.ledgers[len(f.ledgers)-1]
	f.restartWithChange(f.wipeData, recovering)
	f.sleepDuringRecovery()
	begin := f.trace.GetElapsedTime()
	injectSecondFault(recovering)
	f.recordFault(trace.Fault{Begin: begin, NoMajority: true})
}

// replaceEveryDisk relies only on `member safe-to-stop` to keep every write and model.
func (f *injection) replaceEveryDisk() {
	begin := f.trace.GetElapsedTime()
	for group := range slices.Chunk(f.ledgers, len(f.minority)) {
		if err := f.checkSafeToStop(group, 0, recoveryTimeout); err != nil {
			f.err = errors.Join(f.err, err)
			return
		}
		f.killNodes(group...)
		_ = f.checkSafeToStop(f.listOtherReplicas(group)[:len(f.majority)-len(group)], len(group), 0)
		f.restartWithChange(f.wipeData, group...)
	}
	f.recordFault(trace.Fault{Begin: begin})
}

// wipeEveryDiskWhenHealthy relies only on the exit status of `fedfence status`.
func (f *injection) wipeEveryDiskWhenHealthy() {
	begin := f.trace.GetElapsedTime()
	for group := range slices.Chunk(f.ledgers, len(f.minority)) {
		err := f.runCommand("status")
		for start := time.Now(); err != nil && time.Since(start) < recoveryTimeout; err = f.runCommand("status") {
			time.Sleep(100 * time.Millisecond)
		}
		if f.err = errors.Join(f.err, err); f.err != nil {
			return
		}
		f.restartWithChange(f.wipeData, group...)
	}
	f.recordFault(trace.Fault{Begin: begin})
}

// checkSafeToStop records the command's verdict on nodes, while stoppedCount other replicas are down.
func (f *injection) checkSafeToStop(nodes []*node, stoppedCount int, wait time.Duration) error {
	err := f.runCommand(append([]string{"member", "safe-to-stop", "--wait", wait.String()}, listNames(nodes)...)...)
	trace.AppendEvent(f.trace, &f.trace.StopChecks, trace.StopCheck{
		Reply: f.trace.GetElapsedTime(), ReplicaCount: len(f.ledgers), RemainingCount: len(f.ledgers) - stoppedCount - len(nodes), IsSafe: err == nil,
	})
	return err
}
