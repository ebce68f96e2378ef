package study

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxFleetSize      = 5_000_000
	fleetSetupTimeout = 10 * time.Second
)

type fleetFlags struct {
	deviceFlags
	study, algorithm string
	awaitsQueries    bool
	versionCount     uint64
	config           fleet.Config
}

func NewFleetCommand() *cobra.Command {
	var flags fleetFlags
	cmd := &cobra.Command{
		Use:   "fleet --study NAME",
		Short: "Train a study with simulated devices",
		Long: `Enroll simulated patients, have each grant a mandate to the study, and train its
built-in model on their devices. It uses the registrar's and the researcher's
credentials in the cluster directory, and prints a line per round.`,
		Example: "  fedfence fleet --study rare-arrhythmia --versions 5\n  fedfence fleet --study diabetes --data patients.csv",
		Args:    command.RequireArguments(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return runFleet(cmd, flags) },
	}
	set := cmd.Flags()
	set.StringVar(&flags.study, "study", "", "`name` or ID of the study (required)")
	set.StringVar(&flags.dataPath, "data", "", "CSV `file` whose rows are divided among the devices (default: synthetic ECG beats)")
	flags.addFlags(cmd)
	set.BoolVar(&flags.awaitsQueries, "wait", false, "also run while the study is paused or its training has ended, for statistics and evaluation")
	set.Uint64Var(&flags.versionCount, "versions", 0, "stop after this many versions (default: run until interrupted)")
	set.Uint64Var(&flags.config.Seed, "seed", 1, "seed of the synthetic data and the dropouts")
	set.StringVar(&flags.algorithm, "key-algorithm", protocol.Ed25519.String(), "`algorithm` of the keys: ed25519 or p256")
	command.AddCredentialFlag(cmd, pki.RoleResearcher)
	return cmd
}

func (f *fleetFlags) validateFlags() (err error) {
	if f.study == "" {
		return errors.New("--study is required: 'fedfence study list' shows the studies")
	}
	if err := f.validateDevices(); err != nil {
		return err
	}
	f.config.DropoutFraction = f.dropoutFraction
	if f.config.Algorithm, err = protocol.ParseAlgorithm(f.algorithm); err != nil {
		return err
	}
	connectionLimit, err := netconn.GetIdleConnectionLimit()
	f.config.MaxConnectionCount = min(connectionLimit, fleet.ChooseConnectionCount())
	return err
}

func runFleet(cmd *cobra.Command, flags fleetFlags) error {
	if err := flags.validateFlags(); err != nil {
		return err
	}
	description, err := command.LoadCluster(cmd)
	if err != nil {
		return err
	}
	researcher, err := command.LoadCredential(cmd, pki.RoleResearcher)
	if err != nil {
		return err
	}
	registrar, err := client.LoadCredential(provision.GetCredentialPath(command.GetClusterDirectory(cmd), pki.RoleRegistrar))
	if err != nil {
		return err
	}
	for target, options := range map[**client.Client]client.Options{
		&flags.config.DeviceClient: {StateDirectory: client.InMemory},
		&flags.config.Reader:       {Credential: &researcher},
		&flags.config.Registrar:    {Credential: registrar},
	} {
		if *target, err = client.New(description, options); err != nil {
			return err
		}
		defer (*target).Close()
	}
	study, err := flags.loadStudy(cmd)
	if err != nil {
		return command.ExplainUnavailability(err)
	}
	progress := command.NewProgressBar("enrolling and granting", 2*flags.deviceCount)
	flags.config.OnProgress = func(count int) { _ = progress.Add(count) }
	devices, err := fleet.EnrollDevices(cmd.Context(), flags.config, flags.deviceCount)
	if err != nil {
		return err
	}
	if err := devices.GrantMandates(cmd.Context(), study, nil); err != nil {
		return err
	}
	cmd.Printf("%d patients granted mandates to study %s. Their devices join the next round that opens.\n", flags.deviceCount, study.GetName())
	if cohortSize := int(study.GetConfig().GetCohortSize()); flags.deviceCount < cohortSize && consent.GetPrivacy(study.GetTerms()).IsPrivate() {
		cmd.Printf("They do not fill the cohort of %d, so a version has %.1f times the planned noise.\n", cohortSize, float64(cohortSize)/float64(flags.deviceCount))
	}
	err = devices.RunTraining(cmd.Context(), func(result *fleet.RoundResult) error {
		_, err := fmt.Fprintln(cmd.OutOrStdout(), command.UserText(formatRoundResult(result)))
		return err
	})
	if cmd.Context().Err() != nil {
		return nil
	}
	if errors.Is(err, fleet.ErrTooFewDevices) && flags.versionCount == 0 {
		cmd.Printf("Training has ended, because %v.\n", err)
		return nil
	}
	return err
}

func formatRoundResult(result *fleet.RoundResult) string {
	line := result.FormatCounts()
	if share := result.Round.GetClippedShare(); share != nil {
		line += "  clipped " + formatShare(convertShare(share))
	}
	if kind := result.Round.GetQuery().GetKind(); kind != "" {
		line += "  (" + query.FormatKind(kind) + ")"
	} else if result.Metrics != nil {
		name, value := result.Metrics.ComputeSummary()
		line += fmt.Sprintf("  %s %.3f", name, value)
	}
	if result.FailureCount > 0 {
		line += fmt.Sprintf("  (%d devices failed, one with: %v)", result.FailureCount, result.FirstFailure)
	}
	return line
}
