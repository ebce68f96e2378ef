package checker

import (
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// restore is a record that ends every mandate, unless its log is complete. It is in no patient's chain of entries.
type restore struct {
	position position
	// cluster is what the grants after it must be signed for.
	cluster       protocol.ClusterID
	isLogComplete bool
}

func (l *ledger) applyRestore(command *fedfencev1.Restore) {
	at := l.getLastPosition()
	cluster, err := protocol.IDFromBytes(command.GetClusterId())
	if err != nil || slices.Equal(command.GetClusterId(), command.GetPreviousClusterId()) {
		l.addViolation(WriteOrder, "restore at position %d names no new cluster ID", at)
	}
	for _, s := range l.studies {
		if l.abortOpenRound(s); command.GetLogComplete() {
			continue
		}
		s.isSuspended = s.isSuspended || s.terms != nil && len(command.GetRegistrars()) > 0
		for i := range s.mandates {
			if m := &s.mandates[i]; m.endPosition == 0 {
				m.endPosition, m.endTimeMs = at, l.timeMs
			}
		}
	}
	l.entries[at] = entry{kind: restoreEntry, study: protocol.AllStudies}
	l.restores = append(l.restores, restore{at, cluster, command.GetLogComplete()})
}

// listRestores returns the positions of the restores that affected a patient, through a position.
func (l *ledger) listRestores(subject patient, through position) (positions []position) {
	for _, r := range l.restores {
		if !r.isLogComplete && subject.enrollPosition < r.position && r.position <= through {
			positions = append(positions, r.position)
		}
	}
	return positions
}

// checkGrantAfterRestore requires that the grant was signed after the last restore. It
// returns the previous position that the grant must name, given the patient's latest write.
func (l *ledger) checkGrantAfterRestore(grant consentPayload, signer patient, latest position) position {
	if len(l.restores) == 0 {
		return latest
	}
	last := l.restores[len(l.restores)-1]
	if grant.cluster != last.cluster {
		l.addViolation(WriteOrder, "grant at position %d was signed before the restore at position %d", l.getLastPosition(), last.position)
	}
	suspensions := l.listRestores(signer, last.position)
	switch {
	case len(suspensions) == 0 || latest > slices.Max(suspensions):
		return latest
	case grant.previousPosition == 0:
		return 0
	}
	return slices.Max(suspensions)
}
