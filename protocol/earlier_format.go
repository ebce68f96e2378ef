package protocol

import "bytes"

// TermsFormatHeader is an HTTP header of the control API: the latest format of terms documents that the caller parses.
// Without it, a response in JSON lists terms of format 2 without their document.
const TermsFormatHeader = "Fedfence-Terms-Format"

// ValidityNoncePrefix begins the nonce of a write that is also signed without its Validity. The ledger refuses that
// earlier format as a write: it has no expiry, and the stored rejection of the original does not apply to it.
const ValidityNoncePrefix = "expiry"

// HasValidityNonce reports whether the nonce begins with ValidityNoncePrefix.
func (h Header) HasValidityNonce() bool {
	return bytes.HasPrefix(h.Nonce[:], []byte(ValidityNoncePrefix))
}

// MarkNonce returns the header of a grant or a key authorization with this validity, which may be unset.
func (h Header) MarkNonce(validity Validity) Header {
	if validity.IsSet() {
		copy(h.Nonce[:], ValidityNoncePrefix)
	}
	return h
}

// RemoveValidity returns a grant or a key authorization in the format that devices of cluster version 3 parse.
// It returns nil for any other payload, and for one without a Validity.
func RemoveValidity(payload Payload) Payload {
	if !GetValidity(payload).IsSet() {
		return nil
	}
	switch payload := payload.(type) {
	case *Grant:
		earlier := *payload
		earlier.Validity = Validity{}
		return &earlier
	case *KeyAuthorization:
		return &KeyAuthorization{Header: payload.Header, Key: payload.Key}
	}
	return nil
}
