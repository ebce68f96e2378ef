package operator

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/backup"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const maxSourceCount = 1000

type restoreOptions struct {
	initOptions
	backup.RestoreOptions
	replacedIDs, discardedIDs                         []string
	maxGap                                            time.Duration
	isRehearsal, confirmsComplete, confirmsIncomplete bool
}

func NewRestoreCommand() *cobra.Command {
	var options restoreOptions
	cmd := &cobra.Command{
		Use:   "restore SOURCE...",
		Short: "Replace a cluster that has lost a majority of its replicas' disks",
		Long: `Create a cluster directory as 'fedfence init' does, whose replicas hold all that the sources have.
A SOURCE is a log archive (its directory or archive.json), a backup, the directory of a
stopped node, an object-store.json, or a ledger export. If the exchange has a witness,
include the export of its longest log, or it refuses the result. Leave the surviving aggregators running.

The command says whether the log is complete, and asks for your confirmation. With a complete
log the mandates continue. Otherwise they are suspended until their patients sign again.
Without a confirmation it only rehearses: no source and no node changes, and no client follows
the result. After an interruption, repeat the command.`,
		Example: "  fedfence restore old-cluster/archive.json /mnt/backup --root /media/root.pem --cluster new-cluster",
		Args:    command.RequireArguments(1, maxSourceCount),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			options.Locations = arguments
			return runRestore(cmd, &options)
		},
	}
	options.addFlags(cmd)
	options.addArchiveFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&options.ClusterDirectory, "previous-cluster", "", "cluster `directory` of the lost cluster (default: the one that contains a source, or made a backup)")
	flags.StringVar(&options.RootPath, "root", "", "the exchange's root `file` (default: root.pem in the previous cluster directory)")
	flags.StringVar(&options.CredentialPath, "credential", "", "operator's credential `file` of the lost cluster (default: the one in its directory)")
	flags.StringToStringVar(&options.DataDirectories, "data", nil, "`SOURCE=DIRECTORY` for a node whose data is outside its node directory (repeatable)")
	flags.TextVar(&options.ClusterID, "cluster-id", protocol.ClusterID{}, "`ID` of the cluster to restore, if it is not the latest in the sources")
	flags.Lookup("cluster-id").DefValue = ""
	flags.BoolVar(&options.isRehearsal, "rehearse", false, "create a copy that no client follows, and ask nothing")
	flags.BoolVar(&options.confirmsComplete, "confirm-complete", false, "the lost replicas are stopped for good, and the printed assumptions hold; fails unless the log is complete")
	flags.BoolVar(&options.confirmsIncomplete, "confirm-incomplete", false, "the lost replicas are stopped for good; suspends every mandate")
	cmd.MarkFlagsMutuallyExclusive("rehearse", "confirm-complete", "confirm-incomplete")
	flags.BoolVar(&options.AcceptsDamage, "accept-damage", false, "continue without the damaged data that no other source has")
	flags.DurationVar(&options.maxGap, "max-gap", 0, "longest time for which the lost cluster served after an incomplete log (default: until now)")
	flags.StringArrayVar(&options.Registrars, "registrar", nil, "`NAME` of a registrar whom an incomplete log may not know (repeatable)")
	flags.StringArrayVar(&options.replacedIDs, "replaces", nil, "`ID` of a cluster from an earlier restore of this log, which patients have used (repeatable)")
	flags.StringArrayVar(&options.discardedIDs, "discard", nil, "`ID` of a cluster from an earlier restore of this log, which never started (repeatable)")
	return cmd
}

func parseClusterIDs(flagName string, values []string) ([]protocol.ClusterID, error) {
	ids := make([]protocol.ClusterID, len(values))
	for index, value := range values {
		if ids[index].UnmarshalText([]byte(value)) != nil {
			return nil, fmt.Errorf("--%s is %q, expected 32 hexadecimal digits", flagName, value)
		}
	}
	return ids, nil
}

