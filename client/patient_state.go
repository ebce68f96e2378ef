package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// PatientState is what a Patient must keep across restarts, beside its ID and
// key. It reveals the patient's studies, so store it as privately as the key.
type PatientState struct {
	KeyGeneration uint32 `json:"key_generation"`
	// UsesAuthorizedKey is set if the key is not the patient key, but one that the patient authorized, such as a recovery code's.
	UsesAuthorizedKey bool `json:"uses_authorized_key,omitempty"`
	// AllStudiesPosition is the position of the latest known write that ended all mandates.
	AllStudiesPosition uint64         `json:"all_studies_position"`
	Studies            []StudyConsent `json:"studies,omitempty"`
	// Unacknowledged holds the signed grants that have no receipt, oldest first.
	Unacknowledged []*fedfencev1.SignedPayload `json:"unacknowledged,omitempty"`
	// RevocationRequests is the outbox.
	RevocationRequests []RevocationRequest `json:"revocation_requests,omitempty"`
	// StudyIDs maps the names of granted studies to their IDs.
	StudyIDs map[string]uint32 `json:"study_ids,omitempty"`
	// Terms are those that the grants above sign.
	Terms []StoredTerms `json:"terms,omitempty"`
}

// StudyConsent is the latest known write that names one study.
type StudyConsent struct {
	Study        uint32 `json:"study"`
	MandateIndex uint32 `json:"mandate_index"`
	Position     uint64 `json:"position"`
	// Grant is nil unless the write is a grant that this Patient signed.
	Grant *fedfencev1.SignedPayload `json:"grant,omitempty"`
}

// Mandate is a grant that the ledger acknowledged.
type Mandate struct {
	Index    uint32
	Position uint64
	Grant    *protocol.Grant
	// Terms is the signed document, for protocol.ParseTerms. A grant of format 1 has none.
	Terms []byte

	roundMs uint32
}

// RestorePatient returns a patient with a state from GetState. After a key
// rotation, pass a state with only the new KeyGeneration and, as
// AllStudiesPosition, the position of the rotation.
func (c *Client) RestorePatient(id protocol.PatientID, key protocol.Signer, state PatientState) (*Patient, error) {
	if state.KeyGeneration == 0 {
		return nil, errors.New("patient state has key_generation 0, expected at least 1")
	}
	patient := &Patient{client: c, id: id, key: key, keyGeneration: state.KeyGeneration, usesAuthorizedKey: state.UsesAuthorizedKey, state: state.clone()}
	cluster := c.Cluster()
	writes := slices.Clone(state.Unacknowledged)
	for _, study := range state.Studies {
		if study.Grant == nil {
			continue
		}
		if grant, ok := parseStoredWrite(study.Grant).(*protocol.Grant); !ok || grant.Study != study.Study {
			return nil, fmt.Errorf("patient state for study %d does not hold a grant for that study", study.Study)
		}
		writes = append(writes, study.Grant)
	}
	for _, write := range writes {
		payload, err := patient.parseOwnWrite(write)
		if err != nil {
			return nil, fmt.Errorf("patient state: %w", err)
		}
		if payload.GetHeader().Cluster != cluster.ID && !cluster.LogComplete {
			patient.state.ResetAfterRestore()
		}
		if !key.PublicKey().Verify(write.GetPayload(), write.GetSignature()) {
			return nil, errors.New("patient state holds a write that the patient's key did not sign")
		}
	}
	patient.stateCluster, patient.state = cluster.ID, patient.combineState(patient.state, nil, nil)
	return patient, nil
}

// GetState returns a copy of the patient's state.
func (p *Patient) GetState() PatientState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = p.reloadStateLocked()
	return p.state.clone()
}

// PersistWith makes the Patient call save after it signs a write, before the
// write is sent, and again after its outcome. save must not call the Patient.
// After an error, it is called again in the background. It replaces a PatientStore.
func (p *Patient) PersistWith(save func(PatientState) error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.save, p.store, p.revocations = save, nil, nil
}

// GetMandate returns the patient's mandate for study, unless this Patient has
// revoked it or knows of a later write. The mandate may have expired.
func (p *Patient) GetMandate(study uint32) (Mandate, bool) {
	return p.GetState().getMandate(study)
}

