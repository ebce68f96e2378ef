package patient

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newPatientAuditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit {IDENTITY_FILE | --patient PATIENT_ID}",
		Short: "List a patient's mandates, terms, revocations, contributions, earnings and spent privacy",
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return RunWithSubject(cmd, arguments, func(ctx context.Context, subject AuditSubject) error {
				audit, err := subject.GetAudit(ctx)
				if err != nil {
					return err
				}
				record := NewAuditRecord(subject.ID, audit)
				record.language, record.SpentIsLowerBound = display.GetLanguage(cmd), slices.ContainsFunc(audit.GetRevocations(), (*fedfencev1.AuditRevocation).GetLacksCharges)
				for i, study := range audit.GetStudies() {
					if err := record.Studies[i].addTerms(study, record.Mandates); err != nil {
						return err
					}
				}
				return command.PrintResult(cmd, record, record.PrintText)
			})
		},
	}
	AddSubjectFlag(cmd)
	display.AddLanguageFlag(cmd)
	return cmd
}

type AuditRecord struct {
	PatientID     protocol.PatientID      `json:"patient_id"`
	Position      uint64                  `json:"position"`
	KeyGeneration uint32                  `json:"key_generation"`
	Mandates      []AuditMandateRecord    `json:"mandates"`
	Revocations   []AuditRevocationRecord `json:"revocations"`
	Contributions []contributionRecord    `json:"contributions"`
	Studies       []auditStudyRecord      `json:"studies"`
	// ClosureTimeMs is 0 for an open account.
	ClosureTimeMs int64 `json:"closure_time_ms"`
	// AuthorizedKeys are those of recovery codes.
	AuthorizedKeys []authorizedKeyRecord `json:"authorized_keys"`
	Devices        []deviceRecord        `json:"devices"`
	// The embedded totals are over all studies.
	SpendingRecord
	// SpentIsLowerBound is set after a restore before cluster version 4, which lost the charges that followed its backup.
	SpentIsLowerBound bool             `json:"spent_is_lower_bound"`
	BenchmarkCluster  bool             `json:"benchmark_cluster"`
	Notice            command.UserText `json:"notice"`

	language string
}

type AuditMandateRecord struct {
	display.MandateReference
	StudyName command.UserText `json:"study_name"`
	State     string           `json:"state"`
	protocol.Scope
	ExpiryMs          int64    `json:"expiry_ms"`
	DeviceKeys        []string `json:"device_keys"`
	GrantPosition     uint64   `json:"grant_position"`
	GrantTimeMs       int64    `json:"grant_time_ms"`
	EndPosition       uint64   `json:"end_position"`
	ContributionCount uint64   `json:"contribution_count"`
	Earned            uint64   `json:"earned"`
	TermsVersion      uint32   `json:"terms_version"`
	// TermsHash is empty for a grant of format 1, which signed only the scope.
	TermsHash string `json:"terms_hash"`
	Coverage  string `json:"coverage"`
}

type AuditRevocationRecord struct {
	Kind     string                     `json:"kind"`
	StudyID  uint32                     `json:"study_id"`
	Position uint64                     `json:"position"`
	TimeMs   int64                      `json:"time_ms"`
	Ended    []display.MandateReference `json:"ended"`
}

type authorizedKeyRecord struct {
	PublicKey     string `json:"public_key"`
	KeyGeneration uint32 `json:"key_generation"`
	Position      uint64 `json:"position"`
	TimeMs        int64  `json:"time_ms"`
}

type deviceRecord struct {
	// DeviceKey has its checksum.
	DeviceKey       string `json:"device_key"`
	LinkPosition    uint64 `json:"link_position"`
	RemovalPosition uint64 `json:"removal_position"`
}

type contributionRecord struct {
	display.MandateReference
	Version        uint64 `json:"version"`
	PinnedPosition uint64 `json:"pinned_position"`
	PublishTimeMs  int64  `json:"publish_time_ms"`
	Compensation   uint64 `json:"compensation"`
	Currency       string `json:"currency"`
	Charge         uint64 `json:"charge"`
}

