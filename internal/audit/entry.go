package audit

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The format version of a record is the cluster version at which it was applied.
const (
	firstFormatVersion = 1
	// reviewFormatVersion adds signed terms, review and privacy budgets.
	reviewFormatVersion = 2
	quotaFormatVersion  = 3
	// archiveFormatVersion is the latest.
	archiveFormatVersion = 4
)

// PositionError names the first position at which a ledger is wrong.
type PositionError struct {
	Position uint64
	Err      error
}

func (e *PositionError) Error() string { return fmt.Sprintf("position %d: %v", e.Position, e.Err) }

func (e *PositionError) Unwrap() error { return e.Err }

// Entry is a well-formed record with its parsed parts.
type Entry struct {
	Record *fedfencev1.Record
	// Patient is zero unless the record concerns one patient.
	Patient protocol.PatientID
	// StudyID is that of a grant or revocation. It is protocol.AllStudies for a
	// registrar's revocation, a key rotation, and every other kind of record.
	StudyID uint32
	// Payload is nil unless the patient signed the record.
	Payload protocol.Payload
	// cluster is the ID that a payload names, or that a restore replaces.
	cluster protocol.ClusterID
}

// getSignedPayload returns nil unless the patient signed the record.
func (e Entry) getSignedPayload() *fedfencev1.SignedPayload {
	return statemachine.GetSignedWrite(e.Record.GetCommand())
}

// IsRevocation reports whether the record is a revocation, a device removal, a key rotation or a restore.
func (e Entry) IsRevocation() bool {
	command := e.Record.GetCommand()
	return command.GetRevocation() != nil || command.GetDeviceRemoval() != nil || command.GetRegistrarRevoke() != nil || command.GetRotateKey() != nil || command.GetRestore() != nil
}

// affectsStudy requires IsRevocation.
func (e Entry) affectsStudy(studyID uint32) bool {
	if e.Record.GetCommand().GetDeviceRemoval() != nil {
		return slices.ContainsFunc(e.Record.GetEnded(), func(ended *fedfencev1.MandateRef) bool { return ended.GetStudyId() == studyID })
	}
	return e.StudyID == studyID || e.StudyID == protocol.AllStudies
}

// parseEntry makes the checks that need no earlier record.
func parseEntry(position uint64, leaf []byte) (entry Entry, err error) {
	entry.Record = new(fedfencev1.Record)
	if err := proto.Unmarshal(leaf, entry.Record); err != nil {
		return entry, fmt.Errorf("parse record: %w", err)
	}
	if version := entry.Record.GetFormatVersion(); version < firstFormatVersion || version > archiveFormatVersion {
		return entry, fmt.Errorf("record has format_version %d, expected %d to %d", version, firstFormatVersion, archiveFormatVersion)
	}
	if actual := entry.Record.GetPosition(); actual != position {
		return entry, fmt.Errorf("found the record of position %d instead: records were removed, inserted or reordered", actual)
	}
	if command := entry.Record.GetCommand(); command != nil && entry.Record.GetFormatVersion() == firstFormatVersion {
		statemachine.ClearLaterFields(command)
	}
	if version := entry.Record.GetFormatVersion(); version < archiveFormatVersion && statemachine.SubmitsTypedColumns(entry.Record.GetCommand()) {
		return entry, fmt.Errorf("record has terms of format 2 and format_version %d, expected at least %d", version, archiveFormatVersion)
	}
	if signed := entry.getSignedPayload(); signed != nil {
		if entry.Payload, err = protocol.ParsePayload(signed.GetPayload()); err != nil {
			return entry, err
		}
		entry.Patient, entry.cluster = entry.Payload.GetHeader().Patient, entry.Payload.GetHeader().Cluster
	} else {
		entry.Patient, _ = statemachine.GetPatient(entry.Record.GetCommand())
		copy(entry.cluster[:], entry.Record.GetCommand().GetRestore().GetPreviousClusterId())
	}
	switch payload := entry.Payload.(type) {
	case *protocol.Grant:
		entry.StudyID = payload.Study
	case *protocol.NamedRevocation:
		entry.StudyID = entry.Record.GetRevokedStudyId()
	case *protocol.Revocation:
		entry.StudyID = payload.Study
	}
	if rejection := statemachine.ValidateCommand(entry.cluster, entry.Record.GetCommand()); rejection != nil {
		return entry, errors.New(rejection.GetMessage())
	}
	return entry, nil
}
