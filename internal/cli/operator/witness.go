package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/internal/witness"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// witnessReportTimeout lets a server that has just started receive the first reports.
const witnessReportTimeout = time.Second

func newSetWitnessCommand() *cobra.Command {
	var hasNoWitness bool
	cmd := &cobra.Command{
		Use:   "set-witness {WITNESS_FILE | --none}",
		Short: "Name the witness whose cosignatures receipts carry",
		Long: `Add the witness.json of another organization to cluster.json, and send that to all nodes. It needs the root key.
A client whose cluster.json already names a witness keeps that one, until it gets a new file.`,
		Args: command.RequireArguments(0, 1),
		RunE: func(cmd *cobra.Command, arguments []string) (err error) {
			var named *protocol.Witness
			advice := "The exchange has no witness."
			if hasNoWitness == (len(arguments) == 1) {
				return errors.New("expected either a witness file or --none")
			} else if !hasNoWitness {
				if named, err = witness.LoadDescription(arguments[0]); err != nil {
					return err
				}
				advice = fmt.Sprintf("The witness is %s. Give the new cluster.json to portals and apps, so that they pin its key.", named.Name)
			}
			return runAuthorityChange(cmd, func(c *authorityChange, _ context.Context) (string, error) {
				root, err := c.loadRoot()
				if err != nil {
					return "", err
				}
				return advice, provision.SetWitness(c.directory, root, c.cluster, named)
			})
		},
	}
	cmd.Flags().BoolVar(&hasNoWitness, "none", false, "remove the witness")
	return cmd
}

// getWitnessRecord returns nil in an exchange without a witness. The record has no replicas if no server answers.
func getWitnessRecord(ctx context.Context, exchange *client.Client) *display.WitnessRecord {
	described := exchange.Cluster().Witness
	if described == nil {
		return nil
	}
	for deadline := time.Now().Add(witnessReportTimeout); ; {
		status, err := exchange.GetWitnessStatus(ctx, client.MaxAttempts(len(exchange.ListServers().Ledgers)))
		record := display.NewWitnessRecord(described.Name, status.GetReplicas())
		if err != nil {
			return record
		}
		record.CosignedPosition = new(status.GetCosignedSize())
		if record.CheckReplicas(protocol.WitnessMajority) == nil || time.Now().After(deadline) || timeutil.Sleep(ctx, witnessReportTimeout/10) != nil {
			return record
		}
	}
}