// ListMandates returns what GetMandate returns for each study.
func (p *Patient) ListMandates() []Mandate { return p.GetState().listMandates() }

func (s PatientState) listMandates() (mandates []Mandate) {
	for _, known := range s.Studies {
		if mandate, ok := s.getMandate(known.Study); ok {
			mandates = append(mandates, mandate)
		}
	}
	return mandates
}

// RecordReceipt records the receipt of a write that was sent with WriteBatch.
// Receipts may arrive in any order and more than once.
func (p *Patient) RecordReceipt(write *fedfencev1.SignedPayload, receipt *fedfencev1.Receipt) error {
	payload, err := p.parseOwnWrite(write)
	if err != nil {
		return err
	}
	if err := p.applyReceipt(write, payload, receipt); err != nil {
		return err
	}
	return p.saveState(jsonfile.LockTimeout)
}

func (p *Patient) applyReceipt(write *fedfencev1.SignedPayload, payload protocol.Payload, receipt *fedfencev1.Receipt) error {
	position := receipt.GetPosition()
	if position == 0 {
		return errors.New("receipt has no position")
	}
	if request, isFound := p.findOutboxRequest(payload); isFound {
		p.recordAnswer(request, receipt)
		return nil
	}
	p.applyUpdate(func(state *PatientState) {
		state.removeUnacknowledged(write)
		switch payload := payload.(type) {
		case *protocol.Grant:
			state.advanceStudy(StudyConsent{Study: payload.Study, MandateIndex: receipt.GetGranted().GetIndex(), Position: position, Grant: write})
			// Any other grant that names an earlier position is superseded or can never commit.
			for _, outdated := range state.listUnacknowledgedGrants(payload.Study, position) {
				state.removeUnacknowledged(outdated)
			}
		case *protocol.Revocation:
			state.recordRevocation(payload.Study, position)
		}
	})
	return nil
}

// recordRejection keeps training stopped after a revocation, by dropping the grants that it would have ended.
func (s *PatientState) recordRejection(write *fedfencev1.SignedPayload, payload protocol.Payload) {
	s.removeUnacknowledged(write)
	if revocation, ok := payload.(*protocol.Revocation); ok {
		for i, known := range s.Studies {
			if revocation.Study == known.Study || revocation.Study == protocol.AllStudies {
				s.Studies[i].Grant = nil
			}
		}
	}
}

// dropMandate records that the mandate at position has ended, by a write whose position is unknown.
func (s *PatientState) dropMandate(position uint64) {
	if index := slices.IndexFunc(s.Studies, func(known StudyConsent) bool { return known.Position == position }); index >= 0 {
		s.Studies[index].Grant = nil
	}
}

func (p *Patient) parseOwnWrite(write *fedfencev1.SignedPayload) (protocol.Payload, error) {
	payload, err := protocol.ParsePayload(write.GetPayload())
	if err != nil {
		return nil, err
	}
	if header := payload.GetHeader(); header.Patient != p.id || !p.client.belongsToExchange(header.Cluster) {
		return nil, errors.New("write names another patient or another cluster")
	}
	return payload, nil
}

// mandateWatcher cancels a context when the mandate at position ends.
type mandateWatcher struct {
	study    uint32
	position uint64
	cancel   context.CancelCauseFunc
}

// watchMandate returns the study's mandate, and calls cancel with ErrNoMandate
// when it ends, unless stop was called before.
func (p *Patient) watchMandate(study uint32, cancel context.CancelCauseFunc) (mandate Mandate, stop func(), err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.reloadStateLocked(); err != nil {
		return mandate, nil, err
	}
	mandate, ok := p.state.getMandate(study)
	if !ok {
		return mandate, nil, ErrNoMandate
	}
	watcher := &mandateWatcher{study: study, position: mandate.Position, cancel: cancel}
	p.watchers = append(p.watchers, watcher)
	return mandate, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.watchers = slices.DeleteFunc(p.watchers, func(other *mandateWatcher) bool { return other == watcher })
	}, nil
}

