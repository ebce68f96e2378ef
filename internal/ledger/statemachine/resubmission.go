package statemachine

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// NeedsResubmission reports whether the ledger lacks the revocation in record, which comes from another log.
// It is false if the revocation would end only mandates that were granted after record.TimeMs: the patient's latest decision wins.
func (l *Ledger) NeedsResubmission(record *fedfencev1.Record) (bool, error) {
	c, rejection := parseCommand(l.options.listClusters(), record.GetCommand())
	if rejection != nil {
		return false, nil
	}
	if isRecorded, err := l.IsRecorded(c.Command); isRecorded || err != nil {
		return false, err
	}
	if c.GetRevocation() == nil && (c.GetRegistrarRevoke() == nil || c.GetRegistrarRevoke().GetClosesAccount()) {
		return true, nil
	}
	for _, position := range l.listActiveGrantPositions(c) {
		// If the grant is unreadable, the revocation wins.
		if grants, _ := l.ListRecords(position-1, position, 1); len(grants) == 0 || grants[0].GetTimeMs() <= record.GetTimeMs() {
			return true, nil
		}
	}
	return false, nil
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
