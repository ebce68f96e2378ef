package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var testScope = Scope{Purpose: "research", Fields: []string{"age", "ecg"}, Compensation: 5, Currency: "USD"}

func newTestKey(t require.TestingT, algorithm Algorithm) *PrivateKey {
	key, err := NewPrivateKey(algorithm, [32]byte{1})
	require.NoError(t, err)
	return key
}

// Each fuzz target requires that whatever parses has exactly one encoding.

func FuzzParsePayload(f *testing.F) {
	grant := &Grant{Study: 1, Scope: testScope, ExpiryMs: 1, DeviceKeys: []PublicKey{newTestKey(f, P256).PublicKey()}}
	for _, payload := range []Payload{grant, &Revocation{Study: 2}, &AuditRequest{IssuedAtMs: 3}} {
		data, err := payload.Marshal()
		require.NoError(f, err)
		parsed, err := ParsePayload(data)
		require.NoError(f, err)
		require.Equal(f, payload, parsed)
		for size := range data {
			_, err := ParsePayload(data[:size])
			require.ErrorContains(f, err, "truncated")
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if payload, err := ParsePayload(data); err == nil {
			encoded, err := payload.Marshal()
			require.NoError(t, err)
			require.Equal(t, data, encoded)
		}
	})
}

func FuzzParseDeviceMessage(f *testing.F) {
	key := newTestKey(f, Ed25519).PublicKey()
	assignment := Assignment{Task: Task{Scope: testScope, Model: []byte("model"), ParentModelHash: sha256.Sum256([]byte("model"))}}
	f.Add((&SessionCheckIn{Studies: []StudyCheckIn{{Study: 1}}, Key: key, Proof: make([]byte, MACSize)}).Append(nil))
	f.Add((&Upload{Key: key, Payload: []byte{1, 2}}).Append(nil))
	f.Add((&SessionReply{Outcomes: []StudyOutcome{{Assignment: &assignment}}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if checkIn, rest, err := ParseSessionCheckIn(data); err == nil {
			require.Equal(t, data, append(checkIn.Append(nil), rest...))
		}
		if upload, err := ParseUpload(data); err == nil {
			require.Equal(t, data, upload.Append(nil))
			require.LessOrEqual(t, len(data)-len(upload.Payload), MaxUploadHeaderSize)
		}
		if reply, err := ParseSessionReply(data); err == nil {
			require.Equal(t, data, reply.Append(nil))
		}
	})
}

// The identity point with the signature (identity, 0) satisfies the verification equation for every message.
func newSmallOrderMessage() SignedMessage {
	identity := append([]byte{1}, make([]byte, 31)...)
	return SignedMessage{Key: append(PublicKey{byte(Ed25519)}, identity...), Signature: append(identity, make([]byte, 32)...)}
}

func TestInvalidKeysAreRejected(t *testing.T) {
	offCurve := bytes.Clone(newTestKey(t, P256).PublicKey())
	offCurve[10]++
	for _, key := range []PublicKey{nil, {3}, newSmallOrderMessage().Key, offCurve, newTestKey(t, Ed25519).PublicKey()[:20]} {
		require.Error(t, key.Validate())
	}
}

func TestBatchAndSingleVerificationAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		messages := make([]SignedMessage, rapid.IntRange(0, 12).Draw(t, "count"))
		expected := make([]bool, len(messages))
		for i := range messages {
			key := newTestKey(t, rapid.SampledFrom([]Algorithm{Ed25519, Ed25519, P256}).Draw(t, "algorithm"))
			signature, err := key.Sign([]byte{byte(i)})
			require.NoError(t, err)
			messages[i] = SignedMessage{key.PublicKey(), []byte{byte(i)}, signature}
			switch rapid.IntRange(0, 9).Draw(t, "flaw") {
			case 7:
				signature[rapid.IntRange(0, SignatureSize-1).Draw(t, "byte")]++
			case 8:
				messages[i].Signature = signature[1:]
			case 9:
				messages[i] = newSmallOrderMessage()
			default:
				expected[i] = true
			}
			require.Equal(t, expected[i], messages[i].Key.Verify(messages[i].Message, messages[i].Signature))
		}
		require.Equal(t, expected, VerifyBatch(messages))
	})
}

func BenchmarkVerifyBatch(b *testing.B) {
	for name, test := range map[string]struct {
		algorithm           Algorithm
		count, invalidCount int
	}{"ed25519/1": {Ed25519, 1, 0}, "ed25519/16": {Ed25519, 16, 0}, "ed25519/64": {Ed25519, 64, 0}, "ed25519/64-one-invalid": {Ed25519, 64, 1}, "p256/1": {P256, 1, 0}} {
		b.Run(name, func(b *testing.B) {
			messages := make([]SignedMessage, test.count)
			for i := range messages {
				key, err := GenerateKey(test.algorithm)
				require.NoError(b, err)
				messages[i] = SignedMessage{Key: key.PublicKey(), Message: make([]byte, 120)}
				messages[i].Signature, err = key.Sign(messages[i].Message)
				require.NoError(b, err)
				if i < test.invalidCount {
					messages[i].Message[0]++
				}
			}
			for b.Loop() {
				VerifyBatch(messages)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*test.count), "µs/signature")
		})
	}
}

func TestUploadSignsItsBLAKE3FlagAndHash(t *testing.T) {
	signed := (&Upload{ScaleExponent: 3, UsesBLAKE3: true, Payload: []byte("abc")}).SignedBytes(ClusterID{})
	require.Equal(t, "83"+"6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85", hex.EncodeToString(signed[len(signed)-33:]))
}
