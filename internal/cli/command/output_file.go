package command

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
)

const (
	outputFlag = "output"
	forceFlag  = "force"
)

func AddOutputFlags(cmd *cobra.Command, defaultName string) {
	cmd.Flags().StringP(outputFlag, "o", "", "output `file` (default: "+defaultName+")")
	cmd.Flags().Bool(forceFlag, false, "replace an existing output file")
}

// SaveOutput atomically writes the private file that --output names, or else defaultPath, and returns its path.
func SaveOutput(cmd *cobra.Command, defaultPath string, write func(io.Writer) error) (UserText, error) {
	path := cmp.Or(GetFlag(cmd, outputFlag), defaultPath)
	if exists, err := CheckOutputFile(path); err != nil {
		return "", err
	} else if exists && GetFlag(cmd, forceFlag) != "true" {
		return "", fmt.Errorf("%s exists: name another file with --output, or pass --force", path)
	}
	return UserText(path), durable.WriteStream(path, 0o600, write)
}

func SaveText(cmd *cobra.Command, defaultPath, text string) (UserText, error) {
	return SaveOutput(cmd, defaultPath, func(writer io.Writer) error {
		_, err := io.WriteString(writer, text)
		return err
	})
}

// CheckOutputFile returns an error if path exists and is not a regular file.
func CheckOutputFile(path string) (exists bool, err error) {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("output %s is not a regular file", path)
	}
	return true, err
}

// CheckOutputPaths finds a mistyped path before a long run instead of after it.
func CheckOutputPaths(paths ...string) error {
	isNamed := map[string]bool{}
	for _, path := range paths {
		absolutePath, _ := filepath.Abs(path) // Without a working directory, the checks below fail too.
		if path != "" && isNamed[absolutePath] {
			return fmt.Errorf("output file %s is named for two outputs", path)
		}
		isNamed[absolutePath] = true
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			return fmt.Errorf("output file %s is a directory", path)
		}
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return fmt.Errorf("output file %s: %w", path, err)
		}
	}
	return nil
}
