package main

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

// addJSONFlag defines --json on cmd and its subcommands.
func addJSONFlag(cmd *cobra.Command) {
	cmd.PersistentFlags().Bool(jsonFlag, false, "print JSON instead of text")
}

func isJSONRequested(cmd *cobra.Command) bool { return getFlag(cmd, jsonFlag) == "true" }

// printResult prints value as JSON under --json, and otherwise calls printText
// with a writer that aligns tab-separated columns.
func printResult(cmd *cobra.Command, value any, printText func(io.Writer)) error {
	if isJSONRequested(cmd) {
		return printJSON(cmd.OutOrStdout(), value)
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// printJSON prints indented JSON. A Protobuf message keeps the field names of its schema.
func printJSON(writer io.Writer, value any) error {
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
