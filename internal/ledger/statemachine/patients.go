package statemachine

import (
	"cmp"
	"iter"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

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
	// hasEarlierEvents is set if more than one event named the study.
	hasEarlierEvents bool
	// revocations has the revocations that named the study.
	revocations identityFilter
}

// identityFilter is a Bloom filter of commands. Disk reads would delay all writes, so
// ApplyEntry looks for the original of a revocation only if the filter may contain it.
type identityFilter uint8

// anyIdentity stands for a revocation that was loaded from the history, which lacks identities.
const anyIdentity = ^identityFilter(0)

// newIdentityFilter takes a command's identityKey. That of a signed write ends with a hash.
func newIdentityFilter(k schema.Key) identityFilter {
	if len(k) == 0 {
		return anyIdentity
	}
	hash := k[len(k)-3:]
	return 1<<(hash[0]%8) | 1<<(hash[1]%8) | 1<<(hash[2]%8)
}

func (f identityFilter) mayContain(other identityFilter) bool { return f&other == other }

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

// listEvents returns the patient's whole history, or false if the links lack a part of it.
func (t patientLinks) listEvents() (events []reader.HistoryEvent, isComplete bool) {
	for link := range t.iterateLinks() {
		if link.hasEarlierEvents {
			return nil, false
		}
		events = append(events, reader.HistoryEvent{Position: link.position, ConsentEvent: schema.ConsentEvent{Study: link.study, IsGrant: link.hasGrant, Index: link.index}})
	}
	slices.SortFunc(events, func(a, b reader.HistoryEvent) int { return cmp.Compare(a.Position, b.Position) })
	return events, true
}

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
func (t patientLinks) addEvent(position uint64, event schema.ConsentEvent, identity identityFilter) {
	if event.Study == protocol.AllStudies {
		for i := t.record.firstLink; i != 0; i = t.links.getElement(i).next {
			t.links.getElement(i).isActive = false
		}
	}
	reference, link := t.seekLink(event.Study)
	if link == nil {
		*reference = t.links.appendElement(studyLink{study: event.Study, next: *reference})
		link = t.links.getElement(*reference)
	}
	link.position, link.isActive, link.hasEarlierEvents = position, event.IsGrant, link.position != 0
	if event.IsGrant {
		link.index, link.hasGrant = event.Index, true
	} else {
		link.revocations |= identity
	}
}
