package display

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// RetiredKeyNotice describes the key of a file that was signed before a rotation.
const RetiredKeyNotice = "retired, and possibly stolen. 'fedfence ledger checkpoint --since FILE' proves the file with the current key"

// DocumentRecord describes a verified file.
type DocumentRecord struct {
	File     command.UserText `json:"file"`
	Type     string           `json:"type"`
	TreeSize uint64           `json:"tree_size"`
	RootHash string           `json:"root_hash"`
	Receipt  *provenRecord    `json:"receipt"`
	Replay   *audit.Summary   `json:"replay"`
	// HasRetiredKey is set if a rotation has replaced the key that signed the file.
	HasRetiredKey bool `json:"retired_key"`
}

type provenRecord struct {
	Kind         string              `json:"kind"`
	Position     uint64              `json:"position"`
	TimeMs       int64               `json:"time_ms"`
	PatientID    string              `json:"patient_id"`
	StudyName    command.UserText    `json:"study_name"`
	Granted      *provenGrant        `json:"granted"`
	Ended        []MandateReference  `json:"ended"`
	LastVersions []LastVersionRecord `json:"last_versions"`
	Published    *ProvenVersion      `json:"published"`
	DeviceKey    string              `json:"device_key,omitempty"`
	// Cosigning is nil in an exchange without a witness.
	Cosigning *protocol.Cosigning `json:"cosigning"`
}

type provenGrant struct {
	MandateReference
	protocol.Scope
	ExpiryMs int64 `json:"expiry_ms"`
	// Terms is nil for a grant of format 1, which signed only the scope.
	Terms *TermsRecord `json:"terms"`
}

type LastVersionRecord struct {
	StudyID   uint32           `json:"study_id"`
	StudyName command.UserText `json:"study_name"`
	Version   uint64           `json:"version"`
}

type ProvenVersion struct {
	StudyID   uint32 `json:"study_id"`
	Version   uint64 `json:"version"`
	ModelHash string `json:"model_hash"`
	// ManifestCommitment is empty for version 0 and for a rollback.
	ManifestCommitment string `json:"manifest_commitment"`
}

func NewDocumentRecord(path command.UserText, document *audit.Document) DocumentRecord {
	record := DocumentRecord{File: path, Type: "checkpoint", TreeSize: document.Checkpoint.Size, RootHash: hex.EncodeToString(document.Checkpoint.Root[:])}
	record.HasRetiredKey = document.HasRetiredKey()
	if document.IsExport() {
		record.Type = "export"
	} else if document.Receipt != nil {
		record.Type, record.Receipt = "receipt", newProvenRecord(document.Receipt)
	}
	return record
}

func newProvenRecord(receipt *audit.Receipt) *provenRecord {
	record, signed := receipt.Record, receipt.Record.GetCommand()
	message := signed.ProtoReflect()
	proven := &provenRecord{
		Kind:     string(message.WhichOneof(message.Descriptor().Oneofs().ByName("kind")).Name()),
		Position: record.GetPosition(), TimeMs: record.GetTimeMs(), StudyName: command.UserText(receipt.StudyName), Cosigning: receipt.Cosigning,
		Ended: command.ConvertValues(record.GetEnded(), NewMandateReference),
		LastVersions: command.ConvertValues(receipt.LastVersions, func(last *fedfencev1.LastVersion) LastVersionRecord {
			return LastVersionRecord{last.GetStudyId(), command.UserText(last.GetStudyName()), last.GetVersion()}
		}),
	}
	if signed.GetRegistrarRevoke().GetClosesAccount() {
		proven.Kind = "account_closure"
	}
	if receipt.Patient != (protocol.PatientID{}) {
		proven.PatientID = receipt.Patient.String()
	}
	switch payload := receipt.Payload.(type) {
	case *protocol.DeviceLink:
		proven.DeviceKey = protocol.FormatDeviceKey(payload.Key)
	case *protocol.DeviceRemoval:
		proven.DeviceKey = protocol.FormatDeviceKey(payload.Key)
	}
	if grant, ok := receipt.Payload.(*protocol.Grant); ok {
		proven.Granted = &provenGrant{NewMandateReference(record.GetGranted()), grant.Scope, grant.ExpiryMs, nil}
		if receipt.Terms != nil {
			proven.Granted.Terms = new(newTermsRecord(receipt.Terms, 0, grant.TermsHash))
		}
	} else if publish := signed.GetPublish(); publish != nil {
		proven.Published = &ProvenVersion{
			publish.GetStudyId(), publish.GetParentVersion() + 1, hex.EncodeToString(publish.GetModelHash()), hex.EncodeToString(receipt.LeafHash[:]),
		}
	} else if rollback := signed.GetRollback(); rollback != nil {
		proven.Published = &ProvenVersion{rollback.GetStudyId(), record.GetVersion(), hex.EncodeToString(rollback.GetModelHash()), ""}
	} else if create := signed.GetCreateStudy(); create != nil {
		proven.Published = &ProvenVersion{record.GetStudyId(), 0, hex.EncodeToString(create.GetModelHash()), ""}
	}
	return proven
}

