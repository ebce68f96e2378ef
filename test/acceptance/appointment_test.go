package acceptance

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// startContendedStudy replaces the exchange's study with a running one that has more patients than its cohort.
func (e *exchange) startContendedStudy(patientCount int, cohortSize uint32, duration time.Duration) (patients []*patient) {
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{1}}}, []float32{0}, nil)
	require.NoError(e.T, err)
	e.study = clustertest.CreateApprovedStudy(e.T, e.Cluster, e.Researcher, &fedfencev1.CreateStudyRequest{
		Name: "contended", Terms: clustertest.NewTerms(e.T, scope, 1), InitialModel: model, Paused: true,
		Config: &fedfencev1.RoundConfig{DurationMs: uint32(duration.Milliseconds()), CohortSize: cohortSize, ClipNorm: 1},
	})
	for range patientCount {
		patients = append(patients, e.addMember(protocol.Ed25519))
	}
	e.resumeStudy()
	// A check-in before the round opens would get an appointment within it.
	stranger := e.Public.NewDevice(e.enrollPatient(protocol.Ed25519).key)
	for _, name := range e.ListNodes(pki.RoleAggregator) {
		e.WaitUntil("the aggregator has seen the round open", func() bool {
			_, err := stranger.CheckIn(e.Context, e.study.GetId(), 0, client.OnlyAt(name), client.MaxAttempts(1))
			refusal, ok := errors.AsType[*protocol.Refusal](err)
			return ok && refusal.Code == protocol.CodeNotCovered
		})
	}
	return patients
}

// countSelected checks in once for each patient.
func (e *exchange) countSelected(patients []*patient) (count int) {
	for _, p := range patients {
		e.WaitUntil("the check-in has a final answer", func() bool {
			selection, err := e.Public.NewDevice(p.key).CheckIn(e.Context, e.study.GetId(), p.mandate)
			if err == nil {
				selection.Disconnect()
				count++
			}
			refusal, isRefused := errors.AsType[*protocol.Refusal](err)
			return err == nil || isRefused && refusal.Code == protocol.CodeCohortFull
		})
	}
	return count
}

func TestRestartOfAllAggregatorsDoesNotEnlargeTheCohort(t *testing.T) {
	for name, test := range map[string]struct {
		earlierCount, minCount int
		wipesDisks             bool
	}{
		"full cohort": {earlierCount: 100, minCount: 100},
		// Each of three aggregators may lose three units of its block of four.
		"partial cohort": {earlierCount: 40, minCount: 91},
		"empty disks":    {earlierCount: 40, minCount: 40, wipesDisks: true},
	} {
		t.Run(name, func(t *testing.T) {
			e := startExchange(t, localcluster.Options{LedgerCount: 1})
			patients := e.startContendedStudy(125, 100, time.Hour)
			count := e.countSelected(patients[:test.earlierCount])
			require.Equal(t, test.earlierCount, count)
			for _, name := range e.ListNodes(pki.RoleAggregator) {
				require.NoError(t, e.KillNode(name))
			}
			for _, name := range e.ListNodes(pki.RoleAggregator) {
				if test.wipesDisks {
					require.NoError(t, e.WipeNode(name))
				}
				require.NoError(t, e.RestartNode(name))
			}
			count += e.countSelected(patients[test.earlierCount:])
			require.LessOrEqual(t, count, 100)
			require.GreaterOrEqual(t, count, test.minCount)
		})
	}
}

// collectSelections keeps a patient's appointments until ctx ends, and returns the rounds that selected it.
// With a positive interval it also checks in that often, and calls afterSelection in each such round.
func (e *exchange) collectSelections(ctx context.Context, p *patient, interval time.Duration, afterSelection func()) map[uint64]bool {
	rounds, device := make(map[uint64]bool), e.Public.NewDevice(p.key)
	var pacer client.Pacer
	defer pacer.Disconnect()
	for timeutil.Sleep(ctx, max(time.Until(pacer.GetCheckInTime(time.Now())), interval)) == nil {
		if selection, err := pacer.CheckIn(ctx, device, e.study.GetId(), p.mandate); err == nil {
			if selection.Disconnect(); !rounds[selection.Round] {
				afterSelection()
			}
			rounds[selection.Round] = true
		}
		if interval > 0 {
			pacer.Disconnect()
			pacer = client.Pacer{}
		}
	}
	return rounds
}

func TestPollingAndRegrantsDoNotRaiseAShare(t *testing.T) {
	const groupSize, roundCount = 20, 25
	e := startExchange(t, localcluster.Options{LedgerCount: 1})
	patients := e.startContendedStudy(3*groupSize, 12, time.Second)
	ctx, cancel := context.WithCancel(e.Context)
	defer cancel()
	var mu sync.Mutex
	var devices sync.WaitGroup
	counts := make(map[string]float64)
	for i, p := range patients {
		devices.Go(func() {
			group, interval := []string{"honest", "polling", "regranting"}[i%3], time.Duration(min(i%3, 1))*100*time.Millisecond
			rounds := e.collectSelections(ctx, p, interval, func() {
				if group != "regranting" {
					return
				}
				if receipt, err := p.Grant(ctx, e.newGrantRequest(p)); err == nil {
					p.mandate = receipt.GetGranted().GetIndex()
				}
			})
			mu.Lock()
			defer mu.Unlock()
			counts[group] += float64(len(rounds))
		})
	}
	e.WaitUntil("the rounds have passed", func() bool {
		study, _ := e.Researcher.GetStudy(e.Context, e.study.GetId())
		return study.GetLastRound().GetNumber() > roundCount
	})
	cancel()
	devices.Wait()
	t.Log("selections by group:", counts)
	require.Greater(t, counts["regranting"], float64(groupSize))
	require.LessOrEqual(t, max(counts["polling"], counts["regranting"]), 1.2*counts["honest"])
}

func TestFullRoundDeclinesAStandbyDeviceBeforeTheHandshake(t *testing.T) {
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	patients := e.startContendedStudy(40, 10, 2*time.Second)
	ctx, cancel := context.WithCancel(e.Context)
	defer cancel()
	var devices sync.WaitGroup
	for _, p := range patients {
		devices.Go(func() {
			var pacer client.Pacer
			for timeutil.Sleep(ctx, time.Until(pacer.GetCheckInTime(time.Now()))) == nil {
				selection, err := pacer.CheckIn(ctx, e.Public.NewDevice(p.key), e.study.GetId(), p.mandate)
				if pacer.Disconnect(); err == nil {
					selection.Disconnect()
				} else if strings.Contains(err.Error(), "declined the appointment's handshake") {
					cancel()
				}
			}
		})
	}
	devices.Wait()
	require.NoError(t, e.Context.Err(), "no handshake was declined")
}
