package view

import (
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// turnTable holds a study's turn counts, as of its latest fedfencev1.TurnUpdate.
type turnTable struct {
	sequenceNumber, round uint64
	minTurnCount          uint32
	// offsets has each count minus minTurnCount, by Patient.Index.
	offsets []uint8
	// selected are the patients of round.
	selected roaring.Bitmap
}

func computeOffset(turnCount, minTurnCount uint32) uint8 {
	return uint8(min(turnCount-min(turnCount, minTurnCount), math.MaxUint8))
}

// applyUpdate ignores what is malformed, because the counts must never stop the consent stream.
func (t *turnTable) applyUpdate(update *fedfencev1.TurnUpdate) {
	if update.GetSequenceNumber() <= t.sequenceNumber {
		return
	}
	if update.GetMinTurnCount() != t.minTurnCount {
		for index, offset := range t.offsets {
			t.offsets[index] = computeOffset(t.minTurnCount+uint32(offset), update.GetMinTurnCount())
		}
	}
	t.sequenceNumber, t.round, t.minTurnCount, t.selected = update.GetSequenceNumber(), update.GetRound(), update.GetMinTurnCount(), roaring.Bitmap{}
	initialOffset := computeOffset(update.GetInitialTurnCount(), t.minTurnCount)
	t.offsets = append(t.offsets, slices.Repeat([]uint8{initialOffset}, max(int(update.GetIndexCount())-len(t.offsets), 0))...)
	for i, offset := range update.GetRestatedCounts() {
		if index := i*consent.TurnUpdateCount + int(t.sequenceNumber%consent.TurnUpdateCount); index < len(t.offsets) {
			t.offsets[index] = offset
		}
	}
	if selected, err := consent.ParseBitmap(update.GetSelected()); err == nil {
		t.selected.Or(selected)
	}
	for index := range roaring.Values(&t.selected) {
		if int(index) < len(t.offsets) && t.offsets[index] < math.MaxUint8 {
			t.offsets[index]++
		}
	}
}

func (t *turnTable) getTurnCount(patientIndex, initialTurnCount uint32) uint32 {
	if int(patientIndex) < len(t.offsets) {
		return t.minTurnCount + uint32(t.offsets[patientIndex])
	}
	return max(initialTurnCount, t.minTurnCount)
}

// readTurns passes the study's table, or an empty one, to read while the view is locked.
func (v *View) readTurns(studyID uint32, read func(*turnTable)) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if study := v.current.studies[studyID]; study != nil {
		read(&study.turns)
	} else {
		read(new(turnTable))
	}
}

// GetTurnCount returns the count of a Patient.Index, which includes the rounds through countedRound. A patient whom no update has yet has initialTurnCount.
func (v *View) GetTurnCount(studyID, patientIndex, initialTurnCount uint32) (turnCount uint32, countedRound uint64) {
	v.readTurns(studyID, func(t *turnTable) { turnCount, countedRound = t.getTurnCount(patientIndex, initialTurnCount), t.round })
	return turnCount, countedRound
}

// GetMinTurnCount returns a lower bound of the study's turn counts.
func (v *View) GetMinTurnCount(studyID uint32) (minTurnCount uint32) {
	v.readTurns(studyID, func(t *turnTable) { minTurnCount = t.minTurnCount })
	return minTurnCount
}

// VisitTurnCounts calls visit, while the view is locked, for each patient whose mandate covers a round that opens at timeMs.
// wasSelected refers to the study's last round.
func (v *View) VisitTurnCounts(studyID, initialTurnCount uint32, timeMs int64, visit func(turnCount uint32, wasSelected bool)) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	study := v.current.studies[studyID]
	if study == nil {
		return
	}
	isLastCounted := study.turns.round == study.info.GetLastRound().GetNumber()
	selected := study.turns.selected.ToBitSet()
	for mandate := range uint32(len(study.devices.patients)) {
		if patient := study.getPatient(mandate); patient.CoverageEndMs > timeMs {
			visit(study.turns.getTurnCount(patient.Index, initialTurnCount), isLastCounted && selected.Test(uint(patient.Index)))
		}
	}
}

// findPatientIndexes returns the Patient.Index of each of mandates that the view knows.
func (v *View) findPatientIndexes(studyID uint32, mandates *roaring.Bitmap) *roaring.Bitmap {
	indexes := mandates.ToArray()
	patients := indexes[:0]
	v.mu.RLock()
	if study := v.current.studies[studyID]; study != nil {
		for _, mandate := range indexes {
			if study.devices.containsMandate(mandate) {
				patients = append(patients, study.devices.patients[mandate])
			}
		}
	}
	v.mu.RUnlock()
	return roaring.BitmapOf(patients...)
}

// NewTurnUpdate returns the update that gives a turn to the holders of mandates, whom a round with minTurnCount has selected.
func (v *View) NewTurnUpdate(round *fedfencev1.Round, mandates *roaring.Bitmap, minTurnCount, initialTurnCount uint32) *fedfencev1.TurnUpdate {
	update := &fedfencev1.TurnUpdate{
		StudyId: round.GetStudyId(), Round: round.GetNumber(), IndexCount: uint32(v.CountGrants(round.GetStudyId())), InitialTurnCount: initialTurnCount,
	}
	update.Selected = consent.MarshalBitmap(v.findPatientIndexes(round.GetStudyId(), mandates))
	v.readTurns(round.GetStudyId(), func(t *turnTable) {
		update.SequenceNumber, update.MinTurnCount = t.sequenceNumber+1, max(minTurnCount, t.minTurnCount)
		update.IndexCount = max(update.GetIndexCount(), uint32(len(t.offsets)))
		for index := uint32(update.GetSequenceNumber() % consent.TurnUpdateCount); index < update.GetIndexCount(); index += consent.TurnUpdateCount {
			update.RestatedCounts = append(update.RestatedCounts, computeOffset(t.getTurnCount(index, initialTurnCount), update.GetMinTurnCount()))
		}
	})
	return update
}
