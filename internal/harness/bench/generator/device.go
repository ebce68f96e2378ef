package generator

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// startInitialDevices gives every device with an initial mandate its first appointment.
func (g *generator) startInitialDevices() {
	var demands []schedule.Demand
	for _, s := range g.population.studies {
		durationMs := s.RoundSeconds.ConvertToDuration().Milliseconds()
		timing := schedule.Timing{NextOpenMs: s.FirstOpenSeconds.ConvertToDuration().Milliseconds(), DurationMs: durationMs, PeriodMs: durationMs}
		demands = append(demands, schedule.Demand{Timing: timing, DeviceCount: min(s.CohortSize, s.EnrolledCount)})
	}
	var group sync.WaitGroup
	for i, s := range g.population.studies {
		allocation := schedule.AllocateCapacity(demands[i], 0, schedule.ComputeLoad(demands[i], demands), make([]schedule.Server, len(g.run.Cluster.Aggregators)))
		group.Go(func() { g.startStudyDevices(s, allocation.AssumedLoad) })
	}
	group.Wait()
}

func (g *generator) startStudyDevices(s *study, assumedLoad float64) {
	appointments := g.newFirstAppointments(s)
	appointments.AssumedLoad = assumedLoad
	firstOpenTime := g.startTime.Add(s.FirstOpenSeconds.ConvertToDuration())
	for i := range s.InitialCount {
		m := &s.memberships[i]
		if g.run.ColdStart || !s.created.HasFirstAppointments {
			g.startDevice(m, g.startTime)
		} else if simulatedDevice := g.getDevice(m.patient); simulatedDevice != nil {
			m.isDeviceStarted.Store(true)
			m.pacer.SetAppointment(appointments.Get(m.latest.index, simulatedDevice.Key.PublicKey().Fingerprint()), firstOpenTime)
			m.pacer.AttachDevice(simulatedDevice.device)
			g.scheduleCheckIn(m)
		}
	}
}

func (g *generator) newFirstAppointments(s *study) *schedule.FirstAppointments {
	durationMs := uint32(s.RoundSeconds.ConvertToDuration().Milliseconds())
	return schedule.NewFirstAppointments(g.run.Cluster, s.created.ID, uint32(s.CohortSize), durationMs, s.EnrolledCount)
}

func (g *generator) getStartTimeMs(s *study) int64 {
	return g.run.StartTimeMs + s.FirstOpenSeconds.ConvertToDuration().Milliseconds()
}

// startDevice begins the check-ins of a membership that has no appointment, unless they have begun.
func (g *generator) startDevice(m *membership, startTime time.Time) {
	if !m.isDeviceStarted.Swap(true) {
		latest, _ := g.population.getMandate(m)
		m.pacer.ScheduleStart(startTime, latest.index, m.study.RoundSeconds.ConvertToDuration())
		g.scheduleCheckIn(m)
	}
}

// scheduleCheckIn follows the client library's pacer, as a client.Participant
// does, but without a goroutine for each device.
func (g *generator) scheduleCheckIn(m *membership) {
	scheduled := m.pacer.GetCheckInTime(time.Now())
	g.deviceTasks.addTask(task{time: scheduled, run: func() {
		simulatedDevice := g.getDevice(m.patient)
		if simulatedDevice == nil {
			return
		}
		now := time.Now()
		round := m.study.getRoundAt(now)
		draws := history.NewRoundDraws(uint64(g.run.Workload.Seed), m.study.created.ID, round)
		if !draws.IsOnline(history.GetPatientKey(simulatedDevice.ID), g.run.Workload.DeviceBehavior.AvailabilityFraction) {
			m.pacer.Disconnect()
			m.pacer.MissAppointment(now)
		} else if err := g.checkInDevice(m, &m.pacer, round, scheduled); g.confirmExhaustedBudget(m, simulatedDevice, err) {
			m.pacer.Disconnect()
			m.isDeviceStarted.Store(false)
			return
		}
		g.scheduleCheckIn(m)
	}})
}

// confirmExhaustedBudget reads the ledger when a client.Participant would: at a selection or
// a lack of coverage, if its own count has reached the budget. It reports whether the device stops.
func (g *generator) confirmExhaustedBudget(m *membership, simulatedDevice *simulatedDevice, checkInError error) bool {
	refusal, isRefused := errors.AsType[*protocol.Refusal](checkInError)
	isUncovered := isRefused && refusal.Code == protocol.CodeNotCovered
	if int(m.chargedCount.Load()) < m.study.MaxContributions || (checkInError != nil && !isUncovered) {
		return false
	}
	pairing := protocol.Pairing{Patient: simulatedDevice.ID, KeyFingerprint: simulatedDevice.Key.PublicKey().Fingerprint()}
	_, err := simulatedDevice.client.NewLinkedPatient(pairing, simulatedDevice.Key).SyncMandates(simulatedDevice.attachLink(g.phaseContext))
	return err == nil && isUncovered
}

// checkInDevice presents the latest mandate, valid or not: devices do not enforce consent.
func (g *generator) checkInDevice(m *membership, pacer *client.Pacer, round uint64, scheduled time.Time) error {
	latest, _ := g.population.getMandate(m)
	simulatedDevice := g.getDevice(m.patient)
	if simulatedDevice == nil {
		return errGeneratorFailed
	}
	event := history.CheckIn{Request: g.newRequest(scheduled), Study: m.study.created.ID, Round: round, Mandate: latest.index}
	downloadBytes, _ := tensor.EstimateTransferSizes(m.study.ParameterCount)
	event.LinkAllowance = simulatedDevice.link.ComputeAllowance(downloadBytes)
	// The call outlasts the timed phase for as long as its selection could count as one in it.
	ctx, cancel := context.WithCancel(simulatedDevice.attachLink(g.drainContext))
	defer cancel()
	defer time.AfterFunc(time.Until(g.endTime)+event.LinkAllowance, cancel).Stop()
	selection, err := pacer.CheckIn(ctx, simulatedDevice.device, m.study.created.ID, latest.index, g.clock.ObserveRequest(&event.Request))
	if err == nil {
		event.Round = selection.Round
		if err := m.study.downloads.verifyDownload(selection.Model, selection.ParentModelHash, m.study.ParameterCount); err != nil {
			g.failRun(fmt.Errorf("model from %s for round %d of study %d: %w", selection.Server, selection.Round, selection.Study, err))
		}
		p := &participation{generator: g, membership: m, simulatedDevice: simulatedDevice, selection: selection}
		p.scheduleUpload()
	}
	g.recorder.RecordEvent(&event)
	return err
}
