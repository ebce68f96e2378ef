package accesslog

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// pageBytes of one file are scanned for a page, which bounds both its time and its size.
const pageBytes = 2 << 20

// ErrInvalidPageToken means that ReadPage did not issue the request's token.
var ErrInvalidPageToken = errors.New("page_token is not that of an earlier response")

// cursor is the start of a line in a numbered file, which may have been deleted since.
type cursor struct {
	FileNumber, Offset uint64
	// FollowsDeletion makes the next numbered file report that earlier ones were deleted.
	FollowsDeletion bool
}

// ReadPage returns the next entries that match the request, oldest first. It ignores the request's role.
func (l *Log) ReadPage(request *fedfencev1.ListAccessesRequest) (*fedfencev1.ListAccessesResponse, error) {
	var next cursor
	if token := request.GetPageToken(); len(token) > 0 {
		if _, err := binary.Decode(token, binary.BigEndian, &next); err != nil || int64(next.Offset) < 0 {
			return nil, ErrInvalidPageToken
		}
	}
	_ = l.WriteEntries() // A full disk must not hide the earlier entries, and the next SyncEntries reports it.
	scan := pageScan{request: request, page: new(fedfencev1.ListAccessesResponse)}
	source, err := l.openPageSource(next)
	if err != nil || source.file == nil {
		return scan.page, err
	}
	defer source.file.Close()
	if source.isRetained {
		next, err = scan.scanRetainedFile(source, next)
	} else {
		next, err = scan.scanNumberedFile(source, next)
	}
	if err == nil && next != (cursor{}) {
		scan.page.NextPageToken, err = binary.Append(nil, binary.BigEndian, next)
	}
	return scan.page, err
}

// pageSource is the file with the first line at or after a cursor. nextNumber is that of the following file, or 0.
type pageSource struct {
	file               *os.File
	number, nextNumber uint64
	isRetained         bool
}

// openPageSource excludes a concurrent rotation. It returns no file at the end of the log.
func (l *Log) openPageSource(start cursor) (source pageSource, err error) {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	if source.number, err = l.findRetainedNumber(); err != nil {
		return source, err
	}
	if source.isRetained = source.number > 0 && start.FileNumber <= source.number; source.isRetained {
		source.file, err = os.Open(l.getRetainedPath(source.number))
		return source, err
	}
	numbers, err := l.ListFileNumbers()
	index, _ := slices.BinarySearch(numbers, start.FileNumber)
	if err != nil || index == len(numbers) {
		return source, err
	}
	source.number, source.nextNumber = numbers[index], append(numbers, 0)[index+1]
	source.file, err = os.Open(l.getPath(source.number))
	return source, err
}

type pageScan struct {
	request *fedfencev1.ListAccessesRequest
	page    *fedfencev1.ListAccessesResponse
	// followsDeletion is set until the first entry after deleted files is found.
	followsDeletion bool
}

// scanNumberedFile returns the cursor of the next page, or the zero value.
func (s *pageScan) scanNumberedFile(source pageSource, start cursor) (cursor, error) {
	if source.number != start.FileNumber {
		start = cursor{FileNumber: source.number, FollowsDeletion: source.number > 1}
	}
	s.followsDeletion = start.FollowsDeletion
	scannedBytes := 0
	err := scanLines(source.file, int64(start.Offset), func(line []byte) bool {
		scannedBytes += len(line)
		s.addLine(line)
		return scannedBytes < pageBytes
	})
	if scannedBytes < pageBytes {
		return cursor{FileNumber: source.nextNumber}, err
	}
	return cursor{FileNumber: source.number, Offset: start.Offset + uint64(scannedBytes)}, err
}

// scanRetainedFile skips the lines whose origin precedes start, and returns the cursor of the next page.
func (s *pageScan) scanRetainedFile(source pageSource, start cursor) (cursor, error) {
	next := cursor{FileNumber: source.number + 1, FollowsDeletion: true}
	startOrigin, scannedBytes := fmt.Appendf(nil, originFormat, start.FileNumber, start.Offset), 0
	err := scanLines(source.file, 0, func(line []byte) bool {
		origin := line[:min(originBytes, len(line))]
		if scannedBytes == 0 && bytes.Compare(origin, startOrigin) < 0 {
			return true
		}
		if scannedBytes >= pageBytes && bytes.Compare(origin, startOrigin) > 0 {
			var parsed cursor
			if _, err := fmt.Sscanf(string(origin), originFormat, &parsed.FileNumber, &parsed.Offset); err == nil {
				next = parsed
				return false
			}
		}
		scannedBytes += len(line)
		s.addLine(line[len(origin):])
		return true
	})
	return next, err
}

// scanLines calls visitLine for each line from offset, until that returns false.
func scanLines(file *os.File, offset int64, visitLine func(line []byte) bool) error {
	reader := bufio.NewReaderSize(io.NewSectionReader(file, offset, math.MaxInt64), 64<<10)
	for {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, io.EOF) { // A line without an end may still be written.
			return nil
		} else if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
		if !visitLine(line) {
			return nil
		}
	}
}

func (s *pageScan) addLine(line []byte) {
	// Parsing costs far more than this search. It shows in the count of damaged lines and in the response time
	// whether a line contains the text, so it serves only the filter of callers who may read whole lines.
	if !s.followsDeletion && !bytes.Contains(line, []byte(s.request.GetPatientId())) {
		return
	}
	entry := new(fedfencev1.Access)
	if (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(line, entry) != nil {
		s.page.DamagedLineCount++
		return
	}
	if s.followsDeletion {
		s.page.RetainedFromMs, s.followsDeletion = entry.GetTimeMs(), false
	}
	if matchesRequest(entry, s.request) {
		s.page.Accesses = append(s.page.Accesses, entry)
	}
}

func matchesRequest(entry *fedfencev1.Access, request *fedfencev1.ListAccessesRequest) bool {
	matchesText := func(filter, text string) bool { return filter == "" || filter == text }
	return entry.GetTimeMs() >= request.GetFromMs() && (request.GetToMs() == 0 || entry.GetTimeMs() < request.GetToMs()) &&
		matchesText(request.GetReader(), entry.GetReader()) && matchesText(request.GetResource(), entry.GetResource()) &&
		matchesText(request.GetPatientId(), entry.GetPatientId())
}
