package tlspsk

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"hash"
)

type secret = [sha256.Size]byte

var emptyHash = sha256.Sum256(nil)

// computeHMAC is HMAC-SHA256 (RFC 2104). crypto/hmac allocates for each key, and a handshake uses about 27 keys.
func computeHMAC(key secret, message []byte) secret {
	const innerPad, outerPad = 0x3636363636363636, 0x5c5c5c5c5c5c5c5c
	var buffer [2 * sha256.BlockSize]byte
	block := buffer[:sha256.BlockSize]
	maskBlock := func(mask uint64) {
		for offset := 0; offset < len(block); offset += 8 {
			binary.LittleEndian.PutUint64(block[offset:], binary.LittleEndian.Uint64(block[offset:])^mask)
		}
	}
	copy(block, key[:])
	maskBlock(innerPad)
	inner := sha256.Sum256(append(block, message...))
	maskBlock(innerPad ^ outerPad)
	return sha256.Sum256(append(block, inner[:]...))
}

// expandLabel is HKDF-Expand-Label (section 7.1). The output is the first size bytes of the result.
func expandLabel(key secret, label string, context []byte, size byte) secret {
	const prefix = "tls13 "
	info := append(make([]byte, 0, sha256.BlockSize), 0, size, byte(len(prefix)+len(label)))
	info = append(append(info, prefix...), label...)
	info = append(append(info, byte(len(context))), context...)
	return computeHMAC(key, append(info, 1))
}

func deriveSecret(key secret, label string, transcriptHash secret) secret {
	return expandLabel(key, label, transcriptHash[:], sha256.Size)
}

// keySchedule is section 7.1. Each method names the last message that transcript must have.
type keySchedule struct {
	transcript hash.Hash
	// stage is the Early Secret, then the Master Secret, and finally the resumption_master_secret.
	stage                            secret
	clientHandshake, serverHandshake secret
	// clientFinished is the verify_data of the client.
	clientApplication, clientFinished secret
	digestBuffer                      secret
}

func (s *keySchedule) hashTranscript() secret { return secret(s.transcript.Sum(s.digestBuffer[:0])) }

// computeFinished returns the verify_data of section 4.4.4.
func (s *keySchedule) computeFinished(baseKey secret) secret {
	digest := s.hashTranscript()
	return computeHMAC(expandLabel(baseKey, "finished", nil, sha256.Size), digest[:])
}

// startSchedule takes a ClientHello without its list of binders, and returns the binder of key (section 4.2.11.2).
func (s *keySchedule) startSchedule(key secret, isExternal bool, truncatedHello []byte) secret {
	s.transcript, s.stage = sha256.New(), computeHMAC(secret{}, key[:])
	s.transcript.Write(truncatedHello)
	if isExternal {
		return s.computeFinished(deriveSecret(s.stage, "ext binder", emptyHash))
	}
	return s.computeFinished(deriveSecret(s.stage, "res binder", emptyHash))
}

// deriveEarlySecret follows ClientHello.
func (s *keySchedule) deriveEarlySecret() secret {
	return deriveSecret(s.stage, "c e traffic", s.hashTranscript())
}

// deriveHandshakeSecrets follows ServerHello. sharedSecret is the (EC)DHE input, which is zeros in psk_ke mode.
func (s *keySchedule) deriveHandshakeSecrets(sharedSecret secret) {
	handshake, digest := computeHMAC(deriveSecret(s.stage, "derived", emptyHash), sharedSecret[:]), s.hashTranscript()
	s.clientHandshake, s.serverHandshake = deriveSecret(handshake, "c hs traffic", digest), deriveSecret(handshake, "s hs traffic", digest)
	s.stage = computeHMAC(deriveSecret(handshake, "derived", emptyHash), make([]byte, sha256.Size))
}

// finishSchedule follows the server's Finished. It computes the client's second flight, as section 4.6.1 allows a server to.
func (s *keySchedule) finishSchedule(hasEarlyData bool) (serverApplication secret) {
	digest := s.hashTranscript()
	s.clientApplication, serverApplication = deriveSecret(s.stage, "c ap traffic", digest), deriveSecret(s.stage, "s ap traffic", digest)
	if hasEarlyData {
		s.transcript.Write(endOfEarlyData)
	}
	s.clientFinished = s.computeFinished(s.clientHandshake)
	s.transcript.Write(finishedHeader)
	s.transcript.Write(s.clientFinished[:])
	s.stage = deriveSecret(s.stage, "res master", s.hashTranscript())
	s.transcript, s.serverHandshake = nil, secret{}
	return serverApplication
}

// deriveTicketKey follows finishSchedule.
func (s *keySchedule) deriveTicketKey(nonce []byte) secret {
	return expandLabel(s.stage, "resumption", nonce, sha256.Size)
}

// trafficState protects one direction (sections 5.3 and 7.3). The zero value is the unprotected state.
type trafficState struct {
	isProtected bool
	secret      secret
	// aead is derived at the first record, so an unused secret costs nothing.
	aead           cipher.AEAD
	iv, nonce      [12]byte
	sequenceNumber uint64
}

func newTrafficState(trafficSecret secret) trafficState {
	return trafficState{isProtected: true, secret: trafficSecret}
}

// prepareNonce sets aead, and returns the nonce of sequenceNumber.
func (t *trafficState) prepareNonce() []byte {
	if t.aead == nil {
		const keySize = 16
		key, iv := expandLabel(t.secret, "key", nil, keySize), expandLabel(t.secret, "iv", nil, byte(len(t.iv)))
		block, _ := aes.NewCipher(key[:keySize]) // The key has a valid size.
		t.aead, _ = cipher.NewGCM(block)
		t.iv = [12]byte(iv[:])
	}
	clear(t.nonce[:4])
	binary.BigEndian.PutUint64(t.nonce[4:], t.sequenceNumber)
	subtle.XORBytes(t.nonce[:], t.nonce[:], t.iv[:])
	return t.nonce[:]
}

// updateKey is section 7.2.
func (t *trafficState) updateKey() {
	*t = newTrafficState(expandLabel(t.secret, "traffic upd", nil, sha256.Size))
}
