package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listMistypings returns each text that differs from code by one substituted, deleted or transposed digit.
func listMistypings(code, alphabet string) (texts []string) {
	for i := range code {
		texts = append(texts, code[:i]+code[i+1:])
		for _, digit := range strings.ReplaceAll(alphabet, code[i:i+1], "") {
			texts = append(texts, code[:i]+string(digit)+code[i+1:])
		}
		if i > 0 && code[i-1] != code[i] {
			texts = append(texts, code[:i-1]+code[i:i+1]+code[i-1:i]+code[i+1:])
		}
	}
	return texts
}

func TestMistypedPairingCodeIsRefused(t *testing.T) {
	expected := Pairing{Patient: ID{1}, KeyFingerprint: ID{2}}
	stored, err := expected.MarshalText()
	require.NoError(t, err)
	for _, text := range []string{expected.FormatCode(), string(stored)} {
		var parsed Pairing
		require.NoError(t, parsed.UnmarshalText([]byte(text)))
		require.Equal(t, expected, parsed)
	}
	for _, text := range append(listMistypings(expected.FormatCode(), "0123456789abcdef"), expected.FormatCode()[:len(stored)]) {
		require.Error(t, new(Pairing).UnmarshalText([]byte(text)), text)
	}
}

func TestMistypedRecoveryCodeIsRefused(t *testing.T) {
	key, err := NewPrivateKey(P256, [32]byte{2})
	require.NoError(t, err)
	expected := RecoveryCode{Patient: ID{1}, KeyGeneration: 3, Key: key}
	code := expected.FormatCode()
	for _, text := range []string{code, "\ufeff" + strings.NewReplacer("0", "o", "1", "l", "-", " – ").Replace(strings.ToLower(code)) + "\r\n"} {
		parsed, err := ParseRecoveryCode(text)
		require.NoError(t, err)
		require.Equal(t, expected, parsed)
	}
	for _, text := range listMistypings(strings.ReplaceAll(code, "-", ""), "0123456789ABCDEFGHJKMNPQRSTVWXYZ") {
		_, err := ParseRecoveryCode(text)
		require.Error(t, err, text)
	}
}
