package study

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

type rollbackRecord struct {
	StudyID        uint32 `json:"study_id"`
	Version        uint64 `json:"version"`
	SourceVersion  uint64 `json:"source_version"`
	PinnedPosition uint64 `json:"pinned_position"`
	ModelHash      string `json:"model_hash"`
}

func newStudyRollbackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollback STUDY VERSION",
		Short: "Make an earlier model the study's next version",
		Long: `Append a version that has the model and the optimizer state of VERSION. Training continues
from it, and every earlier version stays in the chain. The open round is aborted. A rollback
neither pays nor charges, and returns nothing that earlier versions paid or charged.`,
		Args: command.RequireArguments(2, 2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			source, err := strconv.ParseUint(arguments[1], 10, 64)
			if err != nil {
				return fmt.Errorf("VERSION is %q, expected a version number", arguments[1])
			}
			question := fmt.Sprintf("Abort the open round of study %s, and continue from the model of version %d?", command.UserText(arguments[0]), source)
			if err := command.ConfirmAction(cmd, question); err != nil {
				return err
			}
			return rollBackStudy(cmd, arguments[0], source)
		},
	}
	command.AddYesFlag(cmd)
	return cmd
}

func rollBackStudy(cmd *cobra.Command, nameOrID string, source uint64) error {
	return runAsOwner(cmd, nameOrID, func(ctx context.Context, owner *client.Client, study *fedfencev1.Study) error {
		version, err := owner.RollBackStudy(ctx, study.GetId(), source)
		if err != nil {
			return err
		}
		record := rollbackRecord{study.GetId(), version.GetNumber(), source, version.GetPinnedPosition(), hex.EncodeToString(version.GetModelHash())}
		return command.PrintResult(cmd, record, func(writer io.Writer) {
			fmt.Fprintf(writer, "Version %d has the model of version %d. It is pinned at position %d.\n", record.Version, source, record.PinnedPosition)
			if limit := consent.GetApprovedConfig(study).GetVersionLimit(); limit != 0 && record.Version >= limit {
				fmt.Fprintf(writer, "No round opens until an amendment raises schedule.version_limit, which is %d.\n", limit)
			}
		})
	})
}
