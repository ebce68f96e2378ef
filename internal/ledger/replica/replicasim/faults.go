package replicasim

import (
	"math/rand/v2"
	"time"
)

const (
	maxFaultInterval = 1200 * time.Millisecond
	maxFaultDuration = 2500 * time.Millisecond
	year             = 365 * 24 * time.Hour
)

// faultInjector draws faults within the fault model: any number of crashes,
// pauses and partitions, but lost data and wrong clocks on a minority only.
type faultInjector struct {
	*Cluster
	images map[*Replica]DiskImage
	// Replicas that lost data since the cluster was last healthy.
	damaged map[*Replica]bool
}

// RunWithFaults advances time by duration under random faults, and then ends them all.
func (c *Cluster) RunWithFaults(duration time.Duration) {
	c.newFaultInjector().injectFaults(duration)
}

// RunWithOverlappingRecoveries is RunWithFaults in which learners are also slow to be promoted,
// and replicas meanwhile restart from copies of their current files, which lose no data.
func (c *Cluster) RunWithOverlappingRecoveries(duration time.Duration) {
	f := c.newFaultInjector()
	f.injectFaults(duration, f.restartFromCopy, f.restartFromCopy, f.overlapRecoveries, f.overlapRecoveries, f.overlapRecoveries, f.endFaults)
}

// RunWithProcessAndNetworkFaults is RunWithFaults without faults of clocks and disks. It leaves each disk's speed unchanged.
func (c *Cluster) RunWithProcessAndNetworkFaults(duration time.Duration) {
	f := &faultInjector{Cluster: c}
	f.drawFaults(duration, []func(*Replica){
		f.crashReplica, f.crashReplica, f.crashRandomReplicas, f.pauseReplica, f.IsolateReplica, f.blockLinks, f.resetNetwork, f.degradeNetwork,
	})
	f.endProcessAndNetworkFaults()
}

func (c *Cluster) newFaultInjector() *faultInjector {
	f := &faultInjector{Cluster: c, images: map[*Replica]DiskImage{}, damaged: map[*Replica]bool{}}
	for _, replica := range c.Replicas {
		f.images[replica] = replica.CopyDisk()
	}
	return f
}

func (f *faultInjector) injectFaults(duration time.Duration, extraFaults ...func(*Replica)) {
	f.drawFaults(duration, append([]func(*Replica){
		f.crashReplica, f.crashReplica, f.crashRandomReplicas, f.pauseReplica, f.stallDisk, f.IsolateReplica, f.blockLinks,
		f.resetNetwork, f.resetNetwork, f.degradeNetwork, f.skewClock, f.copyDisk, f.damageDisk, f.damageDisk, f.endFaults,
	}, extraFaults...))
	f.endFaults(nil)
}

func (f *faultInjector) drawFaults(duration time.Duration, faults []func(*Replica)) {
	c := f.Cluster
	for deadline := c.now + duration; c.now < deadline; c.RunFor(c.DrawDuration(maxFaultInterval)) {
		target := c.FindLeader()
		if target == nil || c.Random.IntN(2) == 0 {
			target = drawElement(c.Random, c.Replicas)
		}
		if c.IsHealthy() {
			clear(f.damaged)
		}
		drawElement(c.Random, faults)(target)
	}
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (f *faultInjector) getMinorityCount() int {
	return (len(f.Replicas) - 1) / 2
}

func (f *faultInjector) crashReplica(target *Replica) {
	target.CrashProcess()
	f.ScheduleAction(f.DrawDuration(drawElement(f.Random, []time.Duration{10 * time.Millisecond, maxFaultDuration})), target.StartProcess)
}

func (f *faultInjector) crashRandomReplicas(*Replica) {
	for _, replica := range f.Replicas {
		if f.Random.IntN(4) > 0 {
			f.crashReplica(replica)
		}
	}
}

func (f *faultInjector) pauseReplica(target *Replica) {
	target.PauseProcess(f.DrawDuration(maxFaultDuration))
}

func (f *faultInjector) stallDisk(target *Replica) {
	target.MinDiskLatency = f.DrawDuration(maxFaultDuration)
	f.ScheduleAction(f.DrawDuration(maxFaultDuration), func() { target.MinDiskLatency = 0 })
}

func (f *faultInjector) blockLinks(*Replica) {
	for range len(f.Replicas) {
		f.Network.BlockLink(drawElement(f.Random, f.Replicas).Name, drawElement(f.Random, f.Replicas).Name)
	}
}

func (f *faultInjector) resetNetwork(*Replica) {
	f.Network = Network{MaxDelay: time.Millisecond}
}

func (f *faultInjector) degradeNetwork(*Replica) {
	f.Network.MaxDelay = f.DrawDuration(150 * time.Millisecond)
	f.Network.LossProbability = f.Random.Float64() * 0.3
	f.Network.DuplicateProbability = f.Random.Float64() * 0.2
}

// skewClock always picks from the same minority, since clock samples outlive the fault.
func (f *faultInjector) skewClock(*Replica) {
	for _, replica := range f.Replicas[:f.getMinorityCount()] {
		replica.ClockOffset = drawElement(f.Random, []time.Duration{-year, -time.Second, time.Second, year})
	}
}

func (f *faultInjector) copyDisk(target *Replica) {
	f.images[target] = target.CopyDisk()
}

func (f *faultInjector) damageDisk(target *Replica) {
	if !f.damaged[target] && len(f.damaged) >= f.getMinorityCount() {
		return
	}
	f.damaged[target] = true
	drawElement(f.Random, []func(){target.WipeDisk, target.CorruptLog, func() { target.RestoreFiles(f.images[target]) }})()
	f.crashReplica(target)
}

func (f *faultInjector) restartFromCopy(target *Replica) {
	target.RestoreFiles(target.CopyDisk())
	f.crashReplica(target)
}

func (f *faultInjector) overlapRecoveries(target *Replica) {
	f.damageDisk(target)
	target.ModelsMissing = true
	target.StartProcess()
	f.ScheduleAction(f.DrawDuration(2*maxFaultDuration), func() { target.ModelsMissing = false })
	f.RunFor(f.DrawDuration(maxFaultInterval))
	drawElement(f.Random, []func(*Replica){f.restartFromCopy, f.restartFromCopy, f.damageDisk})(drawElement(f.Random, f.Replicas))
}

func (f *faultInjector) endFaults(*Replica) {
	for _, replica := range f.Replicas {
		replica.ClockOffset, replica.MinDiskLatency = 0, 0
	}
	f.endProcessAndNetworkFaults()
}

func (f *faultInjector) endProcessAndNetworkFaults() {
	f.resetNetwork(nil)
	for _, replica := range f.Replicas {
		replica.PauseProcess(0)
		replica.StartProcess()
	}
}
