package generator

import (
	"context"
	"sync"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// simulatedDevice holds a patient's key, TLS sessions and network link. It is created at first use.
type simulatedDevice struct {
	setup.Identity
	client *client.Client
	device *client.Device
	// link and emulator are nil unless the patient is behind a slow link.
	link     *workload.Link
	emulator *slowlink.Link

	createPatient sync.Once
	patient       *client.Patient
}

// getDevice returns nil if the patient's key cannot be derived, which fails the run.
func (g *generator) getDevice(p *patient) *simulatedDevice {
	p.createDevice.Do(func() {
		identity, err := setup.DeriveIdentity(g.run, p.index)
		if err != nil {
			g.failRun(err)
			return
		}
		created := &simulatedDevice{Identity: identity, client: g.devices, link: g.plan.DrawLink(p.index)}
		if created.link != nil {
			created.client, created.emulator = g.slowDevices, slowlink.New(created.link.GetRoundTrip(), created.link.KilobitsPerSecond)
		}
		created.device, p.simulatedDevice = created.client.NewDevice(identity.Key), created
	})
	return p.simulatedDevice
}

// getPatient creates the consent client at first use, because most phones never need one.
func (p *simulatedDevice) getPatient() *client.Patient {
	p.createPatient.Do(func() { p.patient = p.client.NewPatient(p.ID, p.Key) })
	return p.patient
}

// attachLink returns the context for a call whose connections pass through the phone's link.
func (p *simulatedDevice) attachLink(ctx context.Context) context.Context {
	if p.emulator == nil {
		return ctx
	}
	return context.WithValue(ctx, linkContextKey{}, p.emulator)
}
