package statemachine

import "slices"

// An encoded page token is a format byte, position, windowStart, and the cursors. Before
// that come pageTokenRetiredTag and the study ID for each of retiredStudies.
const (
	pageTokenFormatVersion = 1
	pageTokenRetiredTag    = 2
	pageTokenHeaderSize    = 1 + 8 + 8
	pageTokenCursorSize    = 4 + 4 + 8
)

// pageToken names a page of an audit.
type pageToken struct {
	// position is that of the audit's first page.
	position uint64
	// windowStart is at or before the position of the window's first event.
	windowStart uint64
	// cursors holds the next contribution of each study that has one left, in
	// study order. It is empty for the first page of a window.
	cursors []contributionCursor
	// retiredStudies are those whose active mandate was retired at position.
	// The ledger forgets that when the mandate ends, and a later window may list it.
	retiredStudies []uint32
}

type contributionCursor struct {
	study, mandateIndex uint32
	version             uint64
}

func (t pageToken) encodeToken() (out []byte) {
	for _, study := range t.retiredStudies {
		out = bigEndian.AppendUint32(append(out, pageTokenRetiredTag), study)
	}
	out = bigEndian.AppendUint64(bigEndian.AppendUint64(append(out, pageTokenFormatVersion), t.position), t.windowStart)
	for _, cursor := range t.cursors {
		out = bigEndian.AppendUint32(bigEndian.AppendUint32(out, cursor.study), cursor.mandateIndex)
		out = bigEndian.AppendUint64(out, cursor.version)
	}
	return out
}

// parsePageToken takes empty data for the first page of an audit at currentPosition.
func parsePageToken(data []byte, currentPosition uint64) (pageToken, error) {
	if len(data) == 0 {
		return pageToken{position: currentPosition}, nil
	}
	var token pageToken
	for ; len(data) > 4 && data[0] == pageTokenRetiredTag; data = data[1+4:] {
		token.retiredStudies = append(token.retiredStudies, bigEndian.Uint32(data[1:]))
	}
	if len(data) < pageTokenHeaderSize || data[0] != pageTokenFormatVersion || (len(data)-pageTokenHeaderSize)%pageTokenCursorSize != 0 {
		return pageToken{}, ErrInvalidPageToken
	}
	token.position, token.windowStart = bigEndian.Uint64(data[1:]), bigEndian.Uint64(data[9:])
	if token.position > currentPosition || token.windowStart > token.position {
		return pageToken{}, ErrInvalidPageToken
	}
	var previousStudy uint32
	for element := range slices.Chunk(data[pageTokenHeaderSize:], pageTokenCursorSize) {
		cursor := contributionCursor{bigEndian.Uint32(element), bigEndian.Uint32(element[4:]), bigEndian.Uint64(element[8:])}
		if cursor.study <= previousStudy {
			return pageToken{}, ErrInvalidPageToken
		}
		token.cursors, previousStudy = append(token.cursors, cursor), cursor.study
	}
	return token, nil
}
