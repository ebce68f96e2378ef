package archive

import (
	"fmt"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// HasAllHistory reports whether a replica has its copy of every model and segment that is not lost. status may be nil.
func HasAllHistory(status *fedfencev1.ReplicaStatus) bool {
	lostCount := status.GetLostModelCount() + status.GetLostSegmentCount()
	lacksOnlyLost := lostCount > 0 && status.GetMissingModelCount()+status.GetMissingSegmentCount() == lostCount
	return status.GetServing() && !status.GetFilesUnchecked() && !status.GetDataDamaged() && (!status.GetModelsMissing() || lacksOnlyLost)
}

// CheckRemoval returns an error unless a majority of the voters other than the member name has all history.
// hasAllHistory takes an index of members.
func CheckRemoval(members []*fedfencev1.Member, name string, hasAllHistory func(index int) bool) error {
	var incompleteNames []string
	voterCount := 0
	for index, member := range members {
		if !member.GetVoter() || member.GetName() == name {
			continue
		}
		if voterCount++; !hasAllHistory(index) {
			incompleteNames = append(incompleteNames, member.GetName())
		}
	}
	// The leader refuses the removal of the only voter.
	if voterCount == 0 || 2*len(incompleteNames) < voterCount {
		return nil
	}
	return fmt.Errorf("%s may hold the last copies of models or records: %d of the other %d voters have confirmed all history, expected a majority. Not confirmed: %s",
		name, voterCount-len(incompleteNames), voterCount, strings.Join(incompleteNames, ", "))
}
