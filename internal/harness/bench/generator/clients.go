package generator

import (
	"github.com/vuong-health-commons/fedfence/client"
)

// clientPair separates the traffic of devices, which the report counts, from that of their patients' portals.
type clientPair struct{ devices, patients *client.Client }

func (g *generator) newClientPair(mode client.ConnectionMode) (pair clientPair, err error) {
	options := client.Options{Connections: mode, Now: g.clock.ReadLedgerTime, StateDirectory: client.InMemory, Dial: wrapWithLink(g.dialer.dialAsPatient)}
	if pair.patients, err = client.New(g.run.Cluster, options); err != nil {
		return pair, err
	}
	options.Dial = wrapWithLink(g.dialer.dialAsDevice)
	options.Observer = func(attempt client.Attempt) {
		if attempt.Operation != "CheckIn" && attempt.Operation != "Upload" {
			g.deviceLedgerCallCount.Add(1)
		}
	}
	pair.devices, err = client.New(g.run.Cluster, options)
	return pair, err
}

func (p clientPair) closeClients() {
	p.devices.Close()
	p.patients.Close()
}
