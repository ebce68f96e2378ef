package auditor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type accessLogFlags struct{ from, to, reader, resource, patientID string }

// NewAccessLogCommand returns the command that merges the access logs of all replicas and gateways.
func NewAccessLogCommand() *cobra.Command {
	var flags accessLogFlags
	cmd := &cobra.Command{
		Use:   "access-log",
		Short: "List who read which audit, receipt, export, model or manifest (auditor or operator)",
		Long: `Merge the access logs of all replicas and gateways, oldest first. Without --reader or
--patient, it lists the reads of staff, and not those of aggregators or patients' own.
An operator's credential gets no patient IDs. If a node does not answer, the command
prints the entries of the others, and fails.`,
		Example: "  fedfence access-log --from 2030-01-01 --resource export\n  fedfence access-log --reader researcher/vu-lan",
		Args:    command.RequireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			filter, roles, err := flags.parseFilter()
			if err != nil {
				return err
			}
			return command.RunWithClient(cmd, pki.RoleAuditor, func(ctx context.Context, exchange *client.Client) error {
				if err := flags.setPeriod(ctx, exchange, filter); err != nil {
					return err
				}
				var progress command.StageProgress
				merged := &mergedLog{exchange: exchange, records: []AccessRecord{}, advance: progress.StartStage("entries", -1)}
				err := merged.readNodes(ctx, filter, roles)
				progress.FinishStage()
				for _, warning := range merged.warnings {
					fmt.Fprintln(cmd.ErrOrStderr(), "warning:", command.UserText(warning))
				}
				if err != nil && len(merged.records) == 0 {
					return err
				}
				return errors.Join(err, command.PrintResult(cmd, merged.records, merged.printText))
			})
		},
	}
	cmd.Flags().StringVar(&flags.from, "from", "", "first `time`: a date at midnight UTC, an RFC 3339 time, or a duration before ledger time, such as 7d")
	cmd.Flags().StringVar(&flags.to, "to", "", "`time` before which the list ends")
	cmd.Flags().StringVar(&flags.reader, "reader", "", "only this `ROLE[/NAME]`, or patient")
	cmd.Flags().StringVar(&flags.resource, "resource", "", "only this `kind`: "+strings.Join(protocol.ListResources(), ", "))
	cmd.Flags().StringVar(&flags.patientID, "patient", "", "only reads of the patient with this `ID` (auditor)")
	command.AddCredentialFlag(cmd, pki.RoleAuditor)
	return command.AddRemoteFlags(cmd)
}

// parseFilter returns a request without a role or a period, and the roles whose logs can match it.
func (f accessLogFlags) parseFilter() (*fedfencev1.ListAccessesRequest, []pki.Role, error) {
	_, fromErr := parsePastTime("from", f.from, time.Now())
	_, toErr := parsePastTime("to", f.to, time.Now())
	filter, roles := &fedfencev1.ListAccessesRequest{Resource: f.resource}, pki.ClientRoles
	if f.resource != "" && !slices.Contains(protocol.ListResources(), f.resource) {
		return nil, nil, fmt.Errorf("--resource is %q, expected one of %v", f.resource, protocol.ListResources())
	}
	if f.patientID != "" {
		var id protocol.PatientID
		if id.UnmarshalText([]byte(f.patientID)) != nil {
			return nil, nil, fmt.Errorf("--patient is %q, expected 32 hexadecimal digits", f.patientID)
		}
		filter.PatientId, roles = id.String(), []pki.Role{pki.RoleRegistrar, pki.RoleAuditor, protocol.PatientReader}
	}
	if role, _, hasName := strings.Cut(f.reader, "/"); f.reader != "" {
		if roles = []pki.Role{pki.Role(role)}; hasName {
			filter.Reader = f.reader
		}
	}
	return filter, roles, errors.Join(fromErr, toErr)
}

// setPeriod counts durations back from ledger time. While that is stopped, entries have the later time
// of their node's clock, so --to counts from the local clock if that is later.
func (f accessLogFlags) setPeriod(ctx context.Context, exchange *client.Client, filter *fedfencev1.ListAccessesRequest) error {
	ledgerTime, err := command.FetchLedgerTime(ctx, exchange)
	if err != nil {
		return err
	}
	fromMs, fromErr := parsePastTime("from", f.from, ledgerTime)
	toMs, toErr := parsePastTime("to", f.to, time.UnixMilli(max(ledgerTime.UnixMilli(), time.Now().UnixMilli())))
	filter.FromMs, filter.ToMs = fromMs, toMs
	return errors.Join(fromErr, toErr)
}

// parsePastTime returns 0 for an empty value. A duration counts back from now.
func parsePastTime(flagName, value string, now time.Time) (timeMs int64, err error) {
	if value == "" {
		return 0, nil
	}
	if parsed, isAbsolute := command.ParseAbsoluteTime(value); isAbsolute {
		return parsed.UnixMilli(), nil
	}
	later, err := command.ParseTime(flagName, value, now)
	return now.Add(now.Sub(later)).UnixMilli(), err
}

func (m *mergedLog) printText(writer io.Writer) {
	fmt.Fprintln(writer, "TIME\tNODE\tREADER\tRESOURCE\tSUBJECT")
	for _, r := range m.records {
		subject := ""
		switch {
		case r.PatientID != "":
			subject = "patient " + r.PatientID.String()
		case r.StudyID != 0:
			subject = fmt.Sprintf("study %d, version %d", r.StudyID, r.Version)
		case r.FirstPosition != 0 && r.LastPosition == 0:
			subject = fmt.Sprintf("positions from %d", r.FirstPosition)
		case r.FirstPosition != 0:
			subject = fmt.Sprintf("positions %d to %d", r.FirstPosition, r.LastPosition)
		}
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\n", command.FormatTime(r.TimeMs), r.Node, r.Reader, r.Resource, subject)
	}
}
