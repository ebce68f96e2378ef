package tlspsk

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

const (
	typeClientHello, typeServerHello, typeNewSessionTicket, typeEndOfEarlyData = 1, 2, 4, 5
	typeEncryptedExtensions, typeFinished, typeKeyUpdate                       = 8, 20, 24

	extensionServerName, extensionSupportedGroups, extensionPreSharedKey, extensionEarlyData = 0, 10, 41, 42
	extensionSupportedVersions, extensionKeyExchangeModes, extensionKeyShare                 = 43, 45, 51

	modePSKOnly = 0

	messageHeaderSize, randomSize, maxSessionIDSize = 4, 32, 32
	maxMessageSize                                  = maxPlaintextSize
)

var (
	endOfEarlyData = []byte{typeEndOfEarlyData, 0, 0, 0}
	finishedHeader = []byte{typeFinished, 0, 0, sha256.Size}
	// keyUpdate has update_not_requested.
	keyUpdate        = []byte{typeKeyUpdate, 0, 0, 1, 0}
	changeCipherSpec = []byte{recordChangeCipherSpec, 3, 3, 0, 1, 1}
)

// finishMessage sets the length in the header of message.
func finishMessage(message []byte) []byte {
	binary.BigEndian.PutUint16(message[2:], uint16(len(message)-messageHeaderSize))
	return message
}

// appendVector appends content with a length of two bytes.
func appendVector(out, content []byte) []byte {
	return append(binary.BigEndian.AppendUint16(out, uint16(len(content))), content...)
}

// extensionList is a well-formed extension block (section 4.2).
type extensionList struct {
	encoded cryptobyte.String
	// knownTypes has a bit for each type below 64, which includes all that the package uses.
	knownTypes    uint64
	hasOtherTypes bool
	lastType      uint16
}

// parseExtensions takes the rest of a message, which must be one extension block.
func parseExtensions(input cryptobyte.String) (list extensionList, err error) {
	if !input.ReadUint16LengthPrefixed(&list.encoded) || !input.Empty() {
		return list, errDecodeFailure
	}
	for rest := list.encoded; !rest.Empty(); {
		var content cryptobyte.String
		if !rest.ReadUint16(&list.lastType) || !rest.ReadUint16LengthPrefixed(&content) {
			return list, errDecodeFailure
		}
		if list.hasType(list.lastType) {
			return list, errIllegalParameter
		}
		list.knownTypes |= 1 << list.lastType
		list.hasOtherTypes = list.hasOtherTypes || list.lastType >= 64
	}
	return list, nil
}

func (l extensionList) hasType(extensionType uint16) bool {
	return l.knownTypes&(1<<extensionType) != 0
}

// isWithin reports whether every extension has its bit in allowedTypes.
func (l extensionList) isWithin(allowedTypes uint64) bool {
	return !l.hasOtherTypes && l.knownTypes&^allowedTypes == 0
}

// findContent returns nil for an absent extension.
func (l extensionList) findContent(extensionType uint16) cryptobyte.String {
	var currentType uint16
	var content cryptobyte.String
	for l.encoded.ReadUint16(&currentType) && l.encoded.ReadUint16LengthPrefixed(&content) {
		if currentType == extensionType {
			return content
		}
	}
	return nil
}

// clientHello has the fields of the first offered key. They alias the message.
type clientHello struct {
	sessionID, identity, binder cryptobyte.String
	obfuscatedAge               uint32
	// binderListSize is the size of the message's end, which binders do not cover.
	binderListSize int
	hasEarlyData   bool
}

func containsUint16(list cryptobyte.String, expected uint16) (isFound bool) {
	for value := uint16(0); list.ReadUint16(&value); {
		isFound = isFound || value == expected
	}
	return isFound && list.Empty()
}

// parseClientHello takes the message without its header. It requires an offer of TLS 1.3, the cipher suite and psk_ke.
func parseClientHello(body cryptobyte.String) (hello clientHello, err error) {
	var legacyVersion uint16
	var suites, compressionMethods, versions, modes cryptobyte.String
	if !body.ReadUint16(&legacyVersion) || !body.Skip(randomSize) || !body.ReadUint8LengthPrefixed(&hello.sessionID) || len(hello.sessionID) > maxSessionIDSize ||
		!body.ReadUint16LengthPrefixed(&suites) || !body.ReadUint8LengthPrefixed(&compressionMethods) {
		return hello, errDecodeFailure
	}
	extensions, err := parseExtensions(body)
	if err != nil {
		return hello, err
	}
	versionContent, modeContent := extensions.findContent(extensionSupportedVersions), extensions.findContent(extensionKeyExchangeModes)
	switch hello.hasEarlyData = extensions.hasType(extensionEarlyData); {
	case legacyVersion < tls.VersionTLS10 || !versionContent.ReadUint8LengthPrefixed(&versions) || !containsUint16(versions, tls.VersionTLS13):
		return hello, errProtocolVersion
	case !extensions.hasType(extensionPreSharedKey) || !extensions.hasType(extensionKeyExchangeModes),
		extensions.hasType(extensionSupportedGroups) != extensions.hasType(extensionKeyShare):
		return hello, errMissingExtension
	case !modeContent.ReadUint8LengthPrefixed(&modes) || !modeContent.Empty() || !versionContent.Empty() || len(extensions.findContent(extensionEarlyData)) > 0:
		return hello, errDecodeFailure
	case string(compressionMethods) != "\x00" || extensions.lastType != extensionPreSharedKey:
		return hello, errIllegalParameter
	case !containsUint16(suites, tls.TLS_AES_128_GCM_SHA256) || !slices.Contains(modes, modePSKOnly):
		return hello, errHandshakeFailure
	}
	err = hello.parseOfferedKeys(extensions.findContent(extensionPreSharedKey))
	return hello, err
}

// parseOfferedKeys is section 4.2.11.
func (h *clientHello) parseOfferedKeys(content cryptobyte.String) error {
	var identities, binders cryptobyte.String
	if !content.ReadUint16LengthPrefixed(&identities) || !content.ReadUint16LengthPrefixed(&binders) || !content.Empty() {
		return errDecodeFailure
	}
	h.binderListSize = 2 + len(binders)
	for isFirst := true; isFirst || !identities.Empty() || !binders.Empty(); isFirst = false {
		var identity, binder cryptobyte.String
		var age uint32
		if !identities.ReadUint16LengthPrefixed(&identity) || identity.Empty() || !identities.ReadUint32(&age) ||
			!binders.ReadUint8LengthPrefixed(&binder) || len(binder) < sha256.Size {
			return errDecodeFailure
		}
		if isFirst {
			h.identity, h.obfuscatedAge, h.binder = identity, age, binder
		}
	}
	return nil
}

// OffersTicket reports whether firstBytes hold a whole ClientHello for Store.Accept, and not one for crypto/tls.
func OffersTicket(firstBytes []byte) bool {
	var record, body cryptobyte.String
	var contentType, messageType uint8
	input := cryptobyte.String(firstBytes)
	if !input.ReadUint8(&contentType) || contentType != recordHandshake || !input.Skip(2) || !input.ReadUint16LengthPrefixed(&record) ||
		!record.ReadUint8(&messageType) || messageType != typeClientHello || !record.ReadUint24LengthPrefixed(&body) {
		return false
	}
	hello, err := parseClientHello(body)
	return err == nil && len(hello.identity) == IdentitySize
}
