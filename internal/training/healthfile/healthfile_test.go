package healthfile

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	appleExport = `<?xml version="1.0" encoding="UTF-8"?>
<!DOCTYPE HealthData [
<!ATTLIST Record type CDATA #REQUIRED
<!ELEMENT Me EMPTY>
]>
<HealthData locale="vi_VN">
 <Me HKCharacteristicTypeIdentifierDateOfBirth="1970-05-17" HKCharacteristicTypeIdentifierBiologicalSex="HKBiologicalSexFemale"/>
 <Record type="HKQuantityTypeIdentifierOxygenSaturation" sourceName="A` + "\v" + `" unit="%" startDate="2024-03-29 08:00:00 +0700" endDate="2024-03-29 08:00:00 +0700" value="0.97"/>
 <Record type="HKQuantityTypeIdentifierBloodGlucose" unit="mmol&lt;180.1558800000541&gt;/L" startDate="2024-03-29 08:00:00 +0700" endDate="2024-03-29 08:00:00 +0700" value="5"/>
 <Record type="HKCategoryTypeIdentifierSleepAnalysis" startDate="2024-03-28 22:00:00 +0700" endDate="2024-03-29 07:00:00 +0700" value="HKCategoryValueSleepAnalysisInBed"/>
 <Record type="HKCategoryTypeIdentifierSleepAnalysis" startDate="2024-03-28 23:00:00 +0700" endDate="2024-03-29 06:30:00 +0700" value="HKCategoryValueSleepAnalysisAsleepCore"/>
 <WorkoutStatistics startDate="1" startDate="2"/>
</HealthData>
`
	appleECG = "Name,Lan\nAufzeichnungsdatum,2024-03-29 10:15:00 +0100\nKlassifizierung,Sinusrhythmus\nGerät,\"Watch6,7\"\nMessrate,2 Hertz\n\nEinheit,µV\n\n57,5\n-66,25\n"
	bundle   = `{"entry": [
{"resource": {"resourceType": "Patient", "id": "p", "birthDate": "1970-05-17", "gender": "female"}},
{"resource": {"resourceType": "Observation", "id": "wrong", "status": "final", "subject": {"reference": "urn:uuid:p"}, "effectiveDateTime": "2024-03-29",
  "code": {"coding": [{"system": "http://loinc.org", "code": "2339-0"}]}, "valueQuantity": {"value": 900, "unit": "mg/dL"}}},
{"resource": {"resourceType": "Observation", "status": "final", "subject": {"reference": "Patient/p"}, "effectivePeriod": {"start": "2024-03-29T08:00:00+07:00"}, "component": [
  {"code": {"coding": [{"system": "http://loinc.org", "code": "2339-0"}]}, "valueQuantity": {"value": 5, "unit": "text", "code": "mmol/L"}},
  {"code": {"coding": [{"system": "http://loinc.org", "code": "59408-5"}]}, "valueQuantity": {"value": 97, "code": "%"}},
  {"code": {"coding": [{"system": "http://loinc.org", "code": "93832-4"}]}, "valueQuantity": {"value": 450, "code": "min"}},
  {"code": {"coding": [{"system": "http://loinc.org", "code": "8601-7"}]}, "valueString": "sinus_rhythm"},
  {"code": {"coding": [{"system": "urn:iso:std:iso:11073:10101", "code": "131329"}]},
   "valueSampledData": {"origin": {"value": 1, "code": "uV"}, "period": 500, "factor": 0.25, "dimensions": 1, "data": "226 -269"}}]}}
], "resourceType": "Bundle"}
{"resourceType": "Observation", "id": "wrong", "status": "entered-in-error"}
`
)

