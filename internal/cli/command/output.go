package command

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

const jsonFlag = "json"

// AddJSONFlag defines --json on cmd and its subcommands.
func AddJSONFlag(cmd *cobra.Command) {
	cmd.PersistentFlags().Bool(jsonFlag, false, "print JSON instead of text")
}

func IsJSONRequested(cmd *cobra.Command) bool { return GetFlag(cmd, jsonFlag) == "true" }

// PrintResult prints value as JSON under --json, and otherwise calls printText
// with a writer that aligns tab-separated columns.
func PrintResult(cmd *cobra.Command, value any, printText func(io.Writer)) error {
	if IsJSONRequested(cmd) {
		return PrintJSON(cmd.OutOrStdout(), value)
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// PrintJSON prints indented JSON. A Protobuf message keeps the field names of its schema.
func PrintJSON(writer io.Writer, value any) error {
	if message, ok := value.(proto.Message); ok {
		data, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
		if err != nil {
			return fmt.Errorf("encode JSON: %w", err)
		}
		value = json.RawMessage(data)
	}
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}
