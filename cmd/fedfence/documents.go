package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/durable"
)

const (
	outputFlag = "output"
	forceFlag  = "force"
	sinceFlag  = "since"
)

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

func addOutputFlags(cmd *cobra.Command, defaultName string) {
	cmd.Flags().StringP(outputFlag, "o", "", "output `file` (default: "+defaultName+")")
	cmd.Flags().Bool(forceFlag, false, "replace an existing output file")
}

// saveOutput atomically writes the private file that --output names, or else defaultPath, and returns its path.
func saveOutput(cmd *cobra.Command, defaultPath string, write func(io.Writer) error) (userText, error) {
	path := cmp.Or(getFlag(cmd, outputFlag), defaultPath)
	switch info, err := os.Lstat(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return "", err
	case !info.Mode().IsRegular():
		return "", fmt.Errorf("output %s is not a regular file", path)
	case getFlag(cmd, forceFlag) != "true":
		return "", fmt.Errorf("%s exists: name another file with --output, or pass --force", path)
	}
	return userText(path), durable.WriteStream(path, 0o600, write)
}

func saveText(cmd *cobra.Command, defaultPath, text string) (userText, error) {
	return saveOutput(cmd, defaultPath, func(writer io.Writer) error {
		_, err := io.WriteString(writer, text)
		return err
	})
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

// runUntilStalled shows a progress bar with one step per call of reportProgress,
// and ends the context of run once there has been no call for --timeout.
func runUntilStalled(cmd *cobra.Command, description string, stepCount int, run func(ctx context.Context, reportProgress func()) error) error {
	timeout, err := cmd.Flags().GetDuration(timeoutFlag)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(cmd.Context())
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no progress for the --%s of %s", timeoutFlag, timeout)) })
	defer timer.Stop()
	var progress stageProgress
	defer progress.finishStage()
	advance := progress.startStage(description, stepCount)
	return run(ctx, func() {
		timer.Reset(timeout)
		advance(1)
	})
}
