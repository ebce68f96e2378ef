package auditor

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/cli/patient"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

type StatementRecord struct {
	FromMs           int64                 `json:"from_ms"`
	ToMs             *int64                `json:"to_ms"`
	Position         uint64                `json:"position"`
	CompleteBeforeMs int64                 `json:"complete_before_ms"`
	Lines            []statementLineRecord `json:"lines"`
	// Totals is in minor units, by currency.
	Totals map[string]uint64 `json:"totals"`
	// HasRetiredKey is set if the source is an export, and a rotation has replaced the key that signed it.
	HasRetiredKey bool `json:"retired_key"`
}

type statementLineRecord struct {
	*audit.StatementLine
	StudyTitle command.UserText `json:"study_title"`
}

func NewStatementCommand() *cobra.Command {
	var study, exportPath string
	cmd := &cobra.Command{
		Use:   "statement {IDENTITY_FILE | --patient PATIENT_ID | --study STUDY | --export FILE}",
		Short: "Print the compensation earned in a period, as CSV or JSON",
		Long: `Print one line per mandate with the compensation that it earned, in minor units
such as cents. A version counts in the period in which it was published.
A period that extends beyond the export, or beyond ledger time, is an error.

A study's statement has mandate indexes for a reviewer or auditor, and only totals for
its owner or an operator. The statement of a ledger export also has patient IDs,
is computed offline, and is printed only if the export verifies.`,
		Example: "  fedfence statement patient.json --from 2030-01-01 --to 2030-02-01\n  fedfence statement --study rare-arrhythmia --json",
		RunE: func(cmd *cobra.Command, arguments []string) error {
			statement, err := newStatement(cmd)
			hasRetiredKey := false
			switch {
			case err != nil:
			case len(arguments) > 0 && (study != "" || exportPath != ""):
				err = errors.New("IDENTITY_FILE cannot be combined with --study or --export")
			case study != "":
				err = addStudyContributions(cmd, statement, study)
			case exportPath != "":
				hasRetiredKey, err = addExportContributions(cmd, statement, exportPath)
			default:
				err = addPatientContributions(cmd, statement, arguments)
			}
			if err != nil {
				return err
			}
			return printStatement(cmd, statement, hasRetiredKey)
		},
	}
	patient.AddSubjectFlag(cmd)
	cmd.Flags().StringVar(&study, "study", "", "`name` or ID of a study (its owner, a reviewer, an auditor or an operator)")
	cmd.Flags().StringVar(&exportPath, "export", "", "ledger export `file`, for all patients and studies")
	cmd.MarkFlagsMutuallyExclusive(patient.PatientFlag, "study", "export")
	cmd.Flags().String("from", "", "start `time` of the period: a date in UTC or an RFC 3339 time (default: the first version)")
	cmd.Flags().String("to", "", "end `time`, which the period excludes (default: the end of the source)")
	cmd.Flags().String(command.CredentialFlag, "", "credential `file` (default: the cluster directory's registrar for --patient, and researcher for --study)")
	return command.AddRemoteFlags(cmd)
}

func newStatement(cmd *cobra.Command) (*audit.Statement, error) {
	statement := audit.NewStatement(0, math.MaxInt64)
	for name, boundMs := range map[string]*int64{"from": &statement.FromMs, "to": &statement.ToMs} {
		if cmd.Flags().Changed(name) {
			bound, err := command.ParseLedgerTime(cmd, name)
			if err != nil {
				return nil, err
			}
			*boundMs = bound.UnixMilli()
		}
	}
	if statement.FromMs >= statement.ToMs {
		return nil, fmt.Errorf("--from (%s) must be before --to (%s), which the period excludes", command.FormatTime(statement.FromMs), command.FormatTime(statement.ToMs))
	}
	return statement, nil
}

// markStatementEnd must precede the reads, which then show every version from before that time.
func markStatementEnd(ctx context.Context, exchange *client.Client, statement *audit.Statement) (err error) {
	statement.CompleteBeforeMs, err = exchange.CommitLedgerTime(ctx)
	return err
}

func addPatientContributions(cmd *cobra.Command, statement *audit.Statement, arguments []string) error {
	return patient.RunWithSubject(cmd, arguments, func(ctx context.Context, subject patient.AuditSubject) error {
		if err := markStatementEnd(ctx, subject.Exchange, statement); err != nil {
			return err
		}
		patientAudit, err := subject.GetAudit(ctx)
		if err != nil {
			return err
		}
		statement.AddAudit(subject.ID, patientAudit)
		studies, err := subject.Exchange.ListStudies(ctx)
		statement.NameStudies(studies...)
		return err
	})
}