// newTerms takes columns as "KIND AGGREGATE", with windows of 30 days.
func newTerms(rowCount uint16, columns ...string) *protocol.Terms {
	terms := protocol.NewScopeTerms(protocol.Scope{Purpose: "research", Currency: "USD", Fields: []string{"all"}}, "", "", 0)
	terms.Samples = protocol.SampleTable{RowCount: rowCount, StepDays: 7}
	for i, column := range columns {
		name, aggregate, _ := strings.Cut(column, " ")
		kind := samples.FindKind(name)
		source, declaration := protocol.SampleSource{Column: fmt.Sprint("c", i), Code: kind.Code, Aggregate: aggregate, WindowDays: 30}, cells.Column{Type: cells.TypeNumber, Unit: kind.Unit}
		if protocol.IsConstantCode(kind.Code) {
			source.WindowDays = 0
		} else if aggregate == protocol.AggregateSegment {
			source.Length, source.RateHz, terms.Samples.StepDays = 2, 2, 0
		}
		if kind.Unit == "" && aggregate == protocol.AggregateLatest {
			declaration.Type = cells.TypeText
		}
		terms.Samples.Sources = append(terms.Samples.Sources, source)
		for _, declaration.Name = range source.ListColumnNames() {
			terms.Columns, terms.Fields[0].Columns = append(terms.Columns, declaration), append(terms.Fields[0].Columns, declaration.Name)
		}
	}
	return terms
}

func openStore(t *testing.T, signed ...*protocol.Terms) *samples.Store {
	store, err := samples.OpenStore(samples.Config{
		Directory: t.TempDir(), Key: make([]byte, samples.KeySize), ListTerms: func() ([]*protocol.Terms, error) { return signed, nil },
		GetTime: func() time.Time { return time.Date(2024, 3, 31, 12, 0, 0, 0, time.UTC) },
	})
	require.NoError(t, err)
	return store
}

func importRows(t *testing.T, path string, rowCount uint16, columns ...string) ([][]string, error) {
	terms := newTerms(rowCount, columns...)
	store := openStore(t, terms)
	importErr := Import(t.Context(), store, path)
	table, err := store.ReadTable(terms)
	if importErr != nil {
		require.ErrorAs(t, err, new(*samples.MissingDataError), "no study may read a partial import")
	}
	return cmp.Or(table, new(samples.Table)).Rows, cmp.Or(importErr, err)
}

