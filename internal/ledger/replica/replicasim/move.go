package replicasim

import v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"

// MoveReplica gives a stopped replica another address, which later processes find in their seeds.
func (c *Cluster) MoveReplica(replica *Replica, address string) {
	replica.Address = address
	for i, seed := range c.seeds {
		if seed.Name == replica.Name {
			c.seeds[i] = &v1.Member{Name: seed.Name, Address: address}
		}
	}
}
