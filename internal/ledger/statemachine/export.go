package statemachine

import (
	"archive/zip"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ExportCheckpoint writes a verified checkpoint as a ZIP file, whose comment is the applied index.
// It creates and deletes temporaryDirectory. Options.FS must be the operating system's.
func (l *Ledger) ExportCheckpoint(ctx context.Context, temporaryDirectory string, writer io.Writer) (err error) {
	state, err := l.CreateCheckpoint(ctx, temporaryDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(temporaryDirectory)) }()
	names, err := l.options.FS.List(temporaryDirectory)
	for ; err == nil && len(names) > 0; names = names[1:] {
		err = cmp.Or(ctx.Err(), VerifyCheckpointFile(l.options.FS, filepath.Join(temporaryDirectory, names[0])))
	}
	if err != nil {
		return err
	}
	files := zip.NewWriter(writer)
	if err := cmp.Or(files.SetComment(strconv.FormatUint(state.AppliedIndex, 10)), files.AddFS(os.DirFS(temporaryDirectory))); err != nil {
		return err
	}
	return files.Close()
}

// ImportCheckpoint is RestoreCheckpoint for the output of ExportCheckpoint at path.
func (l *Ledger) ImportCheckpoint(path string) error {
	files, err := zip.OpenReader(path)
	if err != nil {
		return err
	}
	defer files.Close()
	appliedIndex, err := strconv.ParseUint(files.Comment, 10, 64)
	extracted, synced := l.getPath("extracted"), l.getPath("imported")
	if err = cmp.Or(err, os.CopyFS(extracted, files)); err == nil {
		_, err = vfs.Clone(l.options.FS, l.options.FS, extracted, synced, vfs.CloneSync)
	}
	if err = errors.Join(err, os.RemoveAll(extracted)); err != nil {
		return fmt.Errorf("extract %s: %w", path, err)
	}
	return l.RestoreCheckpoint(synced, appliedIndex)
}
