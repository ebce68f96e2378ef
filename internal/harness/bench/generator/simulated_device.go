package generator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// simulatedDevice is a patient's linked phone. It is the client.SessionHandler of its sessions,
// and unlike a client.Participant it enforces no consent. It is created at first use.
type simulatedDevice struct {
	generator *generator
	owner     *patient
	patientID protocol.PatientID
	key       *protocol.PrivateKey
	clients   *clientPair
	device    *client.Device
	// link and emulator are nil unless the patient is behind a slow link.
	link     *workload.Link
	emulator *slowlink.Link
	sessionLoop

	// mandateMutex guards the deviceMandate of each of the owner's memberships.
	mandateMutex sync.Mutex

	createAccount sync.Once
	account       *account
}

// account holds the ledger clients of a patient, most of whom never need them in a run.
type account struct {
	setup.Identity
	// portal signs with the patient's key, and linked reads with the device's.
	portal *client.Patient
	linked *client.LinkedPatient
}

// deviceMandate is what a device knows of its mandate for one study.
type deviceMandate struct {
	// position is 0 until the device knows of a grant.
	position uint64
	index    uint32
	// chargedCount is the device's own count of its contributions, which includes every upload that it sent.
	chargedCount uint32
	isFinished   bool
}

func (g *generator) getDevice(p *patient) *simulatedDevice {
	p.createDevice.Do(func() {
		site := g.clientsBySite[g.plan.DrawSiteName(p.index)]
		d := &simulatedDevice{
			generator: g, owner: p, patientID: setup.DerivePatientID(g.run, p.index), key: setup.DeriveDeviceKey(g.run, p.index),
			clients: &site.clients, link: g.plan.DrawLink(p.index),
		}
		if d.link != nil {
			d.clients, d.emulator = &site.slowClients, slowlink.New(d.link.GetRoundTrip(), d.link.KilobitsPerSecond)
		}
		d.window = history.DrawFirstWindow(uint64(g.run.Workload.Seed), history.GetPatientKey(d.patientID), g.run.Workload.DeviceBehavior.WakePatterns)
		d.device, p.simulatedDevice = d.clients.devices.NewDevice(d.key), d
	})
	return p.simulatedDevice
}

func (d *simulatedDevice) getAccount() *account {
	d.createAccount.Do(func() {
		identity := setup.DeriveIdentity(d.generator.run, d.owner.index)
		pairing := protocol.Pairing{Patient: identity.ID, KeyFingerprint: identity.Key.PublicKey().Fingerprint()}
		d.account = &account{identity, d.clients.patients.NewPatient(identity.ID, identity.Key), d.clients.devices.NewLinkedPatient(pairing, d.key)}
	})
	return d.account
}

// attachLink returns the context for a call whose connections pass through the phone's link.
func (d *simulatedDevice) attachLink(ctx context.Context) context.Context {
	if d.emulator == nil {
		return ctx
	}
	return context.WithValue(ctx, linkContextKey{}, d.emulator)
}

// ListMemberships implements client.SessionHandler.
func (d *simulatedDevice) ListMemberships() []client.Membership {
	w, now := d.generator.run.Workload, time.Now()
	memberships := make([]client.Membership, 0, len(d.owner.memberships))
	d.mandateMutex.Lock()
	defer d.mandateMutex.Unlock()
	for _, m := range d.owner.memberships {
		if known, s := m.deviceMandate, m.study; known.position != 0 {
			draws := history.NewRoundDraws(uint64(w.Seed), s.created.ID, s.getRoundAt(now))
			memberships = append(memberships, client.Membership{
				Study: s.created.ID, Mandate: known.index, Position: known.position, TermsHash: s.created.TermsHash, RoundMs: s.getRoundMs(),
				IsFinished: known.isFinished, IsOffline: !draws.IsOnline(history.GetPatientKey(d.patientID), w.DeviceBehavior.AvailabilityFraction),
			})
		}
	}
	return memberships
}