// NewAuditRecord leaves the terms of each study to addTerms.
func NewAuditRecord(patient protocol.PatientID, audit *fedfencev1.GetAuditResponse) AuditRecord {
	record := AuditRecord{
		BenchmarkCluster: audit.GetCluster().GetBenchmark(), Studies: command.ConvertValues(audit.GetStudies(), newAuditStudyRecord),
		PatientID: patient, Position: audit.GetPosition(), KeyGeneration: audit.GetKeyGeneration(), Notice: command.UserText(audit.GetNotice()),
		ClosureTimeMs: audit.GetClosureTimeMs(),
		Mandates: command.ConvertValues(audit.GetMandates(), func(m *fedfencev1.AuditMandate) AuditMandateRecord {
			return AuditMandateRecord{
				MandateReference: display.NewMandateReference(m.GetMandate()), StudyName: command.UserText(m.GetStudyName()),
				State: command.FormatEnum(m.GetState(), "MANDATE_STATE_"), Scope: consent.ConvertScopeFromProto(m.GetScope()), ExpiryMs: m.GetExpiryMs(),
				DeviceKeys: command.ConvertValues(m.GetDeviceKeys(), hex.EncodeToString), GrantPosition: m.GetGrantPosition(), GrantTimeMs: m.GetGrantTimeMs(),
				EndPosition: m.GetEndPosition(), ContributionCount: m.GetContributionCount(), Earned: m.GetEarned(),
				TermsVersion: m.GetTermsVersion(), TermsHash: hex.EncodeToString(m.GetTermsHash()), Coverage: command.FormatEnum(m.GetCoverage(), "COVERAGE_"),
			}
		}),
		Revocations: command.ConvertValues(audit.GetRevocations(), func(r *fedfencev1.AuditRevocation) AuditRevocationRecord {
			return AuditRevocationRecord{
				Kind: command.FormatEnum(r.GetKind(), "REVOCATION_KIND_"), StudyID: r.GetStudyId(), Position: r.GetPosition(),
				TimeMs: r.GetTimeMs(), Ended: command.ConvertValues(r.GetEnded(), display.NewMandateReference),
			}
		}),
		AuthorizedKeys: command.ConvertValues(audit.GetAuthorizedKeys(), func(k *fedfencev1.AuthorizedKey) authorizedKeyRecord {
			return authorizedKeyRecord{hex.EncodeToString(k.GetPublicKey()), k.GetKeyGeneration(), k.GetPosition(), k.GetTimeMs()}
		}),
		Devices: command.ConvertValues(audit.GetDevices(), func(d *fedfencev1.AuditDevice) deviceRecord {
			return deviceRecord{protocol.FormatDeviceKey(d.GetPublicKey()), d.GetLinkPosition(), d.GetRemovalPosition()}
		}),
		Contributions: command.ConvertValues(audit.GetContributions(), func(c *fedfencev1.Contribution) contributionRecord {
			return contributionRecord{
				MandateReference: display.NewMandateReference(c.GetMandate()), Version: c.GetVersion(), PinnedPosition: c.GetPinnedPosition(),
				PublishTimeMs: c.GetPublishTimeMs(), Compensation: c.GetCompensation(), Currency: c.GetCurrency(), Charge: c.GetCharge(),
			}
		}),
	}
	for _, study := range record.Studies {
		record.SpendingRecord = newSpendingRecord(record.Spent + study.Spent)
	}
	return record
}

func (a AuditRecord) PrintText(writer io.Writer) {
	studyNames := map[uint32]command.UserText{protocol.AllStudies: "(all)"}
	for _, m := range a.Mandates {
		studyNames[m.StudyID] = m.StudyName
	}
	getStudyName := func(id uint32) command.UserText { return cmp.Or(studyNames[id], command.UserText(fmt.Sprint(id))) }

	fmt.Fprintf(writer, "Audit of patient %s, key generation %d, complete through position %d\n", a.PatientID, a.KeyGeneration, a.Position)
	if a.ClosureTimeMs != 0 {
		fmt.Fprintf(writer, "The account was closed at %s, and can grant no mandate.\n", command.FormatTime(a.ClosureTimeMs))
	}
	command.PrintSection(writer, "Mandates", "STUDY\tMANDATE\tSTATE\tPOSITION\tEXPIRES\tCONTRIBUTIONS\tEARNED\tTERMS\tPURPOSE\tDATA FIELDS", a.Mandates, func(m AuditMandateRecord) string {
		return fmt.Sprintf("%s\t%d\t%s\t%d\t%s\t%d\t%s\t%d\t%s\t%s", m.StudyName, m.MandateIndex, m.State, m.GrantPosition, command.FormatTime(m.ExpiryMs),
			m.ContributionCount, command.FormatMoney(m.Earned, m.Currency), m.TermsVersion, command.UserText(m.Purpose), command.JoinValues(m.Fields))
	})
	for _, m := range a.Mandates {
		switch m.Coverage {
		case "signature_required":
			fmt.Fprintf(writer, "Not contributing to %s until you sign again: its terms have changed.\n", m.StudyName)
		case "excluded":
			fmt.Fprintf(writer, "Not contributing to %s: you are excluded, also if you sign again. You keep what you earned.\n", m.StudyName)
		case "budget_exhausted":
			fmt.Fprintf(writer, "Not contributing to %s: your privacy budget is spent.\n", m.StudyName)
		}
	}
	command.PrintSection(writer, "Revocations", "STUDY\tBY\tPOSITION\tTIME\tMANDATES ENDED", a.Revocations, func(r AuditRevocationRecord) string {
		return fmt.Sprintf("%s\t%s\t%d\t%s\t%d", getStudyName(r.StudyID), r.Kind, r.Position, command.FormatTime(r.TimeMs), len(r.Ended))
	})
	command.PrintSection(writer, "Devices", "KEY\tREMOVED", a.Devices, func(d deviceRecord) string {
		return fmt.Sprintf("%s\t%t", d.DeviceKey, d.RemovalPosition > 0)
	})
	command.PrintSection(writer, "Recovery codes", "POSITION\tCREATED\tVALID", a.AuthorizedKeys, func(k authorizedKeyRecord) string {
		return fmt.Sprintf("%d\t%s\t%t", k.Position, command.FormatTime(k.TimeMs), k.KeyGeneration == a.KeyGeneration)
	})
	command.PrintSection(writer, "Contributions", "STUDY\tMANDATE\tVERSION\tPINNED POSITION\tPUBLISHED\tEARNED", a.Contributions, func(c contributionRecord) string {
		return fmt.Sprintf("%s\t%d\t%d\t%d\t%s\t%s", getStudyName(c.StudyID), c.MandateIndex, c.Version, c.PinnedPosition,
			command.FormatTime(c.PublishTimeMs), command.FormatMoney(c.Compensation, c.Currency))
	})
	a.printSpending(writer)
	for _, study := range a.Studies {
		study.printTerms(writer, a.language)
	}
	display.PrintBenchmarkNotice(writer, a.BenchmarkCluster)
	fmt.Fprintf(writer, "\n%s\n", a.Notice)
}
