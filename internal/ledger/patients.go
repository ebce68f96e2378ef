package ledger

import (
	"iter"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// consentEvent is a grant or a revocation in a patient's history.
type consentEvent struct {
	// study is protocol.AllStudies for a revocation of all mandates.
	study   uint32
	isGrant bool
	// index is that of the granted mandate.
	index uint32
}

func (e consentEvent) appendValue(out []byte) []byte {
	out = bigEndian.AppendUint32(out, e.study)
	if e.isGrant {
		out = bigEndian.AppendUint32(out, e.index)
	}
	return out
}

func parseConsentEvent(value []byte) (consentEvent, error) {
	switch len(value) {
	case 4:
		return consentEvent{study: bigEndian.Uint32(value)}, nil
	case 8:
		return consentEvent{study: bigEndian.Uint32(value), isGrant: true, index: bigEndian.Uint32(value[4:])}, nil
	}
	return consentEvent{}, newMalformedRowError(historyTable)
}

// shardCount divides the per-patient tables by the first byte of the patient ID. A
// shard is a key range, so shards load in parallel, and each fits the CPU cache meanwhile.
const shardCount = 256

// patientTable holds what ApplyEntry must know about each patient, so that a grant
// reads no row. Its elements have no pointers for the garbage collector to scan.
type patientTable [shardCount]patientShard

func getShardIndex(patient protocol.PatientID) byte { return patient[0] }

// patientEntry refers to one patient, who may be unknown, in a shard.
type patientEntry struct {
	*patientShard
	id protocol.PatientID
}

func (t *patientTable) getPatient(id protocol.PatientID) patientEntry {
	return patientEntry{&t[getShardIndex(id)], id}
}

type patientShard struct {
	patients map[protocol.PatientID]patientState
	// links holds one linked list per patient, in study order. Element 0 ends every list.
	links []studyLink
}

type patientState struct {
	// revokeAllPosition is that of the last revocation of all studies.
	revokeAllPosition uint64
	// keyGeneration is 0 for an unknown patient.
	keyGeneration uint32
	firstLink     uint32
}

// studyLink is a patient's last event that named one study.
type studyLink struct {
	position uint64
	study    uint32
	next     uint32
	// index is that of the patient's last mandate, if hasGrant is set.
	index    uint32
	hasGrant bool
	isActive bool
	// hasRevocation is set if any event that named the study was a revocation.
	hasRevocation bool
}

func newPatientShard(patientCount int) patientShard {
	return patientShard{patients: make(map[protocol.PatientID]patientState, patientCount), links: make([]studyLink, 1)}
}

func (t patientEntry) getKeyGeneration() uint32 {
	return t.patients[t.id].keyGeneration
}

func (t patientEntry) setKeyGeneration(generation uint32) {
	state := t.patients[t.id]
	state.keyGeneration = generation
	t.patients[t.id] = state
}

// findLink returns the first link of state whose study is not below study, and
// the link before it. Either is 0 if there is none.
func (t *patientShard) findLink(state patientState, study uint32) (previous, link uint32) {
	for link = state.firstLink; link != 0 && t.links[link].study < study; link = t.links[link].next {
		previous = link
	}
	return previous, link
}

// findLastIndex returns the index of the patient's last mandate for study, which may have ended.
func (t *patientShard) findLastIndex(state patientState, study uint32) (index uint32, found bool) {
	_, link := t.findLink(state, study)
	return t.links[link].index, t.links[link].study == study && t.links[link].hasGrant
}

// iterateLinks iterates over the patient's links in study order.
func (t patientEntry) iterateLinks() iter.Seq[studyLink] {
	return func(yield func(studyLink) bool) {
		for i := t.patients[t.id].firstLink; i != 0; i = t.links[i].next {
			if !yield(t.links[i]) {
				return
			}
		}
	}
}

// getLastPosition returns the position that the patient's next grant for study must name.
func (t patientEntry) getLastPosition(study uint32) uint64 {
	state := t.patients[t.id]
	if _, link := t.findLink(state, study); t.links[link].study == study {
		return max(state.revokeAllPosition, t.links[link].position)
	}
	return state.revokeAllPosition
}

// hasRevocation reports whether a revocation of the patient named study, which may be protocol.AllStudies.
func (t patientEntry) hasRevocation(study uint32) bool {
	state := t.patients[t.id]
	if study == protocol.AllStudies {
		return state.revokeAllPosition != 0
	}
	_, link := t.findLink(state, study)
	return t.links[link].study == study && t.links[link].hasRevocation
}

// listActiveMandates returns the patient's active mandates for study, or for
// protocol.AllStudies, in study order.
func (t patientEntry) listActiveMandates(study uint32) []*fedfencev1.MandateRef {
	var mandates []*fedfencev1.MandateRef
	for link := range t.iterateLinks() {
		if link.isActive && (study == protocol.AllStudies || study == link.study) {
			mandates = append(mandates, &fedfencev1.MandateRef{StudyId: link.study, Index: link.index})
		}
	}
	return mandates
}

// addEvent applies the patient's next event.
func (t patientEntry) addEvent(position uint64, event consentEvent) {
	t.patients[t.id] = t.updateLinks(t.patients[t.id], position, event)
}

// updateLinks applies an event to a patient's list, and returns the patient's new state.
func (t *patientShard) updateLinks(state patientState, position uint64, event consentEvent) patientState {
	if event.study == protocol.AllStudies {
		for i := state.firstLink; i != 0; i = t.links[i].next {
			t.links[i].isActive = false
		}
		state.revokeAllPosition = position
		return state
	}
	previous, link := t.findLink(state, event.study)
	if t.links[link].study != event.study {
		t.links = append(t.links, studyLink{study: event.study, next: link})
		link = uint32(len(t.links) - 1)
		if previous == 0 {
			state.firstLink = link
		} else {
			t.links[previous].next = link
		}
	}
	t.links[link].position, t.links[link].isActive = position, event.isGrant
	if event.isGrant {
		t.links[link].index, t.links[link].hasGrant = event.index, true
	} else {
		t.links[link].hasRevocation = true
	}
	return state
}
