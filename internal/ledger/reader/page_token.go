package reader

import (
	"encoding/binary"
	"slices"
)

// An encoded page token is a format byte, position, windowStart, and the cursors. Before
// that may come pageTokenStateTag and a firstPageState.
const (
	pageTokenFormatVersion = 1
	pageTokenStateTag      = 2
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
	// state is nil in an audit of one window, and at the initial cluster version, whose replicas cannot parse it.
	state *firstPageState
}

type contributionCursor struct {
	study, mandateIndex uint32
	version             uint64
}

func (t pageToken) encodeToken() (out []byte) {
	if t.state != nil {
		out = t.state.appendEncoding(append(out, pageTokenStateTag))
	}
	out = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(out, pageTokenFormatVersion), t.position), t.windowStart)
	for _, cursor := range t.cursors {
		out = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(out, cursor.study), cursor.mandateIndex)
		out = binary.BigEndian.AppendUint64(out, cursor.version)
	}
	return out
}

// parsePageToken takes empty data for the first page of an audit at currentPosition.
func parsePageToken(data []byte, currentPosition uint64) (pageToken, error) {
	if len(data) == 0 {
		return pageToken{position: currentPosition}, nil
	}
	var token pageToken
	if data[0] == pageTokenStateTag {
		token.state, data = parseFirstPageState(data[1:])
	}
	if len(data) < pageTokenHeaderSize || data[0] != pageTokenFormatVersion || (len(data)-pageTokenHeaderSize)%pageTokenCursorSize != 0 {
		return pageToken{}, ErrInvalidPageToken
	}
	token.position, token.windowStart = binary.BigEndian.Uint64(data[1:]), binary.BigEndian.Uint64(data[9:])
	if token.position > currentPosition || token.windowStart > token.position {
		return pageToken{}, ErrInvalidPageToken
	}
	var previousStudy uint32
	for element := range slices.Chunk(data[pageTokenHeaderSize:], pageTokenCursorSize) {
		cursor := contributionCursor{binary.BigEndian.Uint32(element), binary.BigEndian.Uint32(element[4:]), binary.BigEndian.Uint64(element[8:])}
		if cursor.study <= previousStudy {
			return pageToken{}, ErrInvalidPageToken
		}
		token.cursors, previousStudy = append(token.cursors, cursor), cursor.study
	}
	return token, nil
}
