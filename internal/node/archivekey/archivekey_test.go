package archivekey

import (
	"encoding/pem"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParsedKeysDecryptOnlyWithTheSameInfo(t *testing.T) {
	generated, err := GenerateKey()
	require.NoError(t, err)
	otherBlock := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: []byte("other")})
	privateKey, err := ParsePrivateKey(append(otherBlock, generated.EncodePEM()...))
	require.NoError(t, err)
	publicKey, err := ParsePublicKey(generated.GetPublicKey().EncodePEM())
	require.NoError(t, err)

	ciphertext, err := publicKey.EncryptMessage("first", []byte("content"))
	require.NoError(t, err)
	plaintext, err := privateKey.DecryptMessage("first", ciphertext)
	require.NoError(t, err)
	require.Equal(t, "content", string(plaintext))
	_, err = privateKey.DecryptMessage("second", ciphertext)
	require.Error(t, err)
	_, err = ParsePrivateKey(publicKey.EncodePEM())
	require.ErrorContains(t, err, "no PEM block has the type FEDFENCE ARCHIVE PRIVATE KEY")
}
