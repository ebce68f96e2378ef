package command

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// NewGroupCommand returns a command that only holds subcommands, and rejects an unknown one.
func NewGroupCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   use,
		Short: short,
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return cmd.Help()
			}
			var names []string
			for _, subcommand := range cmd.Commands() {
				names = append(names, subcommand.Name())
			}
			return fmt.Errorf("unknown command %q for %q, expected one of: %s", arguments[0], cmd.CommandPath(), strings.Join(names, ", "))
		},
	}
	group.AddCommand(subcommands...)
	return group
}
