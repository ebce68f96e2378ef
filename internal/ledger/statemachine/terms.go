package statemachine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Limits of terms without a document.
const (
	maxTitleBytes       = 200
	maxDescriptionBytes = 4096
)

// parseTerms returns nil for valid terms of the initial cluster version, which have no document.
func parseTerms(message *fedfencev1.Terms) (*protocol.Terms, error) {
	if len(message.GetDocument()) == 0 {
		return nil, errors.Join(consent.ConvertScopeFromProto(message.GetScope()).Validate(),
			protocol.ValidateText("description", message.GetDescription(), 0, maxDescriptionBytes))
	}
	terms, err := protocol.ParseTerms(message.Document)
	if err != nil {
		return nil, err
	}
	if expected, err := consent.EncodeTerms(message.Version, terms); err != nil || !proto.Equal(message, expected) {
		return nil, errors.New("terms have fields that differ from those derived from terms.document")
	}
	return terms, nil
}

// parseStoredTerms parses a document that ApplyEntry accepted.
func parseStoredTerms(message *fedfencev1.Terms) *protocol.Terms {
	terms, err := protocol.ParseTerms(message.GetDocument())
	if err != nil {
		panic(fmt.Sprintf("parse validated terms of version %d: %v", message.GetVersion(), err))
	}
	return terms
}

// validateStudyTerms returns an error unless terms suit a study. current is nil for a new study.
func validateStudyTerms(terms, current *protocol.Terms, config *fedfencev1.RoundConfig) error {
	for _, field := range terms.Fields {
		wasUnlisted := func(other protocol.Field) bool { return other.Name == field.Name && len(other.Columns) == 0 }
		if len(field.Columns) == 0 && (current == nil || !slices.ContainsFunc(current.Fields, wasUnlisted)) {
			return fmt.Errorf("field %q lists no column, expected the name of each column that devices read", field.Name)
		}
	}
	switch {
	case terms.MinContributorCount > config.CohortSize:
		return fmt.Errorf("cohort_size is %d, below the terms' min_contributor_count %d", config.CohortSize, terms.MinContributorCount)
	case current != nil && current.Privacy.IsPrivate() != terms.Privacy.IsPrivate():
		return errors.New("an amendment cannot add or remove privacy, because a budget bounds nothing if some versions have no noise: create a new study")
	case terms.Privacy.IsPrivate() && config.MaxWeight != 1:
		return fmt.Errorf("max_weight is %d, expected 0 or 1 in a private study", config.MaxWeight)
	}
	return tensor.ValidateShares(config, terms.Privacy.IsPrivate())
}

// checkDocument allows terms without a document only at the initial cluster version.
func (r rules) checkDocument(c *command) *fedfencev1.Rejection {
	if c.terms == nil && r.ClusterVersion >= signedTermsVersion {
		return newRejection(reasonInvalidArgument, "terms.document is empty, but cluster version %d requires it", r.ClusterVersion)
	}
	return nil
}

// checkSignedTerms requires a grant to name the current terms. Format 1 names none,
// so it is valid only while the terms are those from before signed terms, or narrower.
func checkSignedTerms(grant *protocol.Grant, terms *fedfencev1.Terms) *fedfencev1.Rejection {
	switch {
	case !grant.HasTermsHash() && terms.ConsentPosition != 0:
		return newRejection(reasonTermsChanged, "grant has format 1, but study %d requires format 2, which signs the hash of its terms", grant.Study)
	case grant.HasTermsHash() && !bytes.Equal(grant.TermsHash[:], terms.Hash):
		return newRejection(reasonTermsChanged, "grant signs terms hash %x, but study %d has %x (version %d): read the current terms and sign those",
			grant.TermsHash, grant.Study, terms.Hash, terms.Version)
	}
	return nil
}

func (t *transaction) setTerms(study *fedfencev1.Study, terms *fedfencev1.Terms) {
	study.Terms = terms
	t.setMessage(schema.GetTermsKey(study.Id, terms.Version), terms)
}