func PrintDocument(cmd *cobra.Command, record DocumentRecord) error {
	return command.PrintResult(cmd, record, func(writer io.Writer) {
		fmt.Fprintf(writer, "File:\t%s (%s)\nCheckpoint:\t%d records, root hash %s\n", record.File, record.Type, record.TreeSize, record.RootHash)
		if record.HasRetiredKey {
			fmt.Fprintln(writer, "Key:\t"+RetiredKeyNotice)
		}
		if replay := record.Replay; replay != nil {
			fmt.Fprintf(writer, "Verified:\t%d signatures, %d versions, %d contributions\n", replay.SignatureCount, replay.VersionCount, replay.ContributionCount)
			if replay.RestoreCount > 0 {
				fmt.Fprintf(writer, "Restores:\t%d, each of which may have lost later records\n", replay.RestoreCount)
			}
			PrintBenchmarkNotice(writer, replay.IsBenchmarkCluster)
		}
		if record.Receipt != nil {
			record.Receipt.printText(writer)
		}
	})
}

func (p *provenRecord) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Proves:\t%s at position %d, %s\n", p.Kind, p.Position, command.FormatTime(p.TimeMs))
	if p.Cosigning != nil {
		printCosigning(writer, p.Cosigning)
	}
	if p.DeviceKey != "" {
		fmt.Fprintf(writer, "Device:\t%s\n", p.DeviceKey)
	} else {
		fmt.Fprintf(writer, "Study:\t%s\n", cmp.Or(p.StudyName, "(all)"))
	}
	if p.PatientID != "" {
		fmt.Fprintf(writer, "Patient:\t%s\nMandates ended:\t%d\n", p.PatientID, len(p.Ended))
	}
	switch grant, version := p.Granted, p.Published; {
	case grant != nil && grant.Terms != nil:
		fmt.Fprintf(writer, "Mandate:\t%d, until %s\n", grant.MandateIndex, command.FormatTime(grant.ExpiryMs))
		grant.Terms.PrintAllLanguages(writer)
	case grant != nil:
		fmt.Fprintf(writer, "Mandate:\t%d, until %s\nPurpose:\t%s\nData fields:\t%s\nCompensation:\t%s per included update\n",
			grant.MandateIndex, command.FormatTime(grant.ExpiryMs), grant.Purpose, command.JoinValues(grant.Fields), command.FormatMoney(grant.Compensation, grant.Currency))
	case version != nil:
		fmt.Fprintf(writer, "Version:\t%d, SHA-256 %s\n", version.Version, version.ModelHash)
		if version.ManifestCommitment != "" {
			fmt.Fprintf(writer, "Manifest commitment:\t%s\n", version.ManifestCommitment)
		}
	case p.Kind != "key_authorization" && p.Kind != "device_link":
		command.PrintSection(writer, "Last version that includes the patient", "STUDY\tVERSION", p.LastVersions, func(last LastVersionRecord) string {
			if last.Version == 0 {
				return fmt.Sprintf("%s\tnone", last.StudyName)
			}
			return fmt.Sprintf("%s\t%d", last.StudyName, last.Version)
		})
		fmt.Fprintf(writer, "\n%s\n", RevocationNotice)
	}
}

type MandateReference struct {
	StudyID      uint32 `json:"study_id"`
	MandateIndex uint32 `json:"mandate_index"`
}

func NewMandateReference(mandate *fedfencev1.MandateRef) MandateReference {
	return MandateReference{StudyID: mandate.GetStudyId(), MandateIndex: mandate.GetIndex()}
}

const RevocationNotice = "Revocation stops future contributions. It does not erase model versions that are already published."
