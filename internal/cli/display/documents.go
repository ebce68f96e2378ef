package display

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/witness"
)

const SinceFlag = "since"

func LoadVerifier(cmd *cobra.Command) (*audit.Verifier, error) {
	description, err := command.LoadCluster(cmd)
	if err != nil {
		return nil, err
	}
	if path := command.GetFlag(cmd, WitnessFlag); path != "" {
		if description.Witness, err = witness.LoadDescription(path); err != nil {
			return nil, err
		}
	}
	return audit.NewVerifier(description)
}

// ReadDocument calls read with the verified checkpoint, receipt or export header at path.
func ReadDocument(verifier *audit.Verifier, path string, read func(*audit.Document) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	document, err := verifier.OpenDocument(file)
	if err == nil {
		err = read(document)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// ReadEarlierDocuments reads the files that --since names. It skips the records of an export.
func ReadEarlierDocuments(verifier *audit.Verifier, paths []string) (documents []*audit.Document, err error) {
	for _, path := range paths {
		if err := ReadDocument(verifier, path, func(document *audit.Document) error {
			documents = append(documents, document)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return documents, nil
}

func ReplayExport(cmd *cobra.Command, verifier *audit.Verifier, export *audit.Document, options audit.ReplayOptions) (audit.Summary, error) {
	var progress command.StageProgress
	defer progress.FinishStage()
	options.OnProgress = progress.StartStage("verifying records", int(export.Checkpoint.Size))
	return verifier.ReplayExport(cmd.Context(), export, options)
}

// SaveReceipt verifies, saves and prints a receipt.
func SaveReceipt(cmd *cobra.Command, text string) error {
	verifier, err := LoadVerifier(cmd)
	if err != nil {
		return err
	}
	receipt, err := verifier.OpenReceipt([]byte(text))
	if err != nil {
		return fmt.Errorf("the ledger sent an invalid receipt: %w", err)
	}
	path, err := command.SaveText(cmd, fmt.Sprintf("receipt-%d.tlog-proof", receipt.Record.GetPosition()), text)
	if err != nil {
		return err
	}
	return PrintDocument(cmd, NewDocumentRecord(path, &audit.Document{Checkpoint: receipt.Checkpoint, Receipt: receipt}))
}
