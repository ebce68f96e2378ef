package acceptance

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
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
	testprogram.SkipUnlessLong(t)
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

// appointmentKeeper is the handler of a device that checks in for one study, and never uploads.
type appointmentKeeper struct {
	membership   client.Membership
	handleResult func(client.CheckInResult)
}

func (k *appointmentKeeper) ListMemberships() []client.Membership {
	return []client.Membership{k.membership}
}

func (*appointmentKeeper) ReadMandates(context.Context, ...client.CallOption) error { return nil }

func (*appointmentKeeper) HandleScheduleChange() {}

func (k *appointmentKeeper) HandleResult(result client.CheckInResult) {
	if result.Selection != nil {
		result.Selection.Disconnect()
	}
	k.handleResult(result)
}

// keepAppointment waits for the next check-in of schedule, and makes it on a new connection.
func (e *exchange) keepAppointment(ctx context.Context, p *patient, device *client.Device, schedule *client.Schedule, handleResult func(client.CheckInResult)) {
	session := device.NewSession(client.SessionConfig{
		Schedule: schedule, Handler: &appointmentKeeper{client.Membership{Study: e.study.GetId(), Mandate: p.mandate}, handleResult},
	})
	defer session.Close()
	if next, _ := session.GetNextTime(time.Now()); timeutil.Sleep(ctx, time.Until(next)) == nil {
		session.RunDueCalls(ctx)
	}
}

// newDueSchedule has no appointment proof, and is due after delay.
func (e *exchange) newDueSchedule(delay time.Duration) *client.Schedule {
	schedule := new(client.Schedule)
	schedule.ScheduleMandateRead(time.Now().Add(client.MandateReadInterval))
	schedule.SetAppointment(e.study.GetId(), protocol.Appointment{}, time.Now().Add(delay))
	return schedule
}

// getCheckInTime returns the time of the next check-in of schedule, also if it has passed.
func (e *exchange) getCheckInTime(p *patient, schedule *client.Schedule) time.Time {
	session := e.Public.NewDevice(p.key).NewSession(client.SessionConfig{
		Schedule: schedule, Handler: &appointmentKeeper{membership: client.Membership{Study: e.study.GetId(), Mandate: p.mandate}},
	})
	defer session.Close()
	next, _ := session.GetNextTime(time.Time{})
	return next
}

func TestFullRoundDeclinesAStandbyDeviceBeforeTheHandshake(t *testing.T) {
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	patients := e.startContendedStudy(40, 10, 2*time.Second)
	ctx, cancel := context.WithCancel(e.Context)
	defer cancel()
	var devices sync.WaitGroup
	for _, p := range patients {
		devices.Go(func() {
			var fallback time.Duration
			for schedule := e.newDueSchedule(0); ctx.Err() == nil; {
				fallbackTime, isDeclined := e.getCheckInTime(p, schedule).Add(fallback), false
				fallback = 0
				e.keepAppointment(ctx, p, e.Public.NewDevice(p.key), schedule, func(result client.CheckInResult) {
					if refusal, ok := errors.AsType[*protocol.Refusal](result.Err); ok && refusal.Appointment != nil {
						fallback = time.Duration(refusal.Appointment.FallbackMs) * time.Millisecond
					} else if result.Err == nil {
						fallback = time.Duration(result.Selection.Appointment.FallbackMs) * time.Millisecond
					} else {
						isDeclined = strings.Contains(result.Err.Error(), "declined the appointment's handshake")
					}
				})
				if isDeclined && time.Now().Before(fallbackTime) {
					assert.WithinDuration(t, fallbackTime, e.getCheckInTime(p, schedule), 0)
					cancel()
				}
			}
		})
	}
	devices.Wait()
	require.NoError(t, e.Context.Err(), "no handshake was declined")
}