func addStudyContributions(cmd *cobra.Command, statement *audit.Statement, nameOrID string) error {
	return command.RunWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) error {
		if err := markStatementEnd(ctx, exchange, statement); err != nil {
			return err
		}
		study, err := exchange.FindStudy(ctx, nameOrID)
		if err != nil {
			return err
		}
		if study.GetCountsWithheld() {
			return newWithheldAmountsError(study)
		}
		rounds, err := exchange.ListRounds(ctx, study.GetId(), 1)
		if err != nil {
			return err
		}
		var progress command.StageProgress
		defer progress.FinishStage()
		advance := progress.StartStage("reading versions", len(rounds))
		for _, round := range rounds {
			advance(1)
			statement.Position = max(round.GetOpenPosition(), round.GetEndPosition())
			if round.GetState() != fedfencev1.RoundState_ROUND_STATE_PUBLISHED || !statement.IsInPeriod(round.GetEndTimeMs()) {
				continue
			}
			version, err := exchange.GetVersion(ctx, study.GetId(), round.GetParentVersion()+1)
			if err != nil {
				return err
			}
			// The replica that described the study may be of a release that withholds nothing.
			if version.GetContributorCount() == 0 {
				return newWithheldAmountsError(study)
			}
			if len(version.GetManifest()) == 0 {
				statement.AddTotal(study, version, consent.ConvertRoundFromProto(round).Scope)
				continue
			}
			manifest, err := client.ParseManifest(version)
			if err != nil {
				return err
			}
			statement.AddManifest(study.GetId(), manifest, version.GetPublishTimeMs(), consent.ConvertRoundFromProto(round).Scope)
		}
		statement.NameStudies(study)
		return nil
	})
}

func newWithheldAmountsError(study *fedfencev1.Study) error {
	return fmt.Errorf("the amounts that study %s has paid would reveal which patients are eligible or contribute: "+
		"'fedfence study show' prints an upper bound, and a reviewer, auditor or operator can print the statement with --credential", study.GetName())
}

func addExportContributions(cmd *cobra.Command, statement *audit.Statement, path string) (hasRetiredKey bool, err error) {
	verifier, err := display.LoadVerifier(cmd)
	if err != nil {
		return false, err
	}
	err = display.ReadDocument(verifier, path, func(export *audit.Document) error {
		hasRetiredKey = export.HasRetiredKey()
		_, err := display.ReplayExport(cmd, verifier, export, audit.ReplayOptions{Statement: statement})
		return err
	})
	return hasRetiredKey, err
}

func printStatement(cmd *cobra.Command, statement *audit.Statement, hasRetiredKey bool) error {
	end := command.FormatExactTime(statement.CompleteBeforeMs)
	if !statement.IsComplete() {
		return fmt.Errorf("the period is not covered: the source is complete only before %s, at position %d\nUse a later source, or end the period with --to %[1]s", end, statement.Position)
	}
	if statement.ToMs == math.MaxInt64 {
		fmt.Fprintf(cmd.ErrOrStderr(), "The statement ends where its source does: at %s, position %d.\n", end, statement.Position)
		if count := statement.CountVersionsAtEnd(); count > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "Versions published at exactly that time, which the next period pays: %d.\n", count)
		}
	}
	if hasRetiredKey {
		fmt.Fprintln(cmd.ErrOrStderr(), "The export's key is "+display.RetiredKeyNotice+".")
	}
	lines := statement.ListLines()
	if !command.IsJSONRequested(cmd) {
		return audit.WriteCSV(cmd.OutOrStdout(), lines)
	}
	record := StatementRecord{FromMs: statement.FromMs, Position: statement.Position, CompleteBeforeMs: statement.CompleteBeforeMs, Totals: make(map[string]uint64), HasRetiredKey: hasRetiredKey}
	if statement.ToMs != math.MaxInt64 {
		record.ToMs = &statement.ToMs
	}
	record.Lines = command.ConvertValues(lines, func(line *audit.StatementLine) statementLineRecord {
		record.Totals[line.Currency] += line.Amount
		return statementLineRecord{line, command.UserText(line.StudyTitle)}
	})
	return command.PrintJSON(cmd.OutOrStdout(), record)
}
