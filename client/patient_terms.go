package client

import (
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// StoredTerms is what a device keeps of a study with a grant.
type StoredTerms struct {
	// Document is the canonical encoding of the terms.
	Document []byte `json:"document"`
	// RoundMs is the round duration, which bounds the wait of a device that starts.
	RoundMs uint32 `json:"round_ms"`
}

// computeHash returns the zero value without a document.
func (t StoredTerms) computeHash() protocol.Hash {
	if len(t.Document) == 0 {
		return protocol.Hash{}
	}
	return protocol.ComputeTermsHash(t.Document)
}

func (s PatientState) findTerms(hash protocol.Hash) StoredTerms {
	for _, terms := range s.Terms {
		if terms.computeHash() == hash {
			return terms
		}
	}
	return StoredTerms{}
}

// storeTerms adds terms, and then keeps one copy of those that a stored grant signs.
func (s *PatientState) storeTerms(terms StoredTerms) {
	writes := slices.Clone(s.Unacknowledged)
	for _, study := range s.Studies {
		writes = append(writes, study.Grant)
	}
	isNeeded := make(map[protocol.Hash]bool)
	for _, write := range writes {
		if grant, ok := parseStoredWrite(write).(*protocol.Grant); ok {
			isNeeded[grant.TermsHash] = grant.HasTermsHash()
		}
	}
	candidates := append([]StoredTerms{terms}, s.Terms...)
	s.Terms = nil
	for _, candidate := range candidates {
		if hash := candidate.computeHash(); isNeeded[hash] {
			s.Terms, isNeeded[hash] = append(s.Terms, candidate), false
		}
	}
}
