package client_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// TestDocumentedVectors checks the test vectors of docs/reference/device-protocol.md.
func TestDocumentedVectors(t *testing.T) {
	document, err := os.ReadFile("../docs/reference/device-protocol.md")
	require.NoError(t, err)
	compact := strings.Join(strings.Fields(string(document)), "")
	repeatByte := func(value byte) protocol.ID { return protocol.ID(bytes.Repeat([]byte{value}, 16)) }
	key, err := protocol.NewPrivateKey(protocol.Ed25519, [32]byte(bytes.Repeat([]byte{0x44}, 32)))
	require.NoError(t, err)
	header := protocol.Header{Cluster: repeatByte(0x11), Nonce: repeatByte(0x22), Patient: repeatByte(0x33), KeyGeneration: 1}

	termsHash := protocol.Hash(bytes.Repeat([]byte{0x77}, 32))
	grant, err := client.Sign(&protocol.Grant{
		Header: header, Study: 7, PreviousPosition: 9, TermsHash: termsHash, Scope: mockScope, ExpiryMs: mockTimeMs, DeviceKeys: []protocol.PublicKey{key.PublicKey()},
	}, key)
	require.NoError(t, err)
	revocation, err := client.Sign(&protocol.Revocation{Header: header, Study: 7}, key)
	require.NoError(t, err)
	audit, err := client.Sign(&protocol.AuditRequest{Header: header, IssuedAtMs: mockTimeMs}, key)
	require.NoError(t, err)
	upload := protocol.Upload{Study: 7, Round: 3, ParentModelHash: sha256.Sum256(nil), TermsVersion: 1, Mandate: 5, Weight: 2, Key: key.PublicKey(), Ticket: repeatByte(0x55), ScaleExponent: 1}
	upload.Payload = []byte{0x00, 0x20, 0x00, 0xf0}
	signature, err := key.Sign(upload.SignedBytes(header.Cluster))
	require.NoError(t, err)
	copy(upload.Signature[:], signature)
	assignment := protocol.Assignment{Ticket: upload.Ticket, Token: repeatByte(0x66), TimeMs: mockTimeMs - 60_000}
	assignment.Appointment = protocol.Appointment{DelayMs: 90_000, WindowMs: 5000, RoundMs: 40_000, Aggregator: "a", Proof: []byte{0x88}}
	task := protocol.Task{
		Round: 3, CloseTimeMs: mockTimeMs - 30_000, TermsVersion: 1, Scope: mockScope,
		ParentVersion: 2, ParentModelHash: upload.ParentModelHash, ParameterCount: 2, ClipNorm: 1, MaxWeight: 100, TermsHash: termsHash, MaxScaleExponent: 24,
	}
	session := protocol.SessionCheckIn{Key: key.PublicKey(), StayMs: 30_000, Studies: []protocol.StudyCheckIn{
		{Study: 7, Mandate: 5, IsDue: true, WorkMs: 2000, Terms: protocol.TermsPrefix(termsHash[:]), AppointmentProof: []byte{0x88}},
	}}
	session.Proof, err = key.Sign(session.SignedBytes(header.Cluster))
	require.NoError(t, err)
	reply := protocol.SessionReply{Token: assignment.Token, TimeMs: assignment.TimeMs, GrantPosition: 9, Outcomes: []protocol.StudyOutcome{
		{Study: 7, Appointment: assignment.Appointment, Assignment: &protocol.Assignment{Ticket: assignment.Ticket, Task: task}},
	}}
	pairing := protocol.Pairing{Patient: header.Patient, KeyFingerprint: key.PublicKey().Fingerprint()}
	require.Contains(t, compact, "pairing_code:"+pairing.FormatCode())
	require.Contains(t, compact, "device_key_text:"+protocol.FormatDeviceKey(key.PublicKey()))
	deviceRevocation, err := (&protocol.Revocation{Header: header, Study: 7, GrantPosition: 9}).Marshal()
	require.NoError(t, err)
	authorization, err := (&protocol.KeyAuthorization{Header: header, Key: key.PublicKey()}).Marshal()
	require.NoError(t, err)
	p256Key, err := protocol.NewPrivateKey(protocol.P256, key.Seed())
	require.NoError(t, err)
	require.Contains(t, compact, protocol.RecoveryCode{Patient: header.Patient, KeyGeneration: 1, Key: p256Key}.FormatCode())
	// ECDSA signatures are random, so the vector is verified and not reproduced.
	_, digits, _ := strings.Cut(compact, "p256_grant_signature:")
	p256Signature, err := hex.DecodeString(digits[:2*protocol.SignatureSize])
	require.NoError(t, err)
	require.True(t, p256Key.PublicKey().Verify(grant.GetPayload(), p256Signature))

	validity := protocol.Validity{KeyPosition: 2, ClusterVersion: 4, ExpiryMs: mockTimeMs - 60_000}
	marshalPayload := func(payload protocol.Payload) []byte {
		data, err := payload.Marshal()
		require.NoError(t, err)
		parsed, err := protocol.ParsePayload(data)
		require.NoError(t, err)
		require.Equal(t, payload, parsed)
		for size := range data {
			_, err := protocol.ParsePayload(data[:size])
			require.Error(t, err, "the first %d bytes of %T", size, payload)
		}
		return data
	}
	for name, vector := range map[string][]byte{
		"grant_3": marshalPayload(&protocol.Grant{
			Header: header, Validity: validity, Study: 7, PreviousPosition: 9, TermsHash: termsHash, Scope: mockScope, ExpiryMs: mockTimeMs, DeviceKeys: []protocol.PublicKey{key.PublicKey()},
		}),
		"key_authorization_2": marshalPayload(&protocol.KeyAuthorization{Header: header, Validity: validity, Key: key.PublicKey()}),
		"device_link":         marshalPayload(&protocol.DeviceLink{Header: header, Validity: validity, Key: key.PublicKey()}),
		"revocation_2":        marshalPayload(&protocol.NamedRevocation{Header: header, StudyName: "heart"}),
		"device_removal":      marshalPayload(&protocol.DeviceRemoval{Header: header, Key: key.PublicKey()}),

		"grant": grant.GetPayload(), "grant_signature": grant.GetSignature(), "revocation": revocation.GetPayload(),
		"audit_request": audit.GetPayload(), "upload_body": upload.Append(nil),
		"p256_public_key": p256Key.PublicKey(),
		"session_body":    session.Append(nil), "session_reply": reply.Append(nil),
		"device_revocation": deviceRevocation, "key_authorization": authorization,
		"mandate_request": protocol.EncodeMandateRequest(header.Cluster, header.Patient, key.PublicKey()),
	} {
		if expected := name + ":" + hex.EncodeToString(vector); !strings.Contains(compact, expected) {
			t.Errorf("document lacks the vector %s", expected)
		}
	}
}
