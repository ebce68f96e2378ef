package study

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

type ModelRecord struct {
	StudyID          uint32 `json:"study_id"`
	Version          uint64 `json:"version"`
	Round            uint64 `json:"round"`
	TermsVersion     uint32 `json:"terms_version"`
	ModelHash        string `json:"model_hash"`
	ParentModelHash  string `json:"parent_model_hash"`
	OpenPosition     uint64 `json:"open_position"`
	PinnedPosition   uint64 `json:"pinned_position"`
	PublishTimeMs    int64  `json:"publish_time_ms"`
	ContributorCount uint32 `json:"contributor_count"`
	TotalWeight      uint64 `json:"total_weight"`
	// CountsWithheld means that ContributorCount and TotalWeight are the value of ContributorEstimate, or 0 if that is nil.
	CountsWithheld      bool            `json:"counts_withheld"`
	ContributorEstimate *query.Estimate `json:"contributor_estimate"`
	// Manifest is nil if the credential may read only ManifestCommitment.
	Manifest           []uint32         `json:"manifest"`
	ManifestCommitment string           `json:"manifest_commitment"`
	File               command.UserText `json:"file"`
	// SourceVersion is nil unless the version is a rollback.
	SourceVersion *uint64 `json:"source_version"`
	// FileHash differs from ModelHash if the optimizer state was removed, or federated means and scales or the columns' declarations were added.
	FileHash string `json:"file_hash"`
}

func newModelGetCommand() *cobra.Command {
	var outputPath string
	var force, keepsOptimizerState bool
	cmd := &cobra.Command{
		Use:   "get STUDY",
		Short: "Save a version's safetensors file, checked against its hash in the ledger",
		Args:  command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if err := checkSafetensorsPath(outputPath); err != nil {
				return err
			}
			return command.RunWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) error {
				record, model, err := downloadModel(ctx, exchange, arguments[0], getVersionNumber(cmd), keepsOptimizerState)
				if err != nil {
					return err
				}
				record.File = cmp.Or(command.UserText(outputPath), record.File)
				if err := saveModel(string(record.File), model, force); err != nil {
					return err
				}
				return command.PrintResult(cmd, record, func(writer io.Writer) {
					fmt.Fprintf(writer, "File:\t%s\nVersion:\t%d\nSHA-256:\t%s\nPinned position:\t%d\nContributors:\t%s\n",
						record.File, record.Version, record.FileHash, record.PinnedPosition, record.formatContributors())
					if record.SourceVersion != nil {
						fmt.Fprintf(writer, "Rollback to version:\t%d\n", *record.SourceVersion)
					}
					if record.FileHash != record.ModelHash {
						fmt.Fprintf(writer, "Hash in the ledger:\t%s (of the file that --optimizer-state saves)\n", record.ModelHash)
					}
				})
			})
		},
	}
	addVersionFlag(cmd)
	cmd.Flags().StringVarP(&outputPath, "output", "o", "", "output `file` (default: STUDY-vVERSION.safetensors)")
	cmd.Flags().BoolVar(&keepsOptimizerState, "optimizer-state", false, "keep the tensor "+tensor.OptimizerStateTensor+" of a fedadam study")
	cmd.Flags().BoolVar(&force, "force", false, "replace an output file that has other content")
	return cmd
}

func (r ModelRecord) formatContributors() string {
	if r.CountsWithheld {
		return r.ContributorEstimate.String()
	}
	return fmt.Sprint(r.ContributorCount)
}

func downloadModel(ctx context.Context, exchange *client.Client, nameOrID string, number uint64, keepsOptimizerState bool) (ModelRecord, []byte, error) {
	study, err := exchange.FindStudy(ctx, nameOrID)
	if err != nil {
		return ModelRecord{}, nil, err
	}
	version, err := exchange.GetVersion(ctx, study.GetId(), number)
	if err != nil {
		return ModelRecord{}, nil, err
	}
	var indexes []uint32
	if manifest, err := client.ParseManifest(version); err == nil {
		indexes = append([]uint32{}, manifest.ToArray()...)
	} else if !errors.Is(err, client.ErrManifestWithheld) {
		return ModelRecord{}, nil, err
	}
	model, err := exchange.GetModel(ctx, study.GetId(), version.GetNumber())
	if err != nil {
		return ModelRecord{}, nil, err
	}
	if !bytes.Equal(model.GetModelHash(), version.GetModelHash()) {
		return ModelRecord{}, nil, fmt.Errorf("model has hash %x, but version %d records %x", model.GetModelHash(), version.GetNumber(), version.GetModelHash())
	}
	file := model.GetModel()
	if !keepsOptimizerState {
		if file, err = train.ExportVersion(ctx, exchange, study, version.GetNumber(), file); err != nil {
			return ModelRecord{}, nil, err
		}
	}
	return ModelRecord{
		StudyID: study.GetId(), Version: version.GetNumber(), Round: version.GetRound(), TermsVersion: version.GetTermsVersion(),
		SourceVersion: version.SourceVersion,
		ModelHash:     hex.EncodeToString(version.GetModelHash()), ParentModelHash: hex.EncodeToString(version.GetParentModelHash()),
		OpenPosition: version.GetOpenPosition(), PinnedPosition: version.GetPinnedPosition(), PublishTimeMs: version.GetPublishTimeMs(),
		ContributorCount: version.GetContributorCount(), TotalWeight: version.GetTotalWeight(), CountsWithheld: study.GetCountsWithheld(),
		ContributorEstimate: convertCountEstimate(version.GetContributorEstimate()),
		Manifest:            indexes, ManifestCommitment: hex.EncodeToString(version.GetManifestCommitment()),
		File: command.UserText(fmt.Sprintf("%s-v%d.safetensors", study.GetName(), version.GetNumber())), FileHash: fmt.Sprintf("%x", sha256.Sum256(file)),
	}, file, nil
}

func saveModel(path string, model []byte, force bool) error {
	exists, err := command.CheckOutputFile(path)
	if err != nil {
		return err
	}
	if exists && !force {
		if existing, err := os.ReadFile(path); err != nil || !bytes.Equal(existing, model) {
			return fmt.Errorf("%s exists with other content: name another file with --output, or pass --force", path)
		}
	}
	return durable.WriteFile(path, model, 0o600)
}
