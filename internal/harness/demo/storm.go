package demo

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// stormFraction of the patients revoke all their mandates.
const stormFraction = 0.15

// storm selects the patients who revoke. It is safe for concurrent use.
type storm struct {
	mutex  sync.Mutex
	random *rand.Rand
	// uploaders are the devices whose update the main study accepted in uploadRound.
	uploadRound uint64
	uploaders   []int
	// uploadCounts and hasRevoked are by device index.
	uploadCounts []int
	hasRevoked   []bool
}

func newStorm(seed uint64, deviceCount int) *storm {
	return &storm{random: rand.New(rand.NewPCG(seed, seed)), uploadCounts: make([]int, deviceCount), hasRevoked: make([]bool, deviceCount)}
}

func (s *storm) recordUpload(round uint64, deviceIndex int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.uploadCounts[deviceIndex]++
	if round > s.uploadRound {
		s.uploadRound, s.uploaders = round, s.uploaders[:0]
	}
	if round == s.uploadRound {
		s.uploaders = append(s.uploaders, deviceIndex)
	}
}

// selectDevice returns a device whose patient has not revoked, of which there
// must be one. With preferUploaded, its update is in the latest round if possible.
func (s *storm) selectDevice(preferUploaded bool) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		index := s.random.IntN(len(s.hasRevoked))
		if last := len(s.uploaders) - 1; preferUploaded && last >= 0 {
			index, s.uploaders = s.uploaders[last], s.uploaders[:last]
		}
		if !s.hasRevoked[index] {
			s.hasRevoked[index] = true
			return index
		}
	}
}

// findMostActiveRevoked returns the device with the most uploads among those whose patient has revoked.
func (s *storm) findMostActiveRevoked() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	best, bestCount := 0, -1
	for index, count := range s.uploadCounts {
		if s.hasRevoked[index] && count > bestCount {
			best, bestCount = index, count
		}
	}
	return best
}

// runStorm sends the revocations evenly over a quarter of the run, every other
// one from a patient whose update awaits publication. It kills the ledger leader midway.
func (d *demo) runStorm(ctx context.Context) error {
	count := int(stormFraction * float64(d.data.deviceCount))
	duration := d.options.RoundDuration * time.Duration(max(1, d.options.RoundCount/4))
	d.printProgress("Storm: %d patients revoke within %v, half of them right after an upload.\n", count, duration)
	group, groupCtx := errgroup.WithContext(ctx)
	start := time.Now()
	for i := 0; i < count && timeutil.Sleep(groupCtx, time.Until(start.Add(duration*time.Duration(i)/time.Duration(count)))) == nil; i++ {
		deviceIndex := d.storm.selectDevice(i%2 == 0)
		group.Go(func() error { return d.revokeMandates(groupCtx, deviceIndex) })
		if i == count/2 {
			group.Go(func() error { return d.crashLeader(groupCtx) })
		}
	}
	if err := cmp.Or(group.Wait(), context.Cause(ctx)); err != nil {
		return err
	}
	d.printProgress("Storm: all %d revocations are acknowledged.\n", count)
	return nil
}

func (d *demo) revokeMandates(ctx context.Context, deviceIndex int) error {
	_, patient := d.fleet.GetPatient(deviceIndex)
	write, err := patient.SignRevocation(protocol.AllStudies)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var attempts []client.Attempt
	receipt, err := patient.Send(ctx, write, fleet.CollectAttempts(&attempts))
	d.recordWrite(write, true, receipt, attempts)
	if err != nil {
		return fmt.Errorf("revoke: %w", err)
	}
	return nil
}

// crashLeader kills the ledger leader, and restarts it two rounds later.
func (d *demo) crashLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout+2*d.options.RoundDuration)
	defer cancel()
	leader, err := d.cluster.FindLeader(ctx)
	if err != nil {
		return err
	}
	fault := &history.Fault{Action: history.ActionCrash, Ledgers: []string{leader}, Start: history.ReadClock()}
	if err := d.cluster.KillNode(leader); err != nil {
		return err
	}
	fault.Applied = history.ReadClock()
	d.printProgress("Fault: killed the ledger leader, %s, with SIGKILL.\n", leader)
	if err := timeutil.Sleep(ctx, 2*d.options.RoundDuration); err != nil {
		return err
	}
	fault.End = history.ReadClock()
	d.recorder.RecordEvent(fault)
	if err := d.cluster.RestartNode(leader); err != nil {
		return err
	}
	if err := d.cluster.WaitUntilReady(ctx, leader); err != nil {
		return err
	}
	d.printProgress("Fault: restarted %s from its disk, and it has caught up.\n", leader)
	return nil
}
