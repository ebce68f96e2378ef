package server

import (
	"strings"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// A client of cluster version 3 must still be able to revoke. These functions give it only formats that it parses.

var badEarlierSignature = rpcerror.NewRejection(rpcerror.ReasonInvalidArgument,
	"earlier_format_signature is not the signer's signature of this grant or key authorization without its validity, "+
		"or the nonce does not begin with %q", protocol.ValidityNoncePrefix)

// isEarlierFormatCopy reports whether payload is the form without a validity of a write that was signed with one.
func isEarlierFormatCopy(payload protocol.Payload) bool {
	switch payload.(type) {
	case *protocol.Grant, *protocol.KeyAuthorization:
		return payload.GetHeader().HasValidityNonce() && !protocol.GetValidity(payload).IsSet()
	}
	return false
}

// hasValidEarlierSignature is true also if the request has none.
func (s *server) hasValidEarlierSignature(request *patientRequest) bool {
	signature := request.signed.GetEarlierFormatSignature()
	if len(signature) == 0 {
		return true
	}
	earlier := protocol.RemoveValidity(request.payload)
	if earlier == nil || !earlier.GetHeader().HasValidityNonce() {
		return false
	}
	message, err := earlier.Marshal()
	return err == nil && s.verifier.VerifySignature(protocol.SignedMessage{Key: request.key, Message: message, Signature: signature})
}

// removeValidities replaces the payloads of response with those of their earlier_format_signature. Without that signature
// a device cannot act on the mandate, but it can revoke it, whereas it would skip a grant that it cannot parse.
func removeValidities(response *fedfencev1.ListDeviceMandatesResponse) (err error) {
	response.SuspendedMandates = nil // Such a device does not know the field.
	for _, mandate := range response.GetMandates() {
		if mandate.Grant, err = removeValidity(mandate.GetGrant()); err != nil {
			return err
		}
	}
	for i, authorization := range response.GetKeyAuthorizations() {
		if response.KeyAuthorizations[i], err = removeValidity(authorization); err != nil {
			return err
		}
	}
	return nil
}

func removeValidity(signed *fedfencev1.SignedPayload) (*fedfencev1.SignedPayload, error) {
	payload, err := schema.ParseRecordedPayload[protocol.Payload](signed)
	earlier := protocol.RemoveValidity(payload)
	if earlier == nil {
		return signed, err
	}
	converted := &fedfencev1.SignedPayload{Signature: signed.GetEarlierFormatSignature(), SignerKey: signed.GetSignerKey()}
	if len(converted.Signature) == 0 {
		converted.Signature = signed.GetSignature()
	}
	converted.Payload, err = earlier.Marshal()
	return converted, err
}

// omitTypedDocuments serves the Python library of cluster version 3, which fails a whole response for one terms document
// of format 2. It takes terms without a document for those of cluster version 1, and the ledger rejects its grant of them.
func omitTypedDocuments(request connect.AnyRequest, response any) {
	if header := request.Header(); header.Get(protocol.TermsFormatHeader) != "" || !strings.HasPrefix(header.Get("Content-Type"), "application/json") {
		return
	}
	omitDocuments := func(list []*fedfencev1.Terms) {
		for i, terms := range list {
			list[i] = omitTypedDocument(terms)
		}
	}
	var studies []*fedfencev1.Study
	// The studies are copies, because filterResponse precedes this.
	switch response := response.(type) {
	case *fedfencev1.GetStudyResponse:
		studies = append(studies, response.GetStudy())
	case *fedfencev1.ListStudiesResponse:
		studies = response.GetStudies()
	case *fedfencev1.ListTermsResponse:
		omitDocuments(response.GetTerms())
	case *fedfencev1.GetAuditResponse:
		for _, study := range response.GetStudies() {
			omitDocuments(study.GetTerms())
		}
	}
	for _, study := range studies {
		study.Terms = omitTypedDocument(study.GetTerms())
	}
}

func omitTypedDocument(terms *fedfencev1.Terms) *fedfencev1.Terms {
	if protocol.HasTypedColumns(terms.GetDocument()) {
		terms = schema.CopyShallow(terms)
		terms.Document = nil
	}
	return terms
}
