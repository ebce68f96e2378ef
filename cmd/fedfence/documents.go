package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/audit"
)

const sinceFlag = "since"

func loadVerifier(cmd *cobra.Command) (*audit.Verifier, error) {
	description, err := loadCluster(cmd)
	if err != nil {
		return nil, err
	}
	return audit.NewVerifier(description)
}

// readDocument calls read with the verified checkpoint, receipt or export header at path.
func readDocument(verifier *audit.Verifier, path string, read func(*audit.Document) error) error {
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

// readEarlierDocuments reads the files that --since names. It skips the records of an export.
func readEarlierDocuments(verifier *audit.Verifier, paths []string) (documents []*audit.Document, err error) {
	for _, path := range paths {
		if err := readDocument(verifier, path, func(document *audit.Document) error {
			documents = append(documents, document)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return documents, nil
}

func replayExport(cmd *cobra.Command, verifier *audit.Verifier, export *audit.Document, options audit.ReplayOptions) (audit.Summary, error) {
	var progress stageProgress
	defer progress.finishStage()
	options.OnProgress = progress.startStage("verifying records", int(export.Checkpoint.Size))
	return verifier.ReplayExport(cmd.Context(), export, options)
}

// saveReceipt verifies, saves and prints a receipt.
func saveReceipt(cmd *cobra.Command, text string) error {
	verifier, err := loadVerifier(cmd)
	if err != nil {
		return err
	}
	receipt, err := verifier.OpenReceipt([]byte(text))
	if err != nil {
		return fmt.Errorf("the ledger sent an invalid receipt: %w", err)
	}
	path, err := saveText(cmd, fmt.Sprintf("receipt-%d.tlog-proof", receipt.Record.GetPosition()), text)
	if err != nil {
		return err
	}
	return printDocument(cmd, newDocumentRecord(path, &audit.Document{Checkpoint: receipt.Checkpoint, Receipt: receipt}))
}
