package consent

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// EncodeTerms returns the message with the document of terms and the fields derived from it.
func EncodeTerms(version uint32, terms *protocol.Terms) (*fedfencev1.Terms, error) {
	document, err := terms.Marshal()
	if err != nil {
		return nil, err
	}
	hash := protocol.ComputeTermsHash(document)
	message := &fedfencev1.Terms{
		Version: version, Document: document, Hash: hash[:], Scope: ConvertScopeToProto(terms.GetScope()),
		Description: terms.Texts[0].Description, MinContributorCount: terms.MinContributorCount,
	}
	if terms.Privacy.IsPrivate() {
		message.Privacy = &fedfencev1.Privacy{Budget: terms.Privacy.Budget, Charge: terms.Privacy.Charge}
	}
	return message, nil
}

// GetPrivacy returns the privacy parameters of terms, which may be nil.
func GetPrivacy(terms *fedfencev1.Terms) protocol.Privacy {
	return protocol.Privacy{Budget: terms.GetPrivacy().GetBudget(), Charge: terms.GetPrivacy().GetCharge()}
}

// RevealsEligibility reports whether terms are private and have eligibility criteria. An
// exact count of contributors would then tell whether the latest patient meets them.
func RevealsEligibility(terms *fedfencev1.Terms) bool {
	if !GetPrivacy(terms).IsPrivate() {
		return false
	}
	parsed, err := protocol.ParseTerms(terms.GetDocument())
	return err != nil || len(parsed.Criteria) > 0
}
