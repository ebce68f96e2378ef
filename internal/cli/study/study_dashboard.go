package study

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/internal/web"
	"github.com/vuong-health-commons/fedfence/internal/web/dashboard"
)

type dashboardOptions struct {
	port                  uint16
	dataPath, commandLine string
}

func newStudyDashboardCommand() *cobra.Command {
	var options dashboardOptions
	cmd := &cobra.Command{
		Use:   "dashboard STUDY",
		Short: "Serve a study's live dashboard on this machine",
		Long: `Serve a web page with the study's open round, its versions and a metric of each,
until interrupted. The credential and the evaluation data stay on this machine.
The printed URL holds a token that lasts until the command ends.`,
		Example: `  fedfence study dashboard blood-pressure --evaluation-data test.csv
  fedfence study dashboard dose-response --evaluation-command 'python3 evaluate.py'`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return command.RunWithClient(cmd, pki.RoleResearcher, func(setupCtx context.Context, reader *client.Client) error {
				handler, err := options.createDashboard(setupCtx, reader, arguments[0])
				if err != nil {
					return err
				}
				return serveDashboard(cmd, handler, options.port)
			})
		},
	}
	cmd.Flags().Uint16Var(&options.port, "port", 0, "loopback `port` (default: any free one)")
	cmd.Flags().StringVar(&options.dataPath, "evaluation-data", "", "CSV `file` on which each version of a built-in model is scored")
	cmd.Flags().StringVar(&options.commandLine, "evaluation-command", "",
		"shell `command` that gets a model file as its last argument, and prints a JSON object of metrics")
	cmd.MarkFlagsMutuallyExclusive("evaluation-data", "evaluation-command")
	return cmd
}

func (o dashboardOptions) createDashboard(ctx context.Context, reader *client.Client, nameOrID string) (*dashboard.Dashboard, error) {
	study, err := reader.FindStudy(ctx, nameOrID)
	if err != nil {
		return nil, err
	}
	// This read also checks that the credential is that of a reader.
	initialModel, err := fleet.ReadModel(ctx, reader, study, 0)
	if err != nil {
		return nil, err
	}
	var evaluate dashboard.Evaluator
	if o.commandLine != "" {
		evaluate = dashboard.NewCommandEvaluator(o.commandLine)
	} else if o.dataPath != "" {
		if evaluate, err = dashboard.NewTableEvaluator(study, initialModel, o.dataPath); errors.Is(err, train.ErrNoSpec) {
			return nil, fmt.Errorf("--evaluation-data needs a built-in model, and study %s has its own: use --evaluation-command", study.GetName())
		} else if err != nil {
			return nil, err
		}
	}
	return dashboard.New(reader, study.GetId(), evaluate)
}

func serveDashboard(cmd *cobra.Command, handler *dashboard.Dashboard, port uint16) error {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(port))))
	if err != nil {
		return fmt.Errorf("start dashboard: %w", err)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Dashboard: http://%s/#token=%s\nPress Ctrl-C to stop it.\n", listener.Addr(), handler.Token)
	var evaluation sync.WaitGroup
	defer evaluation.Wait()
	ctx, cancel := context.WithCancel(cmd.Context())
	defer cancel()
	evaluation.Go(func() { handler.RunEvaluation(ctx) })
	return web.ServeListener(ctx, listener, handler, nil)
}
