package healthfile

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/client/samples/ucum"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	sleepType = "HKCategoryTypeIdentifierSleepAnalysis"
	// asleepPrefix begins each stage of sleep. Time in bed and time awake lack it.
	asleepPrefix = "HKCategoryValueSleepAnalysisAsleep"
)

// molarMassPattern matches the annotation in HealthKit's mmol<180.15588>/L.
var molarMassPattern = regexp.MustCompile(`<[0-9.]+>`)

// xmlFilter replaces the control characters that exports have in free text, and bounds the size of an element.
type xmlFilter struct {
	source      io.Reader
	elementSize int
}

func (f *xmlFilter) Read(buffer []byte) (int, error) {
	size, err := f.source.Read(buffer)
	for i, character := range buffer[:size] {
		// A zero byte is damage.
		if character < ' ' && character != '\n' && character != 0 {
			buffer[i] = ' '
		}
	}
	if f.elementSize += size; f.elementSize > maxElementSize {
		return 0, errTooLarge
	}
	return size, err
}

// skipProlog returns the number of lines before the root element. The DTD among them is malformed in exports of iOS 16.
func skipProlog(reader *bufio.Reader) (lineCount int, err error) {
	data, _ := reader.Peek(bufferSize) // readStart has read the same bytes.
	index := bytes.Index(data, []byte("<HealthData"))
	if index < 0 {
		return 0, fmt.Errorf("line 1: the XML has no element HealthData: %w", errUnknownFormat)
	}
	lineCount = bytes.Count(data[:index], []byte("\n"))
	_, err = reader.Discard(index)
	return lineCount, err
}

func (i *importer) readAppleExport(fileName string, reader *bufio.Reader) error {
	prologLineCount, err := skipProlog(reader)
	if err != nil {
		return err
	}
	kinds := map[string]samples.Kind{}
	for _, kind := range samples.Kinds {
		if kind.HealthKitType != "" && i.store.NeedsCode(kind.Code) {
			kinds["HKQuantityTypeIdentifier"+kind.HealthKitType] = kind
		} else if kind.Name == "sleep" && i.store.NeedsCode(kind.Code) {
			kinds[sleepType] = kind
		}
	}
	filter := &xmlFilter{source: reader}
	decoder := xml.NewDecoder(bufio.NewReaderSize(filter, bufferSize))
	for err == nil {
		var token xml.Token
		token, err = decoder.Token()
		if element, ok := token.(xml.StartElement); ok {
			line, _ := decoder.InputPos()
			filter.elementSize, err = 0, i.addElement(element, kinds, fileName, prologLineCount+line)
		}
	}
	line, _ := decoder.InputPos()
	if syntaxErr, ok := errors.AsType[*xml.SyntaxError](err); ok {
		err = errors.New("the XML is damaged or truncated: " + syntaxErr.Msg)
	} else if err == io.EOF { //nolint:errorlint // Only the decoder's own value means a complete document.
		return nil
	}
	return fmt.Errorf("line %d: %w", prologLineCount+line, err)
}

func getAttribute(element xml.StartElement, name string) string {
	for _, attribute := range element.Attr {
		if attribute.Name.Local == name {
			return attribute.Value
		}
	}
	return ""
}

func locateLine(fileName string, line int) func(error) error {
	return func(err error) error { return fmt.Errorf("%s: line %d: %w", fileName, line, err) }
}

func (i *importer) addElement(element xml.StartElement, kinds map[string]samples.Kind, fileName string, line int) error {
	switch element.Name.Local {
	case "Record":
		kind, found := kinds[getAttribute(element, "type")]
		if !found {
			return nil
		}
		if end, err := i.addRecord(element, kind); err != nil {
			return i.noteDefect(kind.Code, end, err, locateLine(fileName, line))
		}
	case "ExportDate":
		exportTime, err := samples.ParseTime(getAttribute(element, "value"))
		if err == nil && !i.endTime.IsZero() && !exportTime.Equal(i.endTime) {
			// The earlier export has the samples that the patient has deleted since.
			return fmt.Errorf("ExportDate is %s, and another export has %s: keep only the latest export", exportTime.Format(time.DateTime), i.endTime.Format(time.DateTime))
		}
		i.endTime = exportTime
		return err
	case "Me":
		sex := strings.TrimPrefix(getAttribute(element, "HKCharacteristicTypeIdentifierBiologicalSex"), "HKBiologicalSex")
		return i.addPerson(getAttribute(element, "HKCharacteristicTypeIdentifierDateOfBirth"), strings.TrimPrefix(strings.ToLower(sex), "notset"), locateLine(fileName, line))
	}
	return nil
}

// addPerson ignores an empty value. It refuses a second date of birth, because the files are then those of two people.
func (i *importer) addPerson(birthDate, sex string, locateError func(error) error) error {
	if len(birthDate) == len("2006-01-02") {
		if i.birthDate != "" && i.birthDate != birthDate {
			return errors.New("the date of birth differs from an earlier one, expected the records of one patient")
		}
		i.birthDate = birthDate
	}
	now := i.store.GetTime()
	addText := func(code, text string) error {
		return i.noteDefect(code, now, i.store.AddText(code, now, now, text), locateError)
	}
	return errors.Join(addText(protocol.BirthDateCode, birthDate), addText(protocol.SexCode, sex))
}

// addRecord also gets the copy of a record within a Correlation, which the store counts once. It returns the present time for an unknown end.
func (i *importer) addRecord(element xml.StartElement, kind samples.Kind) (end time.Time, err error) {
	if end, err = samples.ParseTime(getAttribute(element, "endDate")); err != nil {
		return i.store.GetTime(), fmt.Errorf("endDate: %w", err)
	} else if !i.store.NeedsSample(kind.Code, end) {
		return end, nil
	}
	return end, i.addRecordValue(element, kind, end)
}

func (i *importer) addRecordValue(element xml.StartElement, kind samples.Kind, end time.Time) error {
	start, err := samples.ParseTime(getAttribute(element, "startDate"))
	if err != nil {
		return fmt.Errorf("startDate: %w", err)
	}
	text, unit := getAttribute(element, "value"), getAttribute(element, "unit")
	if kind.HealthKitType == "" {
		if !strings.HasPrefix(text, asleepPrefix) {
			return nil
		}
		return i.store.AddSample(kind.Code, start, end, end.Sub(start).Seconds(), "s")
	}
	value, err := strconv.ParseFloat(text, 64)
	switch {
	case err != nil:
		return fmt.Errorf("value is %.40q, expected a number", text)
	case unit == "%":
		value = ucum.RoundValue(100 * value) // HealthKit's percentages are fractions.
	case kind.Name == "body_mass_index" && unit == "count":
		unit = kind.Unit
	case strings.Contains(unit, "<"):
		unit = molarMassPattern.ReplaceAllString(unit, "")
	}
	return i.store.AddSample(kind.Code, start, end, value, unit)
}
