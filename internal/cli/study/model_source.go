package study

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
)

const (
	versionFlag     = "version"
	onnxExtension   = ".onnx"
	modelSourceHelp = `
MODEL is a study, or a file from 'model get' or 'study simulate'. It is a file if it has a dot or a slash.`
)

func addVersionFlag(cmd *cobra.Command) {
	cmd.Flags().Uint64(versionFlag, 0, "version `number`; 0 is the initial model (default: the latest)")
}

func getVersionNumber(cmd *cobra.Command) uint64 {
	if !cmd.Flags().Changed(versionFlag) {
		return client.HeadVersion
	}
	number, _ := cmd.Flags().GetUint64(versionFlag) // addVersionFlag defines it.
	return number
}

// modelSource is a model from a study or a file.
type modelSource struct {
	*train.Predictor

	// baseName is the name of its file, without the extension.
	baseName string
	// provenance identifies it in the metadata of an export.
	provenance map[string]string
}

func loadModelSource(cmd *cobra.Command, argument string) (source modelSource, err error) {
	var file []byte
	path := argument
	source.provenance = map[string]string{}
	switch isFile := isModelPath(argument); {
	case isFile && cmd.Flags().Changed(versionFlag):
		err = fmt.Errorf("--version needs a study, and %s is a file", argument)
	case isFile && isONNXPath(argument):
		err = fmt.Errorf("model is %s, expected a study or a safetensors file: an ONNX runtime applies an export", argument)
	case isFile:
		file, err = os.ReadFile(argument)
	default:
		err = command.RunWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) (err error) {
			var record ModelRecord
			record, file, err = downloadModel(ctx, exchange, argument, getVersionNumber(cmd), false)
			path = string(record.File)
			source.provenance = map[string]string{
				"fedfence.study_id": fmt.Sprint(record.StudyID), "fedfence.version": fmt.Sprint(record.Version), "fedfence.model_hash": record.ModelHash,
			}
			return err
		})
	}
	if err != nil {
		return source, err
	}
	source.baseName = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	source.provenance["fedfence.file_hash"] = fmt.Sprintf("%x", sha256.Sum256(file))
	if source.Predictor, err = train.NewPredictor(file); err != nil {
		return source, fmt.Errorf("%s: %w", argument, err)
	}
	return source, nil
}

// isModelPath relies on a study's name having no dot and no slash.
func isModelPath(argument string) bool { return strings.ContainsAny(argument, "./") }

func isONNXPath(path string) bool { return strings.EqualFold(filepath.Ext(path), onnxExtension) }

// checkSafetensorsPath takes the --output of a command that writes safetensors.
func checkSafetensorsPath(path string) error {
	if isONNXPath(path) {
		return fmt.Errorf("--output is %s, but this command writes safetensors: 'fedfence model export' writes ONNX", path)
	}
	return nil
}

// checkInputsAreKept refuses an output that is one of inputPaths, also with --force.
func checkInputsAreKept(flagName, outputPath string, inputPaths ...string) error {
	output, _ := os.Stat(outputPath) // An absent file is the same as no other.
	for _, path := range inputPaths {
		if input, _ := os.Stat(path); os.SameFile(output, input) {
			return fmt.Errorf("--%s would replace the input file %s", flagName, path)
		}
	}
	return nil
}
