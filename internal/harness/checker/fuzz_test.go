package checker

import (
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The checker has its own parsers. Each must agree with the servers' on whatever the servers accept.

func FuzzParsePayload(f *testing.F) {
	key, err := protocol.NewPrivateKey(protocol.Ed25519, [32]byte{})
	require.NoError(f, err)
	grant, err := (&protocol.Grant{Study: 1, Scope: scope, ExpiryMs: 1, DeviceKeys: []protocol.PublicKey{key.PublicKey()}}).Marshal()
	require.NoError(f, err)
	revocation, err := (&protocol.Revocation{Study: 2}).Marshal()
	require.NoError(f, err)
	f.Add(grant)
	grant, err = (&protocol.Grant{Study: 1, TermsHash: protocol.Hash{1}, Scope: scope, ExpiryMs: 1, DeviceKeys: []protocol.PublicKey{key.PublicKey()}}).Marshal()
	require.NoError(f, err)
	f.Add(grant)
	f.Add(revocation)
	for _, payload := range []protocol.Payload{
		&protocol.NamedRevocation{StudyName: "heart"},
		&protocol.Grant{Validity: protocol.Validity{KeyPosition: 1, ClusterVersion: 4, ExpiryMs: 2}, Study: 1, Scope: scope, ExpiryMs: 1, DeviceKeys: []protocol.PublicKey{key.PublicKey()}},
	} {
		data, err := payload.Marshal()
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		table := &scopeTable{indexes: make(map[string]uint32)}
		table.parseGrant(grant)
		actualGrant, isGrant := table.parseGrant(data)
		actualRevocation, isRevocation := parseRevocation(data)
		payload, _ := protocol.ParsePayload(data)
		switch expected := payload.(type) {
		case *protocol.Grant:
			require.True(t, isGrant && !isRevocation)
			require.Equal(t, []any{expected.Patient, expected.KeyGeneration, expected.Study, expected.PreviousPosition, expected.TermsHash, uint64(expected.ExpiryMs)},
				[]any{actualGrant.patient, actualGrant.keyGeneration, actualGrant.study, actualGrant.previousPosition, actualGrant.termsHash, actualGrant.expiryMs})
			require.True(t, proto.Equal(consent.ConvertScopeToProto(expected.Scope), table.scopes[actualGrant.scopeIndex]))
		case *protocol.NamedRevocation:
			require.True(t, isRevocation && !isGrant)
			require.Equal(t, expected.StudyName, actualRevocation.studyName)
		case *protocol.Revocation:
			require.True(t, isRevocation && !isGrant)
			require.Equal(t, []any{expected.Patient, expected.KeyGeneration, expected.Study},
				[]any{actualRevocation.patient, actualRevocation.keyGeneration, actualRevocation.study})
		}
	})
}

func FuzzParseManifest(f *testing.F) {
	f.Add(consent.MarshalBitmap(roaring.BitmapOf(1, 9, 1<<20)))
	f.Fuzz(func(t *testing.T, data []byte) {
		actual, err := parseManifest(data)
		if expected, serverErr := consent.ParseBitmap(data); serverErr == nil {
			require.NoError(t, err)
			require.True(t, expected.Equals(actual))
		}
	})
}

func FuzzParseModel(f *testing.F) {
	file, err := tensor.BuildModel([]tensor.Tensor{{Name: "a", Shape: []uint64{1}}, {Name: "b", Shape: []uint64{1, 1}}}, []float32{1, 2}, nil)
	require.NoError(f, err)
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		actual, err := parseModel(file, 0, 2)
		if expected, serverErr := tensor.ParseModel(file); serverErr == nil && len(expected.Parameters) == 2 {
			require.NoError(t, err)
			require.Equal(t, file, slices.Concat(actual.header, actual.data))
		}
	})
}
