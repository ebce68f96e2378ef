package statemachine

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

// patientTable holds what ApplyEntry must know about each patient's consent, so that a grant reads no row.
type patientTable struct {
	keys *keyTable
	// links holds one linked list per patient, in study order. Index 0 ends every list.
	links [shardCount]pagedArray[studyLink]
}

// patientLinks refers to one patient. The record of an unknown patient is zero.
type patientLinks struct {
	record *patientRecord
	links  *pagedArray[studyLink]
}

// newPatientLinks returns an empty list outside any table, in which to replay a history.
func newPatientLinks() patientLinks {
	return patientLinks{new(patientRecord), new(pagedArray[studyLink])}
}

func (t *patientTable) getPatient(id protocol.PatientID) patientLinks {
	shard := getShardIndex(id)
	record := t.keys.shards[shard].findRecord(id)
	if record == nil {
		record = new(patientRecord)
	}
	return patientLinks{record, &t.links[shard]}
}

// studyLink is a patient's last event that named one study, or protocol.AllStudies.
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

// getKeyGeneration returns 0 for an unknown patient.
func (t patientLinks) getKeyGeneration() uint32 { return t.record.key.generation }

// iterateLinks iterates over the patient's links in study order.
func (t patientLinks) iterateLinks() iter.Seq[studyLink] {
	return func(yield func(studyLink) bool) {
		for i := t.record.firstLink; i != 0; i = t.links.getElement(i).next {
			if !yield(*t.links.getElement(i)) {
				return
			}
		}
	}
}

// seekLink returns the reference to the first link whose study is not below study, and that link if its study is equal.
func (t patientLinks) seekLink(study uint32) (reference *uint32, match *studyLink) {
	for reference = &t.record.firstLink; *reference != 0; {
		link := t.links.getElement(*reference)
		if link.study == study {
			return reference, link
		}
		if link.study > study {
			break
		}
		reference = &link.next
	}
	return reference, nil
}

// getLink returns the zero link if no event of the patient named study.
func (t patientLinks) getLink(study uint32) studyLink {
	if _, link := t.seekLink(study); link != nil {
		return *link
	}
	return studyLink{}
}

// getLastPosition returns the position that the patient's next grant for study must name.
func (t patientLinks) getLastPosition(study uint32) uint64 {
	return max(t.getLink(protocol.AllStudies).position, t.getLink(study).position)
}

// hasRevocation reports whether a revocation of the patient named study, which may be protocol.AllStudies.
func (t patientLinks) hasRevocation(study uint32) bool { return t.getLink(study).hasRevocation }

// listActiveMandates returns the patient's active mandates for study, or for
// protocol.AllStudies, in study order.
func (t patientLinks) listActiveMandates(study uint32) []*fedfencev1.MandateRef {
	var mandates []*fedfencev1.MandateRef
	for link := range t.iterateLinks() {
		if link.isActive && (study == protocol.AllStudies || study == link.study) {
			mandates = append(mandates, &fedfencev1.MandateRef{StudyId: link.study, Index: link.index})
		}
	}
	return mandates
}

// addEvent applies an enrolled patient's next event.
func (t patientLinks) addEvent(position uint64, event consentEvent) {
	if event.study == protocol.AllStudies {
		for i := t.record.firstLink; i != 0; i = t.links.getElement(i).next {
			t.links.getElement(i).isActive = false
		}
	}
	reference, link := t.seekLink(event.study)
	if link == nil {
		*reference = t.links.appendElement(studyLink{study: event.study, next: *reference})
		link = t.links.getElement(*reference)
	}
	link.position, link.isActive = position, event.isGrant
	if event.isGrant {
		link.index, link.hasGrant = event.index, true
	} else {
		link.hasRevocation = true
	}
}
