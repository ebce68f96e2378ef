package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newPatientAuditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit {IDENTITY_FILE | --patient PATIENT_ID}",
		Short: "List a patient's mandates, terms, revocations, contributions, earnings and spent privacy",
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return runWithSubject(cmd, arguments, func(ctx context.Context, subject auditSubject) error {
				audit, err := subject.getAudit(ctx)
				if err != nil {
					return err
				}
				record := newAuditRecord(subject.id, audit)
				record.language = getLanguage(cmd)
				for i, study := range audit.GetStudies() {
					if err := record.Studies[i].addTerms(study, record.Mandates); err != nil {
						return err
					}
				}
				return printResult(cmd, record, record.printText)
			})
		},
	}
	addSubjectFlag(cmd)
	addLanguageFlag(cmd)
	return cmd
}

type auditRecord struct {
	PatientID     protocol.PatientID      `json:"patient_id"`
	Position      uint64                  `json:"position"`
	KeyGeneration uint32                  `json:"key_generation"`
	Mandates      []auditMandateRecord    `json:"mandates"`
	Revocations   []auditRevocationRecord `json:"revocations"`
	Contributions []contributionRecord    `json:"contributions"`
	Studies       []auditStudyRecord      `json:"studies"`
	// The embedded totals are over all studies.
	spendingRecord
	BenchmarkCluster bool     `json:"benchmark_cluster"`
	Notice           userText `json:"notice"`

	language string
}

type auditMandateRecord struct {
	mandateReference
	StudyName userText `json:"study_name"`
	State     string   `json:"state"`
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

type auditRevocationRecord struct {
	Kind     string             `json:"kind"`
	StudyID  uint32             `json:"study_id"`
	Position uint64             `json:"position"`
	TimeMs   int64              `json:"time_ms"`
	Ended    []mandateReference `json:"ended"`
}

type contributionRecord struct {
	mandateReference
	Version        uint64 `json:"version"`
	PinnedPosition uint64 `json:"pinned_position"`
	PublishTimeMs  int64  `json:"publish_time_ms"`
	Compensation   uint64 `json:"compensation"`
	Currency       string `json:"currency"`
	Charge         uint64 `json:"charge"`
}

// newAuditRecord leaves the terms of each study to addTerms.
func newAuditRecord(patient protocol.PatientID, audit *fedfencev1.GetAuditResponse) auditRecord {
	record := auditRecord{
		BenchmarkCluster: audit.GetCluster().GetBenchmark(), Studies: convertValues(audit.GetStudies(), newAuditStudyRecord),
		PatientID: patient, Position: audit.GetPosition(), KeyGeneration: audit.GetKeyGeneration(), Notice: userText(audit.GetNotice()),
		Mandates: convertValues(audit.GetMandates(), func(m *fedfencev1.AuditMandate) auditMandateRecord {
			return auditMandateRecord{
				mandateReference: newMandateReference(m.GetMandate()), StudyName: userText(m.GetStudyName()),
				State: formatEnum(m.GetState(), "MANDATE_STATE_"), Scope: consent.ConvertScopeFromProto(m.GetScope()), ExpiryMs: m.GetExpiryMs(),
				DeviceKeys: convertValues(m.GetDeviceKeys(), hex.EncodeToString), GrantPosition: m.GetGrantPosition(), GrantTimeMs: m.GetGrantTimeMs(),
				EndPosition: m.GetEndPosition(), ContributionCount: m.GetContributionCount(), Earned: m.GetEarned(),
				TermsVersion: m.GetTermsVersion(), TermsHash: hex.EncodeToString(m.GetTermsHash()), Coverage: formatEnum(m.GetCoverage(), "COVERAGE_"),
			}
		}),
		Revocations: convertValues(audit.GetRevocations(), func(r *fedfencev1.AuditRevocation) auditRevocationRecord {
			return auditRevocationRecord{
				Kind: formatEnum(r.GetKind(), "REVOCATION_KIND_"), StudyID: r.GetStudyId(), Position: r.GetPosition(),
				TimeMs: r.GetTimeMs(), Ended: convertValues(r.GetEnded(), newMandateReference),
			}
		}),
		Contributions: convertValues(audit.GetContributions(), func(c *fedfencev1.Contribution) contributionRecord {
			return contributionRecord{
				mandateReference: newMandateReference(c.GetMandate()), Version: c.GetVersion(), PinnedPosition: c.GetPinnedPosition(),
				PublishTimeMs: c.GetPublishTimeMs(), Compensation: c.GetCompensation(), Currency: c.GetCurrency(), Charge: c.GetCharge(),
			}
		}),
	}
	for _, study := range record.Studies {
		record.spendingRecord = newSpendingRecord(record.Spent + study.Spent)
	}
	return record
}

func (a auditRecord) printText(writer io.Writer) {
	studyNames := map[uint32]userText{protocol.AllStudies: "(all)"}
	for _, m := range a.Mandates {
		studyNames[m.StudyID] = m.StudyName
	}
	getStudyName := func(id uint32) userText { return cmp.Or(studyNames[id], userText(fmt.Sprint(id))) }

	fmt.Fprintf(writer, "Audit of patient %s, key generation %d, complete through position %d\n", a.PatientID, a.KeyGeneration, a.Position)
	printSection(writer, "Mandates", "STUDY\tMANDATE\tSTATE\tPOSITION\tEXPIRES\tCONTRIBUTIONS\tEARNED\tTERMS\tPURPOSE\tDATA FIELDS", a.Mandates, func(m auditMandateRecord) string {
		return fmt.Sprintf("%s\t%d\t%s\t%d\t%s\t%d\t%s\t%d\t%s\t%s", m.StudyName, m.MandateIndex, m.State, m.GrantPosition, formatTime(m.ExpiryMs),
			m.ContributionCount, formatMoney(m.Earned, m.Currency), m.TermsVersion, userText(m.Purpose), joinValues(m.Fields))
	})
	for _, m := range a.Mandates {
		switch m.Coverage {
		case "signature_required":
			fmt.Fprintf(writer, "Not contributing to %s until you sign again: its terms have changed.\n", m.StudyName)
		case "budget_exhausted":
			fmt.Fprintf(writer, "Not contributing to %s: your privacy budget is spent.\n", m.StudyName)
		}
	}
	printSection(writer, "Revocations", "STUDY\tBY\tPOSITION\tTIME\tMANDATES ENDED", a.Revocations, func(r auditRevocationRecord) string {
		return fmt.Sprintf("%s\t%s\t%d\t%s\t%d", getStudyName(r.StudyID), r.Kind, r.Position, formatTime(r.TimeMs), len(r.Ended))
	})
	printSection(writer, "Contributions", "STUDY\tMANDATE\tVERSION\tPINNED POSITION\tPUBLISHED\tEARNED", a.Contributions, func(c contributionRecord) string {
		return fmt.Sprintf("%s\t%d\t%d\t%d\t%s\t%s", getStudyName(c.StudyID), c.MandateIndex, c.Version, c.PinnedPosition,
			formatTime(c.PublishTimeMs), formatMoney(c.Compensation, c.Currency))
	})
	a.printSpending(writer)
	for _, study := range a.Studies {
		study.printTerms(writer, a.language)
	}
	printBenchmarkNotice(writer, a.BenchmarkCluster)
	fmt.Fprintf(writer, "\n%s\n", a.Notice)
}
