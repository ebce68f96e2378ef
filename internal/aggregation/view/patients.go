package view

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Patient is the holder of a mandate, as far as an aggregator knows.
type Patient struct {
	// Index is that of the patient's first mandate in the study.
	Index uint32
	// CoverageEndMs is the ledger time until which the mandate covers the study's next round, or 0.
	CoverageEndMs int64
}

func (s *study) setInfo(info *fedfencev1.Study) {
	s.info = info
	s.nextRound = consent.NewFutureRound(info.GetTerms())
}

func (s *study) getPatient(mandate uint32) Patient {
	return Patient{s.devices.patients[mandate], s.mandates.GetCoverageEndMs(mandate, s.nextRound)}
}

// FindPatient returns the holder of a mandate, which may have ended. If device is not nil, the mandate must name it.
func (v *View) FindPatient(studyID, mandate uint32, device *protocol.ID) (Patient, bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	study := v.current.studies[studyID]
	if study == nil || !study.devices.containsMandate(mandate) || (device != nil && !study.devices.containsDevice(mandate, *device)) {
		return Patient{}, false
	}
	return study.getPatient(mandate), true
}

// CoversMoreThan reports whether more than count mandates cover round at ledger time timeMs.
func (v *View) CoversMoreThan(studyID uint32, round consent.Round, timeMs int64, count uint32) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	study, coveredCount := v.current.studies[studyID], uint32(0)
	for mandate := 0; study != nil && mandate < len(study.devices.patients) && coveredCount <= count; mandate++ {
		if study.mandates.CoversRound(uint32(mandate), round, timeMs) {
			coveredCount++
		}
	}
	return coveredCount > count
}

// CountGrants returns the number of mandates that were ever granted in a study.
func (v *View) CountGrants(studyID uint32) (count int) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if counts := v.current.snapshotGrantCounts; studyID-1 < uint32(len(counts)) {
		count = int(counts[studyID-1])
	}
	if study := v.current.studies[studyID]; study != nil {
		count = max(count, len(study.devices.patients))
	}
	return count
}
