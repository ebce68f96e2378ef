package display

import (
	"fmt"
	"io"
	"math"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// PrivacyRecord is nil for a study without noise.
type PrivacyRecord struct {
	protocol.Privacy
	Epsilon          float64 `json:"epsilon"`
	MaxContributions uint64  `json:"max_contributions"`
}

func NewPrivacyRecord(amounts protocol.Privacy) *PrivacyRecord {
	if !amounts.IsPrivate() {
		return nil
	}
	return &PrivacyRecord{amounts, privacy.ComputeEpsilon(amounts.Budget), amounts.Budget / amounts.Charge}
}

// FormatEpsilon rounds up, so that it never understates a loss of privacy.
func FormatEpsilon(epsilon float64) string { return fmt.Sprint(math.Ceil(epsilon*100) / 100) }

func (p *PrivacyRecord) FormatBudget() string {
	if p == nil {
		return "not private"
	}
	return FormatEpsilon(p.Epsilon)
}

func (p *PrivacyRecord) formatLimits() string {
	if p == nil {
		return "none"
	}
	return fmt.Sprintf("at most %d contributions per patient, epsilon %s at delta %g", p.MaxContributions, FormatEpsilon(p.Epsilon), privacy.Delta)
}

func (p *PrivacyRecord) printText(writer io.Writer) {
	explanation := "Random noise in every model version limits what it reveals about one patient."
	if p == nil {
		explanation = "No noise is added. The researcher may be able to reconstruct a patient's records from the models."
	}
	fmt.Fprintf(writer, "Privacy:\t%s\n\t%s\n", p.formatLimits(), explanation)
}

// PrintBenchmarkNotice prints nothing unless isBenchmark is set.
func PrintBenchmarkNotice(writer io.Writer, isBenchmark bool) {
	if isBenchmark {
		fmt.Fprintln(writer, "\nThis is a BENCHMARK CLUSTER. Its servers save their noise, so no study on it is private. Do not use real data.")
	}
}
