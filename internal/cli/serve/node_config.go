package serve

import (
	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// loadNodeConfig also refuses a node directory or data directory whose owner this process would lock out.
func loadNodeConfig(cmd *cobra.Command, flags *node.Flags) (*node.Config, error) {
	config, err := flags.LoadConfig()
	if err != nil {
		return nil, err
	}
	return config, durable.CheckOwnerInheritance(cmd.Flag("node").Value.String(), config.DataDirectory)
}