func (p *Patient) stopWatchersLocked() {
	for _, watcher := range p.watchers {
		if mandate, ok := p.state.getMandate(watcher.study); !ok || mandate.Position != watcher.position {
			watcher.cancel(ErrNoMandate)
		}
	}
}

func (s PatientState) clone() PatientState {
	s.Studies, s.Unacknowledged, s.Terms = slices.Clone(s.Studies), slices.Clone(s.Unacknowledged), slices.Clone(s.Terms)
	s.RevocationRequests, s.StudyIDs = slices.Clone(s.RevocationRequests), maps.Clone(s.StudyIDs)
	return s
}

func (s PatientState) findStudy(study uint32) int {
	return slices.IndexFunc(s.Studies, func(consent StudyConsent) bool { return consent.Study == study })
}

// getPosition returns the position of the latest known write that affects study.
func (s PatientState) getPosition(study uint32) uint64 {
	if index := s.findStudy(study); index >= 0 {
		return max(s.Studies[index].Position, s.AllStudiesPosition)
	}
	return s.AllStudiesPosition
}

func (s PatientState) getMandate(study uint32) (Mandate, bool) {
	index := s.findStudy(study)
	if index < 0 || s.Studies[index].Position < s.AllStudiesPosition || s.IsRevocationPending(study) {
		return Mandate{}, false
	}
	consent := s.Studies[index]
	grant, ok := parseStoredWrite(consent.Grant).(*protocol.Grant)
	if !ok {
		return Mandate{}, false
	}
	terms := s.findTerms(grant.TermsHash)
	return Mandate{Index: consent.MandateIndex, Position: consent.Position, Grant: grant, Terms: terms.Document, roundMs: terms.RoundMs}, true
}

// findStudyName returns "" for an unknown study.
func (s PatientState) findStudyName(study uint32) string {
	for name, id := range s.StudyIDs {
		if id == study {
			return name
		}
	}
	return ""
}

func (s *PatientState) storeStudyName(study uint32, name string) {
	if name == "" {
		return
	}
	if s.StudyIDs == nil {
		s.StudyIDs = make(map[string]uint32)
	}
	s.StudyIDs[name] = study
}

// advanceStudy ignores a write that is not later than the known one, so the
// receipt of a resent grant cannot revive a revoked mandate.
func (s *PatientState) advanceStudy(consent StudyConsent) {
	if index := s.findStudy(consent.Study); index < 0 {
		s.Studies = append(s.Studies, consent)
	} else if consent.Position > s.Studies[index].Position {
		s.Studies[index] = consent
	}
}

func (s *PatientState) recordRevocation(study uint32, position uint64) {
	if study == protocol.AllStudies {
		s.AllStudiesPosition = max(s.AllStudiesPosition, position)
	} else {
		s.advanceStudy(StudyConsent{Study: study, Position: position})
	}
}

func (s *PatientState) addUnacknowledged(write *fedfencev1.SignedPayload) {
	if !slices.ContainsFunc(s.Unacknowledged, func(other *fedfencev1.SignedPayload) bool { return bytes.Equal(other.GetPayload(), write.GetPayload()) }) {
		s.Unacknowledged = append(s.Unacknowledged, write)
	}
}

func (s *PatientState) removeUnacknowledged(write *fedfencev1.SignedPayload) {
	s.Unacknowledged = slices.DeleteFunc(s.Unacknowledged, func(other *fedfencev1.SignedPayload) bool {
		return bytes.Equal(other.GetPayload(), write.GetPayload())
	})
	if len(s.Unacknowledged) == 0 {
		s.Unacknowledged = nil
	}
}

// listUnacknowledgedGrants returns those for study that name a position below positionLimit.
func (s PatientState) listUnacknowledgedGrants(study uint32, positionLimit uint64) (writes []*fedfencev1.SignedPayload) {
	for _, write := range s.Unacknowledged {
		if grant, ok := parseStoredWrite(write).(*protocol.Grant); ok && grant.Study == study && grant.PreviousPosition < positionLimit {
			writes = append(writes, write)
		}
	}
	return writes
}

// parseStoredWrite returns nil for a nil or invalid write.
func parseStoredWrite(write *fedfencev1.SignedPayload) protocol.Payload {
	payload, _ := protocol.ParsePayload(write.GetPayload())
	return payload
}
