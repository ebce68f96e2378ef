package study

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/base/spreadsheet"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/cells"
)

func newModelPredictCommand() *cobra.Command {
	var dataPath string
	var options train.PredictOptions
	cmd := &cobra.Command{
		Use:   "predict MODEL --data FILE",
		Short: "Apply a model to each row of a table",
		Long: `Apply a model to each row of a CSV file, whose cells are read as a device reads them.
The output is CSV, or one line of JSON per row with --json.
` + modelSourceHelp,
		Example: "  fedfence model predict heart --data patients.csv --keep patient_id -o predictions.csv",
		Args:    command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return predictTable(cmd, arguments[0], dataPath, options)
		},
	}
	addVersionFlag(cmd)
	cmd.Flags().StringVar(&dataPath, "data", "", "CSV `file` with the model's input columns (required)")
	cmd.Flags().StringArrayVar(&options.KeptColumns, "keep", nil, "copy this `column`, such as an identifier, to the output (repeatable)")
	cmd.Flags().StringVar(&options.DecimalSeparator, "decimal-separator", "", "the file's `separator`, \".\" or \",\" (default: as the columns declare)")
	command.AddOutputFlags(cmd, "the standard output")
	return cmd
}

func predictTable(cmd *cobra.Command, model, dataPath string, options train.PredictOptions) error {
	if dataPath == "" {
		return errors.New("--data is required: it names the CSV file with the rows to predict")
	}
	outputPath := command.GetFlag(cmd, "output")
	if err := errors.Join(cells.ValidateDecimalSeparator(options.DecimalSeparator), checkInputsAreKept("output", outputPath, model, dataPath)); err != nil {
		return err
	}
	source, err := loadModelSource(cmd, model)
	if err != nil {
		return err
	}
	names := slices.Concat([]string{"line"}, options.KeptColumns, source.ListOutputNames())
	for i, name := range options.KeptColumns {
		if slices.Contains(names[:i+1], name) || slices.Contains(names[i+2:], name) {
			return fmt.Errorf("--keep names %q, which the output has already", name)
		}
	}
	format := newCSVFormat(names, outputPath != "")
	if command.IsJSONRequested(cmd) {
		format = newJSONFormat(names)
	}
	var counts train.PredictionCounts
	var predictErr error
	write := func(writer io.Writer) error {
		counts, predictErr = source.PredictFile(cmd.Context(), dataPath, options, format.newBatchWriter(writer, source.GetClasses()))
		return predictErr
	}
	if outputPath == "" {
		err = write(cmd.OutOrStdout())
	} else if _, err = command.SaveOutput(cmd, "", write); predictErr != nil {
		err = predictErr
	}
	if err == nil && counts.MissingValueCount > 0 {
		cmd.PrintErrf("Missing values in the %d rows: %d, of which %d were outside the plausible ranges. The model treats them as in training.\n",
			counts.RowCount, counts.MissingValueCount, counts.ImplausibleValueCount)
	}
	return err
}

// rowFormat encodes rows of numbers and text.
type rowFormat struct {
	header []byte
	// prefixes has the text before each cell of a row, and suffix that after the last.
	prefixes   []string
	suffix     string
	encodeText func(string) []byte
}

func newCSVFormat(names []string, hasByteOrderMark bool) rowFormat {
	var buffer bytes.Buffer
	writer := csv.NewWriter(&buffer)
	format := rowFormat{prefixes: slices.Repeat([]string{","}, len(names)), suffix: "\n", encodeText: func(text string) []byte {
		if !cells.IsNumber(text) {
			text = spreadsheet.EscapeCell(text)
		}
		buffer.Reset()
		_ = writer.WriteAll([][]string{{text}}) // A bytes.Buffer does not fail.
		return bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))
	}}
	if format.prefixes[0] = ""; hasByteOrderMark {
		format.header = []byte(spreadsheet.ByteOrderMark)
	}
	for i, name := range names {
		format.header = append(append(format.header, format.prefixes[i]...), format.encodeText(name)...)
	}
	format.header = append(format.header, format.suffix...)
	return format
}

func newJSONFormat(names []string) rowFormat {
	format := rowFormat{suffix: "}\n", encodeText: func(text string) []byte {
		encoded, _ := command.UserText(text).MarshalJSON() // It does not fail.
		return encoded
	}}
	separator := "{"
	for _, name := range names {
		format.prefixes, separator = append(format.prefixes, separator+string(format.encodeText(name))+":"), ","
	}
	return format
}

// newBatchWriter writes the header with the first batch, so that a file without the model's columns gives no output.
func (f rowFormat) newBatchWriter(writer io.Writer, classes []string) func([]train.Prediction) error {
	text := f.header
	encodedClasses := command.ConvertValues(classes, func(class string) string { return string(f.encodeText(class)) })
	return func(batch []train.Prediction) error {
		for _, prediction := range batch {
			prefixes := f.prefixes
			beginCell := func() []byte {
				text, prefixes = append(text, prefixes[0]...), prefixes[1:]
				return text
			}
			text = strconv.AppendInt(beginCell(), int64(prediction.Line), 10)
			for _, cell := range prediction.KeptCells {
				text = append(beginCell(), f.encodeText(cell)...)
			}
			if len(classes) > 0 {
				text = append(beginCell(), encodedClasses[prediction.ClassIndex]...)
			}
			for _, value := range prediction.Values {
				text = strconv.AppendFloat(beginCell(), float64(value), 'g', -1, 32)
			}
			text = append(text, f.suffix...)
		}
		_, err := writer.Write(text)
		text = text[:0]
		return err
	}
}