func (o *restoreOptions) parseFlags(cmd *cobra.Command) (err error) {
	if o.OutputDirectory = command.GetClusterDirectory(cmd); o.maxGap < 0 {
		return fmt.Errorf("--max-gap is %v, expected 0 or more", o.maxGap)
	} else if cmd.Flags().Changed("max-gap") {
		o.MaxGap = &o.maxGap
	}
	for _, name := range o.Registrars {
		if err := (pki.Identity{Role: pki.RoleRegistrar, Name: name}).ValidateFields(); err != nil {
			return fmt.Errorf("--registrar: %w", err)
		}
	}
	if o.ReplacedIDs, err = parseClusterIDs("replaces", o.replacedIDs); err != nil {
		return err
	}
	if o.DiscardedIDs, err = parseClusterIDs("discard", o.discardedIDs); err != nil {
		return err
	}
	if o.Nodes, err = o.planNodes(); err != nil {
		return err
	}
	if err := provision.ValidateNodes(o.Nodes); err != nil || o.isRehearsal {
		return err
	}
	return o.resolveArchive(cmd.Context(), o.Nodes)
}

func runRestore(cmd *cobra.Command, options *restoreOptions) error {
	if err := options.parseFlags(cmd); err != nil {
		return err
	}
	var progress command.StageProgress
	options.StartStage, options.CheckRepetition, options.ConfigureCluster = progress.StartStage, options.checkRepetition, options.configureSuccessor
	options.DecideRestore = func(findings backup.Findings) (backup.Decision, error) {
		progress.FinishStage()
		command.PrintPreview(cmd, func(writer io.Writer) { printFindings(writer, findings) })
		return options.askDecision(cmd, findings)
	}
	result, err := backup.RestoreCluster(cmd.Context(), options.RestoreOptions)
	switch progress.FinishStage(); {
	case errors.Is(err, backup.ErrSourceDamaged):
		return fmt.Errorf("%w\nName another source that has this data, or pass --accept-damage", err)
	case errors.Is(err, statemachine.ErrGapTooLong):
		return fmt.Errorf("%w\nIf the lost cluster stopped earlier than now, say for how long it served after the log with --max-gap", err)
	case err != nil:
		return err
	}
	command.PrintPreview(cmd, func(writer io.Writer) { printOutcome(writer, result) })
	record := struct {
		ID            protocol.ClusterID `json:"id"`
		Nodes         []provisionedNode  `json:"nodes"`
		Restored      backup.Summary     `json:"restored"`
		IsRehearsal   bool               `json:"rehearsal"`
		IsLogComplete bool               `json:"log_complete"`
		KeepsMandates bool               `json:"mandates_kept"`
		Reasons       []string           `json:"reasons"`
		Assumptions   []string           `json:"assumptions"`
	}{
		result.Cluster.ID, nil, result.Summary, result.Decision == backup.Rehearse,
		result.Verdict.IsComplete, result.Decision == backup.ReplaceComplete, result.Verdict.Reasons, result.Verdict.Assumptions,
	}
	for index, server := range slices.Concat(result.Cluster.Ledgers, result.Cluster.Aggregators) {
		record.Nodes = append(record.Nodes, describeProvisionedNode(options.OutputDirectory, server.Name, options.Nodes[index]))
	}
	return command.PrintResult(cmd, record, func(writer io.Writer) {
		fmt.Fprintf(writer, "Created cluster %s in %s. Install its node directories, also on the surviving machines.\n\n", record.ID, options.OutputDirectory)
		printProvisionedNodes(writer, record.Nodes...)
	})
}

func (o *restoreOptions) checkRepetition(decision backup.Decision) error {
	flagNames := map[backup.Decision]string{backup.Rehearse: "--rehearse", backup.ReplaceIncomplete: "--confirm-incomplete", backup.ReplaceComplete: "--confirm-complete"}
	if requested, isKnown := o.getRequestedDecision(); isKnown && requested != decision {
		return fmt.Errorf("%s has an interrupted restore with %s: repeat that, or choose another directory with --cluster", o.OutputDirectory, flagNames[decision])
	}
	return nil
}

// getRequestedDecision reports false if the operator decides at the terminal.
func (o *restoreOptions) getRequestedDecision() (_ backup.Decision, isKnown bool) {
	switch {
	case o.confirmsComplete:
		return backup.ReplaceComplete, true
	case o.confirmsIncomplete:
		return backup.ReplaceIncomplete, true
	}
	return backup.Rehearse, o.isRehearsal || !term.IsTerminal(int(os.Stdin.Fd()))
}

func (o *restoreOptions) configureSuccessor(builtDirectory string, result *backup.RestoreResult) (err error) {
	if result.Decision != backup.Rehearse { // --archive may name the live archive.
		err = o.saveArchive(builtDirectory)
	}
	for _, directory := range append(slices.Clone(o.Locations), cmp.Or(result.PreviousDirectory, o.OutputDirectory)) {
		err = errors.Join(err, command.CopyLocalPortalAddress(directory, builtDirectory))
	}
	return err
}

