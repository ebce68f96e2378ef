package healthfile

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/client/samples"
)

var (
	// ecgValuePattern matches a voltage. Its comma is a decimal comma, because a line has one value.
	ecgValuePattern = regexp.MustCompile(`^[-+]?[0-9]+([.,][0-9]+)?([eE][-+]?[0-9]+)?$`)
	// ecgSeparatorPattern reveals a value that a spreadsheet has split into two cells.
	ecgSeparatorPattern = regexp.MustCompile(`[",; \t]`)
	ecgRatePattern      = regexp.MustCompile(`(?i)^([0-9]+(?:[.,][0-9]+)?)[\s\p{Zs}]*(hertz|hz|hercios|herz|герц|ヘルツ|赫兹|赫茲|헤르츠)$`)
	ecgUnitPattern      = regexp.MustCompile(`^[µμum]V$`)
	// The ECG app translates its two conclusive results. The patterns match the stems of the medical terms.
	sinusRhythmPattern  = regexp.MustCompile(`(?i)s[iİ]n[uü]s|синус|zatokow|xoang|φλεβοκομβ|洞調律|窦性|竇性|동리듬|동율동|ไซนัส|סינוס|جيبي`)
	fibrillationPattern = regexp.MustCompile(`(?i)fibril|flimmer|flimren|фибрилл|фібрил|migotanie|eteisvärinä|rung\s|μαρμαρυγ|細動|房颤|颤动|顫動|세동|פרפור|رجفان`)
)

// ecgRecording is a file of Apple's ECG app. Its keys are translated, so the form of a value identifies it.
type ecgRecording struct {
	start                time.Time
	rateHz               float64
	unit, classification string
	// followsStart is set for the line after that of start, which has the classification.
	followsStart bool
	values       []float32
}

func parseECGNumber(text string) (float64, error) {
	return strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 32)
}

// parseClassification returns "" for an inconclusive result, and for a language that the patterns lack.
func parseClassification(text string) string {
	switch {
	case fibrillationPattern.MatchString(text):
		return "atrial_fibrillation"
	case sinusRhythmPattern.MatchString(text):
		return "sinus_rhythm"
	}
	return ""
}

func (r *ecgRecording) addLine(line string) (err error) {
	const padding = "\", ;\t"
	if line = strings.Trim(strings.ReplaceAll(line, "\u2212", "-"), padding); line == "" {
		return nil
	}
	if ecgValuePattern.MatchString(line) {
		value, err := parseECGNumber(line)
		if r.values = append(r.values, float32(value)); len(r.values) > samples.MaxWaveformLength {
			return fmt.Errorf("recording exceeds the limit of %d values", samples.MaxWaveformLength)
		}
		return err
	} else if len(r.values) > 0 || ecgValuePattern.MatchString(ecgSeparatorPattern.ReplaceAllString(line, "")) {
		return fmt.Errorf("value is %.40q, expected one number", line)
	}
	text := strings.Trim(line[strings.IndexAny(line, ",;\t")+1:], padding)
	start, timeErr := samples.ParseTime(text)
	switch rate := ecgRatePattern.FindStringSubmatch(text); {
	case timeErr == nil:
		r.start = start
	case rate != nil:
		r.rateHz, err = parseECGNumber(rate[1])
	case ecgUnitPattern.MatchString(text):
		r.unit = text
	case r.followsStart && strings.ContainsAny(line, ",;\t"):
		r.classification = parseClassification(text)
	}
	r.followsStart = timeErr == nil
	return err
}

// importAppleECG takes a damaged file for an unusable sample, which ends now if its date is unknown.
func (i *importer) importAppleECG(file inputFile) error {
	var recording ecgRecording
	err := file.readText(i.ctx, func(reader *bufio.Reader) error { return i.readAppleECG(reader, &recording) })
	end, keepPosition := cmp.Or(recording.start, i.store.GetTime()), func(err error) error { return err }
	return cmp.Or(i.ctx.Err(), i.noteDefect(samples.ECGCode, end, err, keepPosition), i.noteDefect(samples.ECGClassificationCode, end, err, keepPosition))
}

func (i *importer) readAppleECG(reader *bufio.Reader, recording *ecgRecording) error {
	scanner, lineNumber := bufio.NewScanner(reader), 0
	for scanner.Scan() {
		lineNumber++
		if err := recording.addLine(scanner.Text()); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("line %d: %w", lineNumber+1, err)
	}
	if recording.start.IsZero() || recording.rateHz < 1 || recording.unit == "" {
		return fmt.Errorf("lines 1 to %d: expected a recorded date such as 2024-03-31 08:15:00 +0700, a sample rate in hertz, and a unit such as µV", lineNumber-len(recording.values))
	} else if len(recording.values) == 0 {
		return nil
	}
	start := recording.start
	end := start.Add(time.Duration(float64(len(recording.values)) / recording.rateHz * float64(time.Second)))
	return errors.Join(i.store.AddWaveform(samples.ECGCode, start, end, recording.values, recording.unit), i.store.AddText(samples.ECGClassificationCode, start, end, recording.classification))
}
