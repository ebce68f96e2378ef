// Package jsonfile reads and writes JSON files: identities, node settings, manifests and reports.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
)

// ReadValue decodes the file at path into value. It refuses a format_version other than
// formatVersion and earlierVersions, and then an unknown key, which a later WriteValue would drop.
func ReadValue(path string, formatVersion int, value any, earlierVersions ...int) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if err := json.Unmarshal(data, &header); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	if header.FormatVersion != formatVersion && !slices.Contains(earlierVersions, header.FormatVersion) {
		return fmt.Errorf("%s has format_version %d, expected %d", path, header.FormatVersion, formatVersion)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

// WriteValue atomically and durably replaces the file at path with value, indented.
func WriteValue(path string, value any, mode os.FileMode) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return durable.WriteFile(path, append(data, '\n'), mode)
}
