package backup

import (
	"fmt"
	"slices"
	"strings"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// minSilence without an answer shows that the ledger had stopped: one that only lost its archive answers again after logarchive.DetachTimeout.
const minSilence = 2 * logarchive.DetachTimeout

// evidence is all that is known about the end of a cluster.
type evidence struct {
	// archiveEnd is nil without a log archive.
	archiveEnd *logarchive.End
	// omittedArchivePath is the file that names the cluster's own archive, if that is not among the sources.
	omittedArchivePath string
	// position is that of the last merged record. The log has every record from before timeMs.
	position uint64
	timeMs   int64
	// detachmentPosition is that of the last merged record that detached the archive.
	detachmentPosition uint64
	// contacts are those of surviving nodes, and the ends of backups and linked archives, which confirm no silence.
	contacts   []namedContact
	successors []protocol.ClusterID
	// servedSuccessors are the successors whose data shows that they have served.
	servedSuccessors []protocol.ClusterID
	// unverifiedSuccessors are discarded, but have no readable archive that confirms that they never served.
	unverifiedSuccessors []protocol.ClusterID
	// unreadPredecessors are earlier clusters whose linked archives are unreadable.
	unreadPredecessors []protocol.ClusterID
}

type namedContact struct {
	*fedfencev1.LedgerContact
	name string
}

// Verdict says whether the sources have every write that their cluster acknowledged. Only the operator can confirm that.
type Verdict struct {
	IsComplete bool
	// Reasons are sentences: all conditions if the log is complete, and otherwise those that fail.
	Reasons []string
	// Assumptions are sentences on what completeness also needs, and no source can show. They are empty unless IsComplete.
	Assumptions []string
	// Witnesses are the nodes that confirm that the ledger stopped at the archive's end.
	Witnesses []string
}

func (e *evidence) addSuccessors(clusters, discarded []protocol.ClusterID) {
	for _, cluster := range clusters {
		if !slices.Contains(e.successors, cluster) && !slices.Contains(discarded, cluster) {
			e.successors = append(e.successors, cluster)
		}
	}
}

// addServedSuccessors overrides the operator's claim that clusters never served.
func (e *evidence) addServedSuccessors(clusters ...protocol.ClusterID) {
	e.addSuccessors(clusters, nil)
	e.servedSuccessors = append(e.servedSuccessors, clusters...)
}

func (e *evidence) addUnverifiedSuccessor(cluster protocol.ClusterID) {
	e.addSuccessors([]protocol.ClusterID{cluster}, nil)
	e.unverifiedSuccessors = append(e.unverifiedSuccessors, cluster)
}

// listReplacedClusters returns the successors and discarded, without duplicates.
func (e evidence) listReplacedClusters(discarded []protocol.ClusterID) []protocol.ClusterID {
	e.successors = slices.Clone(e.successors)
	e.addSuccessors(discarded, nil)
	return e.successors
}

// addContact accepts nil.
func (e *evidence) addContact(name string, contact *fedfencev1.LedgerContact, discarded []protocol.ClusterID) {
	if successor, err := protocol.IDFromBytes(contact.GetSuccessorId()); err == nil {
		e.addSuccessors([]protocol.ClusterID{successor}, discarded)
	}
	e.contacts = append(slices.DeleteFunc(e.contacts, func(earlier namedContact) bool {
		return earlier.name == name && earlier.GetTimeMs() <= contact.GetTimeMs() && earlier.GetPosition() <= contact.GetPosition()
	}), namedContact{contact, name})
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339) }

func (e evidence) judgeCompleteness() (verdict Verdict) {
	addFailure := func(format string, arguments ...any) {
		verdict.Reasons = append(verdict.Reasons, fmt.Sprintf(format, arguments...))
	}
	for _, successor := range e.successors {
		switch {
		case slices.Contains(e.servedSuccessors, successor):
			addFailure("Cluster %v has already replaced this one, and its data shows that it has served. Restore its log, which may have revocations.", successor)
		case slices.Contains(e.unverifiedSuccessors, successor):
			addFailure("Cluster %v has already replaced this one, and no readable log archive confirms that it never served. Make its archive reachable, if it has one.", successor)
		default:
			addFailure("Cluster %v has already replaced this one, and may have acknowledged revocations. Restore its log, or pass --discard %[1]v if it never served.", successor)
		}
	}
	end := e.archiveEnd
	switch {
	case end == nil:
		addFailure("No source is a log archive. A backup or a replica may lack the last acknowledged writes.")
		return verdict
	case !end.IsAttached:
		addFailure("The archive was detached at its end, at position %d, or that end is damaged. The ledger may have acknowledged writes without it.", end.Position)
		return verdict
	case e.detachmentPosition > end.Position:
		addFailure("The archive ends at position %d, and the ledger detached it at position %d.", end.Position, e.detachmentPosition)
	case e.position < end.Position:
		addFailure("The archive reached position %d, but its intact records end at position %d.", end.Position, e.position)
	}
	if e.omittedArchivePath != "" {
		addFailure("No source is the archive that %s names, and a copy may lack the last acknowledged writes. If that archive has moved, correct the file.", e.omittedArchivePath)
	}
	deadlineMs := end.TimeMs + logarchive.DetachTimeout.Milliseconds()
	if e.timeMs >= deadlineMs {
		addFailure("The archive ends at %s, but another source continues until %s.", formatTime(end.TimeMs), formatTime(e.timeMs))
	}
	var witnesses []string
	for _, contact := range e.contacts {
		switch timeMs := contact.GetTimeMs(); {
		case contact.GetPosition() > end.Position:
			addFailure("The archive ends at position %d, but %s saw position %d.", end.Position, contact.name, contact.GetPosition())
		case timeMs >= deadlineMs:
			addFailure("The archive ends at %s, but the ledger still answered %s at %s.", formatTime(end.TimeMs), contact.name, formatTime(timeMs))
		case timeMs > end.TimeMs-logarchive.DetachTimeout.Milliseconds() && timeMs+contact.GetSilenceMs() >= max(timeMs, end.TimeMs)+minSilence.Milliseconds():
			witnesses = append(witnesses, contact.name)
		}
	}
	if len(witnesses) == 0 {
		addFailure("No surviving node confirms that the ledger stopped at the archive's end, %s. A majority that lost the archive may have continued.", formatTime(end.TimeMs))
	}
	if len(verdict.Reasons) > 0 {
		return verdict
	}
	witnesses = slices.Compact(slices.Sorted(slices.Values(witnesses)))
	verdict = Verdict{IsComplete: true, Witnesses: witnesses, Reasons: []string{
		fmt.Sprintf("The archive was attached at its end: position %d, at %s.", end.Position, formatTime(end.TimeMs)),
		fmt.Sprintf("The ledger stopped answering then, according to %s.", strings.Join(witnesses, ", ")),
		"No surviving node and no other source saw it continue.",
	}, Assumptions: []string{
		fmt.Sprintf("The lost replicas served nobody after %s.", formatTime(deadlineMs)),
		fmt.Sprintf("The archive has lost nothing that it stored after %s, as by a rollback, a failover of the store or a deletion. No survivor need have seen the last writes.", formatTime(end.TimeMs)),
		"Nobody has written to the archive with a stolen directory of a ledger or gateway, revoked or not.",
	}}
	for _, cluster := range e.unreadPredecessors {
		verdict.Assumptions = append(verdict.Assumptions, fmt.Sprintf("The earlier cluster %v, whose archive is unreadable, was not restored again while this one's archive was unreachable.", cluster))
	}
	return verdict
}
