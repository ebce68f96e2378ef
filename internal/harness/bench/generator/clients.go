package generator

import (
	"context"
	"net"
	"slices"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// clientPair separates the traffic of devices, which the report counts, from that of their patients' portals.
type clientPair struct{ devices, patients *client.Client }

// siteClients serve the patients of one site. slowClients never pools connections: each of its patients has a link of their own.
type siteClients struct{ clients, slowClients clientPair }

// siteLinks maps the address of each server at another site to the link that leads to it.
type siteLinks map[string]*slowlink.Link

// wrapDialer returns a function that dials through the patient's slow link and the site link of the address, where they exist.
func (links siteLinks) wrapDialer(dial slowlink.DialFunc) slowlink.DialFunc {
	return wrapWithLink(func(ctx context.Context, network, address string) (net.Conn, error) {
		if link, ok := links[address]; ok {
			return link.WrapDialer(dial)(ctx, network, address)
		}
		return dial(ctx, network, address)
	})
}

// createClients fills clientsBySite.
func (g *generator) createClients() (err error) {
	cluster, topology, sites := g.run.Cluster, g.run.Workload.Topology, g.run.Workload.Sites
	if g.isFloor {
		topology = workload.Topology{}
	}
	if len(sites) == 0 {
		sites = []workload.Site{{}}
	}
	siteNames, err := topology.AssignServers(cluster)
	if err != nil {
		return err
	}
	g.clientsBySite = make(map[string]*siteClients)
	for _, site := range sites {
		links := make(siteLinks)
		for _, server := range slices.Concat(cluster.Ledgers, cluster.Gateways, cluster.Aggregators) {
			if link := topology.FindLink(site.Name, siteNames[server.Name]); link != nil {
				links[server.Address] = slowlink.New(link.GetRoundTrip(), 0)
			}
		}
		created := new(siteClients)
		if created.clients, err = g.newClientPair(g.run.Connections, links); err != nil {
			return err
		}
		if created.slowClients, err = g.newClientPair(client.PerDevice, links); err != nil {
			return err
		}
		g.clientsBySite[site.Name] = created
	}
	return nil
}

func (g *generator) newClientPair(mode client.ConnectionMode, links siteLinks) (pair clientPair, err error) {
	options := client.Options{Connections: mode, Now: g.clock.ReadLedgerTime, StateDirectory: client.InMemory, Dial: links.wrapDialer(g.dialer.dialAsPatient)}
	if pair.patients, err = client.New(g.run.Cluster, options); err != nil {
		return pair, err
	}
	options.Dial = links.wrapDialer(g.dialer.dialAsDevice)
	options.Observer = func(attempt client.Attempt) {
		if attempt.Operation != "CheckIn" && attempt.Operation != "Upload" {
			g.deviceLedgerCallCount.Add(1)
		}
	}
	pair.devices, err = client.New(g.run.Cluster, options)
	return pair, err
}

func (g *generator) closeClients() {
	for _, site := range g.clientsBySite {
		for _, pair := range []clientPair{site.clients, site.slowClients} {
			pair.devices.Close()
			pair.patients.Close()
		}
	}
}
