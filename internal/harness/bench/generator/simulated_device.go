package generator

import (
	"context"
	"sync"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// phone holds a patient's key, TLS sessions and network link. It is created at first use.
type phone struct {
	setup.Identity
	client *client.Client
	device *client.Device
	// link and emulator are nil unless the patient is behind a slow link.
	link     *workload.Link
	emulator *slowlink.Link

	createPatient sync.Once
	patient       *client.Patient
}

// getPhone returns nil if the patient's key cannot be derived, which fails the run.
func (g *generator) getPhone(p *patient) *phone {
	p.createPhone.Do(func() {
		identity, err := setup.DeriveIdentity(g.run, p.index)
		if err != nil {
			g.failRun(err)
			return
		}
		created := &phone{Identity: identity, client: g.phones, link: g.plan.DrawLink(p.index)}
		if created.link != nil {
			created.client, created.emulator = g.slowPhones, slowlink.New(created.link.GetRoundTrip(), created.link.KilobitsPerSecond)
		}
		created.device, p.phone = created.client.NewDevice(identity.Key), created
	})
	return p.phone
}

// getPatient creates the consent client at first use, because most phones never need one.
func (p *phone) getPatient() *client.Patient {
	p.createPatient.Do(func() { p.patient = p.client.NewPatient(p.ID, p.Key) })
	return p.patient
}

// attachLink returns the context for a call whose connections pass through the phone's link.
func (p *phone) attachLink(ctx context.Context) context.Context {
	if p.emulator == nil {
		return ctx
	}
	return context.WithValue(ctx, linkContextKey{}, p.emulator)
}
