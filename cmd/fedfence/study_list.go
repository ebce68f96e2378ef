package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
)

func newStudyListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List all studies",
		Args:  requireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runWithClient(cmd, noRole, func(ctx context.Context, exchange *client.Client) error {
				studies, err := exchange.ListStudies(ctx)
				if err != nil {
					return err
				}
				records := convertValues(studies, newStudyRecord)
				return printResult(cmd, records, func(writer io.Writer) {
					fmt.Fprintln(writer, "ID\tNAME\tSTATE\tVERSION\tOWNER\tTITLE")
					for _, study := range records {
						fmt.Fprintf(writer, "%d\t%s\t%s\t%d\t%s\t%s\n", study.ID, study.Name, study.State, study.HeadVersion, study.Owner, study.Title)
					}
				})
			})
		},
	}
}
