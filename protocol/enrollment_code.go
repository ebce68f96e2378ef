package protocol

import (
	"errors"
	"strings"
)

// SplitEnrollmentCode returns the registrar's name and the bytes of an enrollment code. It ignores case,
// white space, and punctuation among the digits. Other text may be a secret, so its error never quotes it.
func SplitEnrollmentCode(text string) (registrar string, data []byte, err error) {
	const maxRegistrarLength, dataSize = 64, 30
	registrar, digits, _ := strings.Cut(strings.Join(strings.Fields(text), ""), ":")
	if data, err = ParseBase32(digits); err != nil || len(data) != dataSize || len(registrar) > maxRegistrarLength {
		return "", nil, errors.New("code is malformed, expected the registrar's name, a colon, and 48 letters and digits")
	}
	return strings.ToLower(registrar), data, nil
}
