package statemachine

import (
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// NeedsResubmission reports whether the ledger lacks the revocation in record, which comes from another log.
// A committed revocation of mandates is skipped if it would end only later grants: the patient's latest decision wins.
// Unless isCommitted, it may have timed out, so it is skipped if it would end any later grant.
// record.Position is then the last position that the other log had committed.
func (l *Ledger) NeedsResubmission(record *fedfencev1.Record, isCommitted bool) (bool, error) {
	c, rejection := parseCommand(l.options.listClusters(), record.GetCommand())
	if rejection != nil {
		return false, nil
	}
	if isRecorded, err := l.IsRecorded(c.Command); isRecorded || err != nil {
		return false, err
	}
	if c.GetRevocation() == nil && (c.GetRegistrarRevoke() == nil || c.GetRegistrarRevoke().GetClosesAccount()) {
		return isCommitted, nil
	}
	positions := l.listActiveGrantPositions(c)
	earlierPositions := slices.DeleteFunc(slices.Clone(positions), func(position uint64) bool {
		// A new leader's time may lag, and a rolled-back majority reuses positions, so either identifies a later grant.
		// An unreadable grant has no time, and the revocation wins.
		grants, _ := l.ListRecords(position-1, position, 1)
		return position > record.GetPosition() || len(grants) > 0 && grants[0].GetTimeMs() > record.GetTimeMs()
	})
	return len(earlierPositions) > 0 && (isCommitted || len(earlierPositions) == len(positions)), nil
}

// listActiveGrantPositions returns the positions of the grants whose mandates c would end.
func (l *Ledger) listActiveGrantPositions(c *command) (positions []uint64) {
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	r.resolveStudyName(c)
	for link := range r.store.patients.getPatient(c.patient).iterateLinks() {
		if link.isActive && (c.consentStudy == protocol.AllStudies || c.consentStudy == link.study) {
			positions = append(positions, link.position)
		}
	}
	return positions
}