func (o *restoreOptions) askDecision(cmd *cobra.Command, findings backup.Findings) (backup.Decision, error) {
	decision, question := backup.ReplaceIncomplete, "Are the lost replicas stopped for good, and shall every mandate be suspended?"
	switch requested, isKnown := o.getRequestedDecision(); {
	case isKnown:
		return requested, nil
	case findings.IsServing:
		return decision, nil // RestoreCluster refuses it.
	case findings.Verdict.IsComplete:
		decision = backup.ReplaceComplete
		question = "Are the lost replicas stopped for good, and do all of these assumptions hold?"
	}
	if command.ConfirmAction(cmd, question) != nil {
		return decision, errors.New("not confirmed, so nothing changed: answer y, or pass --confirm-incomplete or --rehearse")
	}
	return decision, nil
}

func printFindings(writer io.Writer, findings backup.Findings) {
	printSummary(writer, "The sources have", findings.Summary)
	fmt.Fprintln(writer, "\nNODE\tLAST ANSWER OF THE LEDGER")
	for _, survivor := range findings.Survivors {
		switch timeMs := survivor.Contact.GetTimeMs(); {
		case survivor.Err != nil:
			fmt.Fprintf(writer, "%s\tunknown: %s\n", survivor.Name, command.UserText(survivor.Err.Error()))
		case timeMs == 0:
			fmt.Fprintf(writer, "%s\tnone\n", survivor.Name)
		default:
			fmt.Fprintf(writer, "%s\t%s\n", survivor.Name, command.FormatTime(timeMs))
		}
	}
	if findings.ForeignDirectory != "" {
		fmt.Fprintf(writer, "\n%s is not the directory of this cluster, and may lack its credentials and registrars. Name the right one with --previous-cluster.\n", findings.ForeignDirectory)
	}
	if findings.LacksWitnessLog {
		fmt.Fprintln(writer, "\nNo source is the witness's log. The witness will refuse the restored ledger if that lacks a record that it has.\nAsk its administrator for 'fedfence witness export' of the replica with the highest position.")
	}
	printList := func(heading string, items []string) {
		fmt.Fprintf(writer, "\n%s\n  - %s\n", heading, strings.Join(items, "\n  - "))
	}
	if verdict := findings.Verdict; verdict.IsComplete {
		printList("The sources show no missing write:", verdict.Reasons)
		printList("The log is complete only under these assumptions, which this command cannot check:", verdict.Assumptions)
	} else {
		printList("The log is NOT known to be complete:", verdict.Reasons)
	}
	fmt.Fprintln(writer)
}

func printOutcome(writer io.Writer, result *backup.RestoreResult) {
	if result.Decision == backup.ReplaceComplete {
		fmt.Fprintln(writer, "Restored the log as complete. Mandates, studies and people's credentials continue. Renew the invitations that were not redeemed.")
	} else {
		fmt.Fprintf(writer, `Restored the ledger through %s. Every mandate is suspended, and everything after that is lost:
  - Everyone but the patients needs a new credential.
  - Patients can grant again once these registrars have run 'fedfence patient reapply': %s.
  - Researchers must repeat later amendments, rollbacks, pauses and closures. Reviewers then run 'fedfence study reinstate'.
`, describeBackupEnd(result.Summary), strings.Join(result.Registrars, ", "))
	}
	if len(result.PreferredLeaders) > 0 {
		fmt.Fprintf(writer, "Preferred for the leader: %s\n", strings.Join(result.PreferredLeaders, ", "))
	}
	switch {
	case result.Decision == backup.Rehearse:
		fmt.Fprintln(writer, "This was a REHEARSAL: the previous cluster is unchanged, and its clients do not follow this one. To replace it, pass --confirm-complete or --confirm-incomplete.")
	case result.Statement == nil:
		fmt.Fprintln(writer, "Clients need the new cluster.json, because neither a root file nor the previous cluster directory was available.")
	default:
		fmt.Fprintf(writer, "Clients follow by themselves, through any previous address at which a node runs. %d surviving nodes know the successor.\n", len(result.InformedNodes))
	}
	fmt.Fprintln(writer)
}
