package accesslog

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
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

// cursor is the start of a line.
type cursor struct {
	FileNumber, Offset uint64
	// IsRetained selects the retained file of FileNumber, which precedes the numbered files.
	IsRetained bool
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
	page := new(fedfencev1.ListAccessesResponse)
	numbers, err := l.ListFileNumbers()
	retainedNumber, retainedErr := l.findRetainedNumber()
	// A file remains for a moment after its entries are retained.
	numbers = slices.DeleteFunc(numbers, func(number uint64) bool { return number <= retainedNumber })
	index, exists := slices.BinarySearch(numbers, next.FileNumber)
	if err = errors.Join(err, retainedErr); err != nil || index == len(numbers) {
		return page, err
	}
	if retainedNumber > 0 && (next == cursor{} || next.IsRetained && next.FileNumber == retainedNumber) {
		return l.readRetainedPage(request, cursor{retainedNumber, next.Offset, true})
	}
	if !exists {
		next = cursor{FileNumber: numbers[index]}
	}
	scan := pageScan{request: request, page: page, followsDeletion: !exists && next.FileNumber > 1}
	scannedBytes, err := scan.scanFile(l.getPath(next.FileNumber), int64(next.Offset))
	if err != nil {
		return nil, err
	}
	if next.Offset += uint64(scannedBytes); scannedBytes < pageBytes {
		if index+1 == len(numbers) {
			return page, nil
		}
		next = cursor{FileNumber: numbers[index+1]}
	}
	page.NextPageToken, err = binary.Append(nil, binary.BigEndian, next)
	return page, err
}

// readRetainedPage ends with a cursor in the deleted file, so that the next page reports the deletion.
func (l *Log) readRetainedPage(request *fedfencev1.ListAccessesRequest, next cursor) (*fedfencev1.ListAccessesResponse, error) {
	scan := pageScan{request: request, page: new(fedfencev1.ListAccessesResponse)}
	scannedBytes, err := scan.scanFile(l.getRetainedPath(next.FileNumber), int64(next.Offset))
	if err != nil {
		return nil, err
	}
	next.Offset, next.IsRetained = next.Offset+uint64(scannedBytes), scannedBytes >= pageBytes
	scan.page.NextPageToken, err = binary.Append(nil, binary.BigEndian, next)
	return scan.page, err
}

type pageScan struct {
	request *fedfencev1.ListAccessesRequest
	page    *fedfencev1.ListAccessesResponse
	// followsDeletion is set until the first entry after deleted files is found.
	followsDeletion bool
}

// scanFile scans fewer than pageBytes only at the end of the file.
func (s *pageScan) scanFile(path string, offset int64) (scannedBytes int, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	reader := bufio.NewReaderSize(io.NewSectionReader(file, offset, math.MaxInt64), 64<<10)
	for scannedBytes < pageBytes {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, io.EOF) { // A line without an end may still be written.
			break
		} else if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return 0, err
		}
		scannedBytes += len(line)
		s.addLine(line)
	}
	return scannedBytes, nil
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
