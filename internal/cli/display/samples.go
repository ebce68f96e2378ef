package display

import (
	"fmt"
	"io"

	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type samplesRecord struct {
	RowCount uint16         `json:"row_count"`
	StepDays uint16         `json:"step_days"`
	Sources  []sourceRecord `json:"sources"`
}

type sourceRecord struct {
	protocol.SampleSource
	Column command.UserText `json:"column"`
}

// newSamplesRecord returns nil for terms without samples.
func newSamplesRecord(table protocol.SampleTable) *samplesRecord {
	if len(table.Sources) == 0 {
		return nil
	}
	return &samplesRecord{table.RowCount, table.StepDays, command.ConvertValues(table.Sources, func(source protocol.SampleSource) sourceRecord {
		return sourceRecord{source, command.UserText(source.Column)}
	})}
}

func printSamples(writer io.Writer, table protocol.SampleTable) {
	if len(table.Sources) > 0 {
		fmt.Fprintf(writer, "Rows:\t%s\n", table.FormatRows())
	}
	for _, source := range table.Sources {
		fmt.Fprintf(writer, "Samples:\t%s: %s", command.UserText(source.Column), source)
		if name := samples.FindKind(source.Code).Name; name != "" {
			fmt.Fprintf(writer, " (%s)", name)
		}
		fmt.Fprintln(writer)
	}
}
