package operator

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// The states of an archiveRecord.
const (
	archiveNone     = "none"
	archiveCopying  = "copying"
	archiveAttached = "attached"
	archiveDetached = "detached"
)

// archiveRecord is the leader's view of the log archive.
type archiveRecord struct {
	// State is archiveCopying before the first attachment.
	State            string           `json:"state"`
	Location         command.UserText `json:"location"`
	ChangeTimeMs     int64            `json:"change_time_ms"`
	ArchivedPosition uint64           `json:"archived_position"`
	LagMs            int64            `json:"lag_ms"`
	VerifiedPosition uint64           `json:"verified_position"`
	VerifiedTimeMs   int64            `json:"verified_time_ms"`
	// Problems has a line for each replica that cannot use the archive, or has another one.
	Problems []command.UserText `json:"problems"`
}

// newArchiveRecord returns nil if no leader answered.
func newArchiveRecord(replicas []replicaRecord) *archiveRecord {
	leaderIndex := slices.IndexFunc(replicas, func(r replicaRecord) bool { return r.State == "leader" })
	if leaderIndex < 0 {
		return nil
	}
	status := replicas[leaderIndex].archive
	state, location := status.GetState(), status.GetLocation()
	for _, r := range replicas {
		location = cmp.Or(location, r.archive.GetLocation())
	}
	record := &archiveRecord{
		State: archiveDetached, Location: command.UserText(location), ChangeTimeMs: state.GetChangeTimeMs(), ArchivedPosition: status.GetArchivedPosition(),
		LagMs: status.GetLagMs(), VerifiedPosition: state.GetVerifiedPosition(), VerifiedTimeMs: state.GetVerifiedTimeMs(), Problems: []command.UserText{},
	}
	switch {
	case location == "":
		record.State = archiveNone
		return record
	case state.GetAttached():
		record.State = archiveAttached
	case state.GetChangePosition() == 0:
		record.State = archiveCopying
	}
	for _, r := range replicas {
		if problem := describeArchiveProblem(r, location); problem != "" {
			record.Problems = append(record.Problems, r.Name+command.UserText(": "+problem))
		}
	}
	return record
}

func describeArchiveProblem(r replicaRecord, expectedLocation string) string {
	switch location := r.archive.GetLocation(); {
	case r.State == "unreachable":
		return ""
	case r.MaxClusterVersion < statemachine.ArchiveClusterVersion:
		return "runs a release without a log archive"
	case location == "":
		return "has no " + node.ArchiveFileName
	case location != expectedLocation:
		return "archives to " + location
	}
	return r.archive.GetError()
}

func (a *archiveRecord) printText(writer io.Writer) {
	if a == nil {
		return
	}
	summary := map[string]string{
		archiveCopying:  "copying the history, not yet attached",
		archiveAttached: "attached",
		archiveDetached: "DETACHED since " + command.FormatTime(a.ChangeTimeMs),
	}[a.State]
	if summary == "" {
		fmt.Fprintln(writer, "Log archive: none")
		return
	}
	fmt.Fprintf(writer, "Log archive: %s, position %d, lag %v, in %s\n", summary, a.ArchivedPosition, time.Duration(a.LagMs)*time.Millisecond, a.Location)
	if a.VerifiedPosition == 0 {
		fmt.Fprintln(writer, "  never verified by a replay: run 'fedfence archive verify'")
	} else {
		fmt.Fprintf(writer, "  verified by a replay through position %d at %s\n", a.VerifiedPosition, command.FormatTime(a.VerifiedTimeMs))
	}
	for _, problem := range a.Problems {
		fmt.Fprintf(writer, "  %s\n", problem)
	}
}
