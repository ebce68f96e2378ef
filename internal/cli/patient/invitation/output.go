package invitation

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/spreadsheet"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// batchSize is the limit of one call.
	batchSize = 1000
	// A status is the last cell, so it marks a whole row.
	statusInvited, statusEnrolled = "invited", "enrolled"
)

// Invitation is the zero value for a patient who has enrolled.
type Invitation struct{ Code, Link, Expires string }

// Summary counts the rows of an output.
type Summary struct {
	InvitedCount int `json:"invited_count"`
	// EnrolledCount patients had enrolled with an earlier code, and got none.
	EnrolledCount int `json:"enrolled_count"`
	// EarlierCount rows were in the output already.
	EarlierCount int `json:"earlier_count"`
	// CancelledCount of the invited patients had an ID in the input, so their earlier codes are cancelled.
	CancelledCount int `json:"cancelled_count"`
}

// ErrBeforeCancellation marks an Issuer's error after which the earlier codes of its patients are unchanged.
var ErrBeforeCancellation = errors.New("cannot issue codes")

// Issuer returns one Invitation for each of at most 1,000 patients.
type Issuer func(patients []protocol.PatientID) ([]Invitation, error)

// CompleteOutput appends to the private file at path each row of the list that it lacks, and calls advance as rows
// are done. A code has no effect until a patient gets it, so a later call can issue those that an interruption has lost.
func (l *List) CompleteOutput(path string, issue Issuer, advance func(rowCount int)) (summary Summary, err error) {
	file, err := durable.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(filepath.Dir(path))) }()
	if err := durable.CheckOutputOwner(file); err != nil {
		return summary, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return summary, fmt.Errorf("lock %s, which another command may be writing: %w", path, err)
	}
	pending, err := l.resumeOutput(file)
	if err != nil {
		return summary, fmt.Errorf("%s is not an unchanged output for this list: %w\n"+
			"If it has invitations, undo the change to it or to the list, and their codes stay valid. Otherwise name another file with --output.\n"+
			"Passing it as the input, with any new rows, also keeps the patients' IDs, but cancels their unused codes, so you must send all the new ones", path, err)
	}
	summary.EarlierCount = len(l.rows) - len(pending)
	advance(summary.EarlierCount)
	for batch := range slices.Chunk(pending, batchSize) {
		if err := appendBatch(file, batch, issue, &summary); err != nil {
			if l.IsRenewal && !errors.Is(err, ErrBeforeCancellation) {
				err = fmt.Errorf("%w\nThe earlier codes of %d rows may be cancelled, and they have no new ones yet", err, len(batch))
			}
			if l.IsRenewal && summary.EarlierCount+summary.InvitedCount > 0 {
				err = fmt.Errorf("%w\nThe earlier codes of the rows in %s are cancelled, so send its codes", err, path)
			}
			return summary, fmt.Errorf("%w\nRun the same command again to continue %s", err, path)
		}
		advance(len(batch))
	}
	return summary, nil
}

func appendBatch(file *os.File, batch []row, issue Issuer, summary *Summary) error {
	patients := make([]protocol.PatientID, len(batch))
	for i := range batch {
		patients[i] = batch[i].patient
	}
	invitations, err := issue(patients)
	if err != nil {
		return err
	}
	records := make([][]string, len(batch))
	for i, invitation := range invitations {
		status, count := statusInvited, &summary.InvitedCount
		if invitation.Code == "" {
			status, count = statusEnrolled, &summary.EnrolledCount
		} else if batch[i].hasEarlierID {
			summary.CancelledCount++
		}
		*count++
		records[i] = slices.Concat(batch[i].cells, []string{patients[i].String(), invitation.Code, invitation.Link, invitation.Expires, status})
	}
	_, err = file.Write(encodeRecords(records...))
	return err
}

func encodeRecords(records ...[]string) []byte {
	var buffer bytes.Buffer
	_ = csv.NewWriter(&buffer).WriteAll(records) // A buffer returns no error.
	return buffer.Bytes()
}

// resumeOutput returns the rows that file lacks, and leaves it ending with a whole line. It changes no foreign file.
func (l *List) resumeOutput(file *os.File) ([]row, error) {
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	header := append([]byte(spreadsheet.ByteOrderMark), encodeRecords(slices.Concat(l.header, addedColumns))...)
	if missing, isCutShort := bytes.CutPrefix(header, data); isCutShort {
		_, err := file.Write(missing)
		return l.rows, err
	}
	if !bytes.HasPrefix(data, header) {
		return nil, errors.New("line 1 differs")
	}
	// Escaped cells have no line break, so each line is a row.
	size, lineEnding := bytes.LastIndexByte(data, '\n')+1, ""
	if bytes.HasSuffix(data, []byte("Z,"+statusInvited)) || bytes.HasSuffix(data, []byte(",,,"+statusEnrolled)) {
		size, lineEnding = len(data), "\n"
	}
	pending, err := l.omitWrittenRows(data[len(spreadsheet.ByteOrderMark):size])
	if err == nil {
		err = file.Truncate(int64(size))
	}
	if err == nil {
		_, err = file.WriteString(lineEnding)
	}
	return pending, err
}

// omitWrittenRows refuses a row that the list lacks, because a changed identifier would give its patient a second account.
func (l *List) omitWrittenRows(output []byte) ([]row, error) {
	records, err := csv.NewReader(bytes.NewReader(output)).ReadAll()
	if err != nil {
		return nil, err
	}
	isPending := make(map[string]bool, len(l.rows))
	for _, listed := range l.rows {
		isPending[listed.cells[l.keyIndex]] = true
	}
	for i, record := range records[1:] {
		if !isPending[record[l.keyIndex]] {
			return nil, fmt.Errorf("line %d has %.40q, which is repeated or not in the list", i+2, record[l.keyIndex])
		}
		delete(isPending, record[l.keyIndex])
	}
	return slices.DeleteFunc(slices.Clone(l.rows), func(listed row) bool { return !isPending[listed.cells[l.keyIndex]] }), nil
}
