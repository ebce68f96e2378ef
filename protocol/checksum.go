package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"slices"
	"strings"
	"unicode"
)

// checksumSize lets one in 2^24 mistyped codes pass.
const checksumSize = 3

// appendChecksum returns a copy of data, followed by the first bytes of its SHA-256.
func appendChecksum(data []byte) []byte {
	hash := sha256.Sum256(data)
	return slices.Concat(data, hash[:checksumSize])
}

// hasChecksum reports whether data, which must have at least checksumSize bytes, is a result of appendChecksum.
func hasChecksum(data []byte) bool {
	return bytes.Equal(data, appendChecksum(data[:len(data)-checksumSize]))
}

var (
	crockfordEncoding   = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ").WithPadding(base32.NoPadding)
	crockfordNormalizer = strings.NewReplacer("O", "0", "I", "1", "L", "1")
)

// FormatBase32 returns data in Crockford's Base32, which has no letter that resembles a digit, in groups with hyphens between them.
func FormatBase32(data []byte, groupWidth int) string {
	return string(bytes.Join(slices.Collect(slices.Chunk(crockfordEncoding.AppendEncode(nil, data), groupWidth)), []byte("-")))
}

// ParseBase32 reverses FormatBase32. It ignores case, white space and punctuation.
func ParseBase32(text string) ([]byte, error) {
	groups := strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.In(r, unicode.Punct, unicode.Cf) })
	return crockfordEncoding.DecodeString(crockfordNormalizer.Replace(strings.ToUpper(strings.Join(groups, ""))))
}