func writeContent(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func importContent(t *testing.T, content string) ([][]string, error) {
	return importRows(t, writeContent(t, content), 9, "birth_date age", "sex latest", "oxygen_saturation min", "glucose mean", "sleep sum", "ecg segment", "ecg_classification latest")
}

func buildArchive(t *testing.T, ecg string) string {
	var buffer bytes.Buffer
	writer := zip.NewWriter(&buffer)
	for name, content := range map[string]string{"xuất.xml": appleExport, "export_cda.xml": "<", "._xuất.xml": "\x00", "electrocardiograms/ecg_2024-03-29.csv": ecg} {
		member, err := writer.CreateHeader(&zip.FileHeader{Name: "apple_health_export/" + name})
		require.NoError(t, err)
		fmt.Fprint(member, content)
	}
	require.NoError(t, writer.Close())
	return buffer.String()
}

func TestAppleHealthAndFHIRGiveTheSameRecord(t *testing.T) {
	for _, content := range []string{buildArchive(t, appleECG), bundle, "\ufeff" + strings.ReplaceAll(bundle, "\n", "\r\n")} {
		rows, err := importContent(t, content)
		require.NoError(t, err)
		require.Equal(t, [][]string{{"53", "female", "97", "90.07794", "7.5", "57.5", "-66.25", "sinus_rhythm"}}, rows)
	}
}

func TestDamagedOrUnknownFileIsRefusedWithItsPosition(t *testing.T) {
	replaceText := func(text, old, replacement string) string { return strings.Replace(text, old, replacement, 1) }
	archive := buildArchive(t, appleECG)
	for pattern, content := range map[string]string{
		"data: line 13: .*truncated":                              strings.TrimSuffix(appleExport, "</HealthData>\n"),
		`data: line 9: value is "5,1"`:                            replaceText(appleExport, `"5"`, `"5,1"`),
		`line 8: code 59408-5: the unit "kg" cannot`:              replaceText(appleExport, `"%"`, `"kg"`),
		"line 8: endDate: .*UTC offset":                           replaceText(appleExport, ` +0700" value`, `" value`),
		"line 1: .*no element HealthData":                         "<ClinicalDocument/>",
		"line 1: expected an Apple Health export":                 "",
		"line 2: .*no resourceType":                               "\n{\"activities-heart\": []}",
		"line 5: entry 3: the file is truncated":                  bundle[:len(bundle)/2],
		"line 14: .*second patient":                               bundle + `{"resourceType": "Observation", "subject": {"reference": "Patient/q"}}`,
		"line 5: entry 3: .*a bound":                              replaceText(bundle, `"value": 97`, `"value": 97, "comparator": "<"`),
		"line 2: entry 1: invalid character":                      replaceText(bundle, `"id": "p",`, `"id": "p"`),
		`line 3: entry 2: resourceType is "observation"`:          replaceText(bundle, "Observation", "observation"),
		"may be truncated":                                        archive[:len(archive)-30],
		"xuất.xml: .*checksum":                                    replaceText(archive, "0.97", "0.98"),
		`29.csv: line 10: value is "x"`:                           buildArchive(t, replaceText(appleECG, "-66,25", "x")),
		`29.csv: line 9: value is "57;5"`:                         buildArchive(t, replaceText(appleECG, "57,5", "57;5")),
		"has an unusable sample: .*line 2: entry 1: .*1980-03-31": replaceText(bundle, "1970-05-17", "1970"),
		"29.csv: lines 1 to 8: .*sample rate":                     buildArchive(t, replaceText(appleECG, "Hertz", "")),
	} {
		_, err := importContent(t, content)
		require.Regexp(t, pattern, fmt.Sprint(err))
	}
}

func TestUnusableSampleBlocksOnlyTheStudiesThatMayReadIt(t *testing.T) {
	for position, content := range map[string]string{
		"data: line 5: entry 3: code 59408-5 has a bound": strings.Replace(bundle, `"value": 97`, `"value": 97, "comparator": "<"`, 1),
		`data: line 8: code 59408-5: the unit "kg"`:       strings.Replace(appleExport, `"%"`, `"kg"`, 1),
	} {
		oxygen, glucose, yesterday := newTerms(1, "oxygen_saturation min"), newTerms(1, "glucose mean"), newTerms(1, "glucose mean", "oxygen_saturation min")
		yesterday.Samples.Sources[1].WindowDays = 1
		store := openStore(t, oxygen, glucose, yesterday)
		require.NoError(t, Import(t.Context(), store, writeContent(t, content)))
		_, err := store.ReadTable(oxygen)
		require.ErrorContains(t, err, position)
		for _, terms := range []*protocol.Terms{glucose, yesterday} {
			table, err := store.ReadTable(terms)
			require.NoError(t, err)
			require.Equal(t, "90.07794", table.Rows[0][0])
		}
	}
}

func TestOnlyCorrectionOfAFileIsFoundAtAnyOffset(t *testing.T) {
	formatReading := func(id, status string, value int) string {
		return fmt.Sprintf(`{"resource": {"resourceType": "Observation", "status": %q, "id": %q, "effectiveDateTime": "2024-03-%d",
"code": {"coding": [{"system": "http://loinc.org", "code": "8867-4"}]}, "valueQuantity": {"value": %[3]d, "code": "/min"}}}`, status, id, value)
	}
	start := `{"resourceType": "Bundle", "entry": [` + formatReading("a", "final", 20) + "," + formatReading("b", "final", 28) + ","
	for marker, correction := range map[string]string{
		"amended": formatReading("b", "amended", 20), "corrected": formatReading("b", "corrected", 20),
		"cancelled": formatReading("b", "cancelled", 28), "entered-in-error": formatReading("b", "entered-in-error", 28),
		"DELETE": `{"request": {"method": "DELETE", "url": "Observation/b"}}`, `\u`: `{"request": {"method": "\u0044ELETE", "url": "Observation/b"}}`,
	} {
		padding := strings.Repeat(" ", bufferSize-1-len(start)-strings.Index(correction, marker))
		rows, err := importRows(t, writeContent(t, start+padding+correction+"]}"), 1, "heart_rate max")
		require.NoError(t, err)
		require.Equal(t, [][]string{{"20"}}, rows, marker)
	}
}

func TestTwoAppleHealthExportsMustHaveOneDate(t *testing.T) {
	formatExport := func(date string) string {
		return strings.Replace(appleExport, " <Me ", ` <ExportDate value="`+date+` 08:00:00 +0700"/><Me `, 1)
	}
	rows, err := importRows(t, writeFiles(t, t.TempDir(), formatExport("2024-03-30"), formatExport("2024-03-30")), 1, "glucose count")
	require.NoError(t, err)
	require.Equal(t, [][]string{{"1"}}, rows)
	_, err = importRows(t, writeFiles(t, t.TempDir(), formatExport("2024-03-30"), formatExport("2024-03-31")), 1, "glucose count")
	require.ErrorContains(t, err, "keep only the latest export")
}

func TestOutdatedFHIRFileGivesNoPartialTotal(t *testing.T) {
	path := writeContent(t, strings.ReplaceAll(bundle, "2024-03-29", "2024-03-10"))
	rows, err := importRows(t, path, 1, "sleep sum")
	require.NoError(t, err)
	require.Equal(t, [][]string{{"7.5"}}, rows)
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Date(2024, 3, 15, 12, 0, 0, 0, time.Local)))
	_, err = importRows(t, path, 1, "sleep sum", "glucose mean")
	require.ErrorContains(t, err, "the samples end on 2024-03-15")
}

