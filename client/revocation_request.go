package client

import (
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// RevocationRequest is a patient's decision to revoke, until the ledger has answered it. Every
// write for it has its Nonce, so any process can sign it again, also for a restored cluster.
type RevocationRequest struct {
	Nonce protocol.ID `json:"nonce"`
	// Cluster is the one whose IDs and positions Study and Mandates have.
	Cluster protocol.ClusterID `json:"cluster_id"`
	// Study is 0 for all studies, or if only StudyName is known.
	Study     uint32 `json:"study"`
	StudyName string `json:"study_name,omitempty"`
	// ReplacedNonces are those of the earlier pending requests that this one covers. They are not sent again.
	ReplacedNonces []protocol.ID `json:"replaced_nonces,omitempty"`
	// Mandates are those that a linked device has found for the request.
	Mandates []RevokedMandate `json:"mandates,omitempty"`
	// IsAnswer marks an entry that is never sent. It records, without a lock, that
	// the ledger has answered the requests of ReplacedNonces, and that Mandates have ended.
	IsAnswer bool `json:"is_answer,omitempty"`
}

// RevokedMandate is what a device revocation names.
type RevokedMandate struct {
	Study         uint32 `json:"study"`
	Position      uint64 `json:"position"`
	KeyGeneration uint32 `json:"key_generation"`
}

func (r RevocationRequest) isForAllStudies() bool {
	return r.Study == protocol.AllStudies && r.StudyName == ""
}

func (r RevocationRequest) needsLookup() bool { return r.Study == 0 && r.StudyName != "" }

// mayAffectStudy returns true in doubt: for a request with only a name, if name is unknown.
func (r RevocationRequest) mayAffectStudy(study uint32, name string) bool {
	if r.needsLookup() {
		return name == "" || name == r.StudyName
	}
	return r.isForAllStudies() || r.Study == study
}

func (r RevocationRequest) coversRequest(other RevocationRequest) bool {
	return r.isForAllStudies() || r.Study != 0 && r.Study == other.Study || r.StudyName != "" && r.StudyName == other.StudyName
}

// IsRevocationPending reports whether the ledger has yet to answer a revocation that affects
// study. For protocol.AllStudies, it reports whether any revocation is pending.
func (s PatientState) IsRevocationPending(study uint32) bool {
	return slices.ContainsFunc(s.listRevocations(), func(request RevocationRequest) bool {
		return study == protocol.AllStudies || request.mayAffectStudy(study, s.findStudyName(study))
	})
}

// listRevocations returns the pending requests that no other replaces. Earlier releases stored only signed writes.
func (s PatientState) listRevocations() []RevocationRequest {
	requests := slices.Clone(s.RevocationRequests)
	for _, write := range s.Unacknowledged {
		if signed, ok := parseStoredWrite(write).(*protocol.Revocation); ok {
			requests = mergeRequests(requests, RevocationRequest{Nonce: signed.Nonce, Cluster: signed.Cluster, Study: signed.Study, StudyName: s.findStudyName(signed.Study)})
		}
	}
	return slices.DeleteFunc(requests, func(request RevocationRequest) bool {
		return request.IsAnswer || slices.ContainsFunc(s.RevocationRequests, func(later RevocationRequest) bool { return slices.Contains(later.ReplacedNonces, request.Nonce) })
	})
}

func findRequest(requests []RevocationRequest, nonce protocol.ID) int {
	return slices.IndexFunc(requests, func(request RevocationRequest) bool { return request.Nonce == nonce })
}

// mergeRequests appends those of added whose nonces are new.
func mergeRequests(requests []RevocationRequest, added ...RevocationRequest) []RevocationRequest {
	for _, request := range added {
		if findRequest(requests, request.Nonce) < 0 {
			requests = append(slices.Clip(requests), request)
		}
	}
	return requests
}

// removeRevocation removes a request, those that it replaces, and their signed writes.
func (s *PatientState) removeRevocation(nonce protocol.ID) {
	nonces := []protocol.ID{nonce}
	if index := findRequest(s.RevocationRequests, nonce); index >= 0 {
		nonces = append(nonces, s.RevocationRequests[index].ReplacedNonces...)
	}
	s.RevocationRequests = slices.DeleteFunc(s.RevocationRequests, func(request RevocationRequest) bool { return slices.Contains(nonces, request.Nonce) })
	s.Unacknowledged = slices.DeleteFunc(s.Unacknowledged, func(write *fedfencev1.SignedPayload) bool {
		signed, ok := parseStoredWrite(write).(*protocol.Revocation)
		return ok && slices.Contains(nonces, signed.Nonce)
	})
}

// applyAnswers drops the mandates and the requests that each entry with IsAnswer names, and the entry.
func (s *PatientState) applyAnswers() {
	for _, request := range slices.Clone(s.RevocationRequests) {
		if request.IsAnswer {
			for _, mandate := range request.Mandates {
				s.dropMandate(mandate.Position)
			}
			s.removeRevocation(request.Nonce)
		}
	}
}

func (r RevocationRequest) listNonces() []protocol.ID {
	return append(slices.Clip(r.ReplacedNonces), r.Nonce)
}

// hasRevocation reports whether the revocation with nonce, or one that replaces it, is pending.
func (s PatientState) hasRevocation(nonce protocol.ID) bool {
	return slices.ContainsFunc(s.listRevocations(), func(request RevocationRequest) bool { return slices.Contains(request.listNonces(), nonce) })
}

// ResetAfterRestore drops the mandates and positions, because a restore from a backup ends the former and
// reuses the latter. Pending revocations remain: the patient may have granted again on another device.
func (s *PatientState) ResetAfterRestore() {
	*s = PatientState{KeyGeneration: s.KeyGeneration, UsesAuthorizedKey: s.UsesAuthorizedKey, RevocationRequests: s.listRevocations()}
}

// bindRevocations makes the requests from before a restore find their studies by name, because a restore reuses study IDs.
func (s *PatientState) bindRevocations(cluster protocol.ClusterID) {
	for i := range s.RevocationRequests {
		if request := &s.RevocationRequests[i]; request.Cluster != cluster {
			if request.Cluster, request.Mandates = cluster, nil; request.StudyName != "" {
				request.Study = 0
			}
		}
	}
}
