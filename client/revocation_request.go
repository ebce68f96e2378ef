package client

import (
	"cmp"
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// RevocationRequest is an entry of the patient's outbox: a decision to revoke, or to remove a device. No entry is
// replaced or deleted. The ledger identifies it by its Nonce, also after a restore, so any process may send it again.
type RevocationRequest struct {
	Nonce protocol.ID `json:"nonce"`
	// KeyGeneration is 0 in a request of an earlier release, which has that of the PatientState.
	KeyGeneration uint32 `json:"key_generation,omitempty"`
	// Cluster is the one whose IDs and positions Study and Mandates have.
	Cluster protocol.ClusterID `json:"cluster_id"`
	// Study is 0 for all studies, or if only StudyName is known.
	Study     uint32 `json:"study"`
	StudyName string `json:"study_name,omitempty"`
	// DeviceKey selects the removal of that device.
	DeviceKey []byte `json:"device_key,omitempty"`
	// Mandates are those that a linked device has found for the request, or that a rejected request stopped.
	Mandates []RevokedMandate `json:"mandates,omitempty"`
	// SignedWrites are a linked device's revocations of Mandates while they have no answer. They outlast a loss of its key.
	SignedWrites []*fedfencev1.SignedPayload `json:"signed_writes,omitempty"`
	// SignerFingerprint is that of the linked device's key that made the request. A request of an earlier release has none.
	SignerFingerprint protocol.ID `json:"signer_fingerprint,omitzero"`
	// LastEndedGrant is the latest of the Mandates that a linked device has ended. A restored cluster must end those up to it again.
	LastEndedGrant *RevocationAnswer `json:"last_ended_grant,omitempty"`
	// Answer is nil while the request is pending.
	Answer *RevocationAnswer `json:"answer,omitempty"`
	// IsDeferred marks a removal that a ledger below cluster version 4 has answered. It is sent with each later grant or revocation.
	IsDeferred bool `json:"is_deferred,omitempty"`
	// ReplacedNonces and IsAnswer are only read from the state of release 1716145b.
	// The requests of ReplacedNonces, and a request with IsAnswer, are never sent.
	ReplacedNonces []protocol.ID `json:"replaced_nonces,omitempty"`
	IsAnswer       bool          `json:"is_answer,omitempty"`
}

// RevocationAnswer is the ledger's final answer to a RevocationRequest.
type RevocationAnswer struct {
	Cluster protocol.ClusterID `json:"cluster_id"`
	// Position is that of the receipt. It is 0 after a rejection, and for a linked device.
	Position uint64 `json:"position"`
}

// RevokedMandate is what a device revocation names.
type RevokedMandate struct {
	Study         uint32 `json:"study"`
	Position      uint64 `json:"position"`
	KeyGeneration uint32 `json:"key_generation"`
}

func (r RevocationRequest) isForAllStudies() bool {
	return r.Study == protocol.AllStudies && r.StudyName == "" && r.DeviceKey == nil
}

func (r RevocationRequest) describeStudy() string {
	if r.isForAllStudies() {
		return "all studies"
	}
	return "study " + cmp.Or(r.StudyName, fmt.Sprint(r.Study))
}

func (r RevocationRequest) needsLookup() bool { return r.Study == 0 && r.StudyName != "" }

func (r RevocationRequest) isPending() bool { return r.Answer == nil }

// needsSending is also true of a request that only a replaced cluster has acknowledged.
func (r RevocationRequest) needsSending() bool {
	return r.isPending() || (r.Answer.Position > 0 || r.LastEndedGrant != nil) && r.Answer.Cluster != r.Cluster
}

// hasEndedGrant reports whether an answered request of a linked device follows the grant at position, which a restore may have revived.
// A restore keeps the positions and study IDs of the grants that it replays, and a later grant signs a later cluster ID.
func (r RevocationRequest) hasEndedGrant(grant *protocol.Grant, position uint64, studyName string, current *protocol.Cluster) bool {
	last, lineage := r.LastEndedGrant, append(slices.Clip(current.PreviousIDs), current.ID)
	return last != nil && position <= last.Position && slices.Index(lineage, grant.Cluster) <= slices.Index(lineage, last.Cluster) &&
		r.mayEndMandate(grant.Study, studyName, nil)
}

// mayEndMandate returns true in doubt: for a request with only a name, if name is unknown.
func (r RevocationRequest) mayEndMandate(study uint32, name string, deviceKeys []protocol.PublicKey) bool {
	switch {
	case r.DeviceKey != nil:
		return (&protocol.Grant{DeviceKeys: deviceKeys}).NamesDevice(r.DeviceKey)
	case r.needsLookup():
		return name == "" || name == r.StudyName
	}
	return r.isForAllStudies() || r.Study == study
}

// IsRevocationPending reports whether the ledger has yet to answer a revocation that affects
// study. For protocol.AllStudies, it reports whether any request of the outbox must be sent.
func (s PatientState) IsRevocationPending(study uint32) bool {
	return slices.ContainsFunc(s.listRevocations(), func(request RevocationRequest) bool {
		return study == protocol.AllStudies || request.isPending() && s.mayEndMandate(request, study)
	})
}

func (s PatientState) mayEndMandate(request RevocationRequest, study uint32) bool {
	var deviceKeys []protocol.PublicKey
	if index := s.findStudy(study); index >= 0 && request.DeviceKey != nil {
		if grant, ok := parseStoredWrite(s.Studies[index].Grant).(*protocol.Grant); ok {
			deviceKeys = grant.DeviceKeys
		}
	}
	return request.mayEndMandate(study, s.findStudyName(study), deviceKeys)
}

// listRevocations returns the requests that must be sent.
func (s PatientState) listRevocations() (requests []RevocationRequest) {
	for _, request := range s.RevocationRequests {
		if request.needsSending() && !request.IsAnswer &&
			!slices.ContainsFunc(s.RevocationRequests, func(later RevocationRequest) bool { return slices.Contains(later.ReplacedNonces, request.Nonce) }) {
			requests = append(requests, request)
		}
	}
	return requests
}

func (s PatientState) listDeferredRemovals() []RevocationRequest {
	return slices.DeleteFunc(slices.Clone(s.RevocationRequests), func(request RevocationRequest) bool { return !request.IsDeferred })
}

// isAnswered reports whether the outbox has the current cluster's answer to the request with nonce.
func (s PatientState) isAnswered(nonce protocol.ID) bool {
	index := findRequest(s.RevocationRequests, nonce)
	return index >= 0 && !s.RevocationRequests[index].needsSending()
}

func findRequest(requests []RevocationRequest, nonce protocol.ID) int {
	return slices.IndexFunc(requests, func(request RevocationRequest) bool { return request.Nonce == nonce })
}

// mergeRequests returns a copy of requests with each of changed, unless that would undo an answer.
func mergeRequests(requests []RevocationRequest, changed ...RevocationRequest) []RevocationRequest {
	requests = slices.Clone(requests)
	for _, request := range changed {
		if index := findRequest(requests, request.Nonce); index < 0 {
			requests = append(requests, request)
		} else if requests[index].isPending() || !request.isPending() {
			requests[index] = request
		}
	}
	return requests
}

// importSignedRevocations moves the signed revocations that earlier releases stored into the outbox.
func (s *PatientState) importSignedRevocations() {
	s.Unacknowledged = slices.DeleteFunc(slices.Clone(s.Unacknowledged), func(write *fedfencev1.SignedPayload) bool {
		signed, ok := parseStoredWrite(write).(*protocol.Revocation)
		if ok && findRequest(s.RevocationRequests, signed.Nonce) < 0 {
			s.RevocationRequests = mergeRequests(s.RevocationRequests, RevocationRequest{
				Nonce: signed.Nonce, KeyGeneration: signed.KeyGeneration, Cluster: signed.Cluster, Study: signed.Study, StudyName: s.findStudyName(signed.Study),
			})
		}
		return ok
	})
}

// applyAnswers ends the mandates that the answered requests cover. So storing an answer needs no lock on the state.
func (s *PatientState) applyAnswers() {
	for _, request := range s.RevocationRequests {
		if request.needsSending() && !request.IsAnswer {
			continue
		}
		for _, mandate := range request.Mandates {
			s.dropMandate(mandate.Position)
		}
		switch study := cmp.Or(request.Study, s.StudyIDs[request.StudyName]); {
		case request.IsAnswer || request.Answer.Position == 0:
		case request.DeviceKey != nil:
			for _, known := range s.Studies {
				if s.mayEndMandate(request, known.Study) {
					s.dropMandate(known.Position)
				}
			}
		case study != 0 || request.isForAllStudies():
			s.recordRevocation(study, request.Answer.Position)
		}
	}
}

// ResetAfterRestore drops the mandates and positions, because a restore from an incomplete log ends the former and reuses the latter.
// The outbox remains.
func (s *PatientState) ResetAfterRestore() {
	s.importSignedRevocations()
	*s = PatientState{KeyGeneration: s.KeyGeneration, UsesAuthorizedKey: s.UsesAuthorizedKey, RevocationRequests: s.RevocationRequests}
}

// FollowRestore adapts a state of the cluster previous to its successor. Mandates remain only if every restore in between had a complete log.
func (s *PatientState) FollowRestore(previous protocol.ClusterID, successor *protocol.Cluster) {
	isComplete := successor.LogComplete
	for _, id := range successor.PreviousIDs[slices.Index(successor.PreviousIDs, previous)+1:] {
		isComplete = isComplete && slices.ContainsFunc(successor.Predecessors, func(between protocol.Cluster) bool { return between.ID == id && between.LogComplete })
	}
	if s.importSignedRevocations(); !isComplete {
		s.ResetAfterRestore()
	}
	// They name the previous cluster.
	s.Unacknowledged = nil
}

// bindRevocations makes the requests from before a restore find their studies by name, because a restore can reuse study IDs.
func (s *PatientState) bindRevocations(cluster protocol.ClusterID) {
	s.importSignedRevocations()
	for i := range s.RevocationRequests {
		s.RevocationRequests[i].bindCluster(cluster)
	}
}

func (r *RevocationRequest) bindCluster(cluster protocol.ClusterID) {
	if r.Cluster != cluster {
		if r.Cluster, r.Mandates, r.SignedWrites = cluster, nil, nil; r.StudyName != "" {
			r.Study = 0
		}
	}
}
