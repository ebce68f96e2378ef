package replica

import (
	"slices"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// SetLeaderPreference makes the leadership move to the first of targets, which are names of sites or replicas, that has an eligible voter.
func (r *Replica) SetLeaderPreference(targets []string) {
	r.stepCore(func() { r.core.SetLeaderPreference(slices.Clone(targets)) })
}

// ObserveLeaderPreference adopts a stored preference, unless the replica knows a later one.
func (r *Replica) ObserveLeaderPreference(preference *v1.LeaderPreference) {
	r.stepCore(func() { r.core.ObserveLeaderPreference(preference) })
}
