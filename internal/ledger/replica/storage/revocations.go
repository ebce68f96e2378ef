package storage

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// After a rollback of another replica's disk, the majority may lack revocations that this replica has, and that were acknowledged.
// Open saves them before a quarantine or a new leader's entries replace them. Each file is a sequence of size-delimited records.
const (
	revocationDirectoryName = "revocations"
	revocationFileSuffix    = ".records"
	committedFilePrefix     = "committed"
	// maxScannedBytes of a diverged ledger's last records are searched, because the position at which it diverged is unknown.
	maxScannedBytes = 512 << 20
	scanPageLength  = 256
)

func isRevocation(command *v1.Command) bool {
	return command.GetRevocation() != nil || command.GetDeviceRemoval() != nil ||
		command.GetRegistrarRevoke() != nil || command.GetRotateKey() != nil || command.GetRevokeCredential() != nil
}

// isSafeWithoutCommit reports whether command has no effect but to end mandates, and its sender expects
// a late copy, because it is signed or expires. Any other revocation permanently bars a key or an account.
func isSafeWithoutCommit(command *v1.Command) bool {
	revocation := command.GetRegistrarRevoke()
	return command.GetRevocation() != nil || revocation != nil && !revocation.GetClosesAccount() && command.GetValidity().GetExpiryMs() != 0
}

// saveUncommittedRevocations covers the entries whose commit this replica did not record before it stopped.
// Nothing distinguishes an acknowledged one from one that timed out. Each record gets the last committed position.
func (s *Storage) saveUncommittedRevocations(content *raftlog.Content) error {
	var records []*v1.Record
	state := s.ledger.GetState()
	for _, entry := range content.Entries[state.AppliedIndex-content.Base.GetIndex():] {
		decoded, _ := core.DecodeEntry(entry) // RunApplyTask reports the error if the entry commits.
		state.TimeMs = max(state.TimeMs, decoded.TimeMs)
		for _, command := range decoded.Commands {
			if isSafeWithoutCommit(command) {
				records = append(records, &v1.Record{FormatVersion: state.ClusterVersion, Position: state.Position, TimeMs: state.TimeMs, Command: command})
			}
		}
	}
	return s.saveRevocations("uncommitted", records)
}

// saveDivergedRevocations reads the ledger that the previous run passed to MarkDiverged, if any, and closes it again.
func (s *Storage) saveDivergedRevocations() error {
	if !s.hasDivergenceMarker(s.options.Directory) {
		return nil
	}
	defer s.closeData() //nolint:errcheck // The quarantine follows.
	if _, err := s.openData(); isDamage(err) {
		s.options.Logger.Error("the revocations of the diverged ledger are unreadable", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	records, err := listLastRevocations(s.ledger)
	if err != nil {
		s.options.Logger.Error("the earlier revocations of the diverged ledger are unreadable", "error", err)
	}
	return s.saveRevocations(committedFilePrefix, records)
}

// listLastRevocations returns them in position order, also with an error.
func listLastRevocations(ledger *statemachine.Ledger) (revocations []*v1.Record, err error) {
	for position, scannedBytes := ledger.GetState().Position, 0; position > 0 && scannedBytes < maxScannedBytes && err == nil; {
		afterPosition := position - min(position, scanPageLength)
		var records []*v1.Record
		records, err = ledger.ListRecords(afterPosition, position, maxScannedBytes)
		for _, record := range slices.Backward(records) {
			if scannedBytes += proto.Size(record); isRevocation(record.Command) {
				prepareResubmission(record)
				revocations = append(revocations, record)
			}
		}
		position = afterPosition
	}
	slices.Reverse(revocations)
	return revocations, err
}

// prepareResubmission removes the expiries of a committed command, and keeps a key replacement from undoing a later one.
func prepareResubmission(record *v1.Record) {
	command := record.Command
	if command.Validity = nil; command.CodeConditions != nil {
		command.CodeConditions.ExpiryMs = math.MaxInt64
	}
	if rotation := command.GetRotateKey(); rotation != nil {
		rotation.KeyGeneration = record.KeyGeneration
	}
}

// saveRevocations names the file by its hash, so that a repeated start adds no copy. namePrefix orders the resubmission.
func (s *Storage) saveRevocations(namePrefix string, records []*v1.Record) error {
	if len(records) == 0 {
		return nil
	}
	var data bytes.Buffer
	for _, record := range records {
		if _, err := protodelim.MarshalTo(&data, record); err != nil {
			return err
		}
	}
	writer, err := durablevfs.NewFileWriter(s.options.FS, s.options.getPath(revocationDirectoryName))
	if err != nil {
		return err
	}
	return writer.WriteFile(s.options.getPath(revocationDirectoryName, fmt.Sprintf("%s-%x%s", namePrefix, sha256.Sum256(data.Bytes()), revocationFileSuffix)), data.Bytes())
}

// DrainSavedRevocations passes each file of revocations that Open has saved to resubmit, and deletes it unless that fails.
// The ledger usually has them already. isCommitted is false for the records of saveUncommittedRevocations.
func (s *Storage) DrainSavedRevocations(resubmit func(records []*v1.Record, isCommitted bool) error) error {
	names, err := s.options.FS.List(s.options.getPath(revocationDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasSuffix(name, revocationFileSuffix) {
			continue
		}
		path := s.options.getPath(revocationDirectoryName, name)
		records, fileErr := s.readRevocations(path)
		if fileErr == nil {
			fileErr = resubmit(records, strings.HasPrefix(name, committedFilePrefix))
		}
		if fileErr == nil {
			fileErr = s.options.FS.Remove(path)
		}
		err = errors.Join(err, fileErr)
	}
	return err
}

func (s *Storage) readRevocations(path string) (records []*v1.Record, _ error) {
	file, err := s.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	if hash := sha256.Sum256(data); !strings.HasSuffix(path, fmt.Sprintf("%x%s", hash, revocationFileSuffix)) {
		return nil, fmt.Errorf("%s is damaged: its hash is %x", path, hash)
	}
	for reader := bytes.NewReader(data); reader.Len() > 0; {
		record := new(v1.Record)
		if err := protodelim.UnmarshalFrom(reader, record); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		records = append(records, record)
	}
	return records, nil
}
