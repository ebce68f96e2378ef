package study

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
)

// ExportRecord is the output of model export.
type ExportRecord struct {
	File     command.UserText `json:"file"`
	FileHash string           `json:"file_hash"`
	Task     command.UserText `json:"task"`
}

func newModelExportCommand() *cobra.Command {
	var outputPath string
	var force bool
	cmd := &cobra.Command{
		Use:     "export MODEL",
		Short:   "Save a model with its preprocessing as ONNX",
		Long:    "Save a model as ONNX, with one input for each raw column.\n" + modelSourceHelp,
		Example: "  fedfence model export heart\n  fedfence model export simulated.safetensors -o heart.onnx",
		Args:    command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if filepath.Ext(outputPath) == ".safetensors" {
				return fmt.Errorf("--output is %s, but this command writes ONNX: 'fedfence model get' writes safetensors", outputPath)
			}
			if err := checkInputsAreKept("output", outputPath, arguments[0]); err != nil {
				return err
			}
			source, err := loadModelSource(cmd, arguments[0])
			if err != nil {
				return err
			}
			if classes := source.GetClasses(); classes != nil {
				encoded, _ := json.Marshal(classes) // Strings always encode.
				source.provenance["fedfence.classes"] = string(encoded)
			}
			encoded, _ := json.Marshal(source.ListOutputNames())
			source.provenance["fedfence.outputs"] = string(encoded)
			file, err := source.EncodeONNX(source.provenance)
			if err != nil {
				return err
			}
			path := cmp.Or(outputPath, source.baseName+onnxExtension)
			if err := saveModel(path, file, force); err != nil {
				return err
			}
			record := ExportRecord{command.UserText(path), fmt.Sprintf("%x", sha256.Sum256(file)), command.UserText(source.DescribeTask())}
			return command.PrintResult(cmd, record, func(writer io.Writer) {
				fmt.Fprintf(writer, "File:\t%s\nSHA-256:\t%s\nTask:\t%s\n", record.File, record.FileHash, record.Task)
			})
		},
	}
	addVersionFlag(cmd)
	cmd.Flags().StringVarP(&outputPath, "output", "o", "", "output `file` (default: STUDY-vVERSION.onnx, or the model file's name with .onnx)")
	cmd.Flags().BoolVar(&force, "force", false, "replace an output file that has other content")
	return cmd
}