// ReadMandates implements client.SessionHandler. The device keeps a mandate that the ledger no longer lists.
func (d *simulatedDevice) ReadMandates(ctx context.Context, options ...client.CallOption) error {
	d.isReadRequested.Store(false)
	mandates, err := d.getAccount().linked.SyncMandates(ctx, options...)
	d.mandateMutex.Lock()
	defer d.mandateMutex.Unlock()
	var statuses []*fedfencev1.DeviceStatus
	for _, listed := range mandates {
		if m := d.findMembership(listed.Grant.Study); m != nil && listed.Position > m.deviceMandate.position {
			m.deviceMandate = deviceMandate{position: listed.Position, index: listed.Index, chargedCount: m.deviceMandate.chargedCount}
			statuses = append(statuses, &fedfencev1.DeviceStatus{GrantPosition: listed.Position, State: fedfencev1.DeviceState_DEVICE_STATE_READY})
		}
	}
	// A client.Participant reports each new mandate once. Those of the setup count as reported before the run.
	for chunk := range slices.Chunk(statuses, protocol.MaxReportedStatusCount) {
		d.generator.deviceTasks.addTask(task{time: time.Now(), run: func() { _, _ = d.getAccount().linked.Patient.ReportDeviceStatus(ctx, d.key, chunk) }})
	}
	return err
}

func (d *simulatedDevice) findMembership(studyID uint32) *membership {
	index := slices.IndexFunc(d.owner.memberships, func(m *membership) bool { return m.study.created.ID == studyID })
	if index < 0 {
		return nil
	}
	return d.owner.memberships[index]
}

// HandleResult implements client.SessionHandler.
func (d *simulatedDevice) HandleResult(result client.CheckInResult) {
	g, m, activity := d.generator, d.findMembership(result.Study), d.getActivity()
	if len(result.Attempts) > 0 && result.Attempts[0].Operation == "Upload" && activity.isAwakeAt(result.Attempts[0].StartTime) {
		activity.callTime = result.Attempts[0].StartTime
	}
	event := history.CheckIn{Request: g.newRequest(activity.callTime), Study: result.Study, Round: m.study.getRoundAt(activity.callTime), Mandate: result.Mandate}
	event.SetCheckInAttempts(result.Attempts, result.Err, g.clock.ConvertToRunTime)
	downloadBytes, _ := tensor.EstimateTransferSizes(m.study.ParameterCount)
	event.LinkAllowance = d.link.ComputeAllowance(downloadBytes)
	if selection := result.Selection; selection != nil {
		event.Round = selection.Round
		if err := m.study.downloads.verifyDownload(&selection.Task, m.study.ParameterCount); err != nil {
			g.failRun(fmt.Errorf("model from %s for round %d of study %d: %w", selection.Server, selection.Round, selection.Study, err))
		}
		if session := d.getSession(); g.isFloor && session != nil {
			session.SetAppointment(g.getFloorAppointment(m, selection.Round))
		}
		p := &participation{generator: g, membership: m, simulatedDevice: d, activity: activity, selection: selection}
		defer p.scheduleUpload()
	}
	g.recorder.RecordEvent(&event)
	d.confirmExhaustedBudget(activity.ctx, m, result)
}

// confirmExhaustedBudget reads the ledger when a client.Participant would: at a selection or with
// NeedsBudgetCheck, if its own count has reached the budget. The check-ins end if the mandate is uncovered but still active.
func (d *simulatedDevice) confirmExhaustedBudget(ctx context.Context, m *membership, result client.CheckInResult) {
	d.mandateMutex.Lock()
	defer d.mandateMutex.Unlock()
	if int(m.deviceMandate.chargedCount) < m.study.MaxContributions || (result.Err != nil && !result.NeedsBudgetCheck) {
		return
	}
	d.generator.deviceTasks.addTask(task{time: time.Now(), run: func() {
		mandates, _ := d.getAccount().linked.SyncMandates(ctx) // A failed read lists nothing.
		d.mandateMutex.Lock()
		defer d.mandateMutex.Unlock()
		if refusal, ok := errors.AsType[*protocol.Refusal](result.Err); ok && refusal.Code == protocol.CodeNotCovered &&
			slices.ContainsFunc(mandates, func(listed client.Mandate) bool { return listed.Position == result.Position }) {
			m.deviceMandate.isFinished = m.deviceMandate.position == result.Position
		}
	}})
}

func (d *simulatedDevice) chargeBudget(m *membership) {
	d.mandateMutex.Lock()
	defer d.mandateMutex.Unlock()
	m.deviceMandate.chargedCount++
}