func TestECGClassificationIsTheSameInEachLanguage(t *testing.T) {
	for expected, texts := range map[string][]string{
		"sinus_rhythm":        {"Sinus Rhythm", "Nhịp xoang", "Rythme sinusal", "洞調律", "Синусовый ритм"},
		"atrial_fibrillation": {"Atrial Fibrillation", "Rung nhĩ", "Rung tâm nhĩ", "Vorhofflimmern", "Fibrilación auricular", "心房細動"},
		"":                    {"Inconclusive", "Poor Recording", "Heart Rate Over 120", "Không xác định"},
	} {
		for _, text := range texts {
			rows, err := importContent(t, buildArchive(t, strings.Replace(appleECG, "Sinusrhythmus", text, 1)))
			require.NoError(t, err)
			require.Equal(t, expected, rows[0][7], text)
		}
	}
}

// The committed files are the generator's for 800,000 bytes. FEDFENCE_EXPORT_BYTES generates another size, which needs pandas.
func TestGeneratedExportHasTheAggregatesOfPandasInBoundedMemory(t *testing.T) {
	path, byteCount := "testdata/export.zip", os.Getenv("FEDFENCE_EXPORT_BYTES")
	output, err := os.ReadFile("testdata/export_aggregates.json")
	if byteCount != "" {
		path = filepath.Join(t.TempDir(), "export.xml")
		output, err = exec.CommandContext(t.Context(), "python3", "testdata/generate_export.py", path, byteCount).Output()
	}
	require.NoError(t, err)
	var expected [][]float64
	require.NoError(t, json.Unmarshal(output, &expected))
	startTime := time.Now()
	rows, err := importRows(t, path, 4, "heart_rate mean", "heart_rate max", "heart_rate count", "steps sum", "steps daily_sum", "weight latest", "weight min")
	require.NoError(t, err)
	require.Len(t, rows, len(expected))
	for i, row := range rows {
		for j, cell := range row {
			actual, _ := protocol.ParseCellNumber(cell)
			require.InEpsilon(t, expected[i][j], actual, 1e-10, "row %d, column %d", i, j)
		}
	}
	status, _ := os.ReadFile("/proc/self/status")
	if match := regexp.MustCompile(`VmHWM:\s*([0-9]+)`).FindSubmatch(status); match != nil && byteCount != "" {
		info, err := os.Stat(path)
		require.NoError(t, err)
		peakKiB, _ := strconv.Atoi(string(match[1]))
		t.Logf("%d bytes in %s, with a peak of %d KiB", info.Size(), time.Since(startTime), peakKiB)
		require.Less(t, peakKiB<<10, 100_000_000)
	}
}
