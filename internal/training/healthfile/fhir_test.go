package healthfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// formatObservation returns one of 29 March. members are further JSON members, which replace those of the same name.
func formatObservation(kindName string, value int, members ...string) string {
	kind := samples.FindKind(kindName)
	return fmt.Sprintf(`{"resourceType": "Observation", "status": "final", "code": {"coding": [{"system": "http://loinc.org", "code": %q}]}, %s}`, kind.Code,
		strings.Join(append([]string{`"effectiveDateTime": "2024-03-29T08:00:00Z"`, fmt.Sprintf(`"valueQuantity": {"value": %d, "code": %q}`, value, kind.Unit)}, members...), ","))
}

func formatBundle(fullURL, resource string) string {
	return fmt.Sprintf(`{"resourceType": "Bundle", "entry": [{"fullUrl": %q, "resource": %s}]}`, fullURL, resource)
}

// writeFiles returns a directory with the files 0.json, 1.json and so on.
func writeFiles(t *testing.T, directory string, contents ...string) string {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	for i, content := range contents {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(i, ".json")), []byte(content), 0o600))
	}
	return directory
}

func TestOnlyTheLastVersionOfAnObservationCounts(t *testing.T) {
	const id, preliminary, amended, retracted = `"id": "17"`, `"status": "preliminary"`, `"status": "amended"`, `"status": "entered-in-error"`
	const firstTime, secondTime = `"meta": {"lastUpdated": "2024-03-29T09:00:00Z"}`, `"meta": {"lastUpdated": "2024-03-29T17:00:00+07:00"}`
	const identified, firstURL, secondURL = `"identifier": [{"value": "order"}]`, "https://a.example/Observation/17", "https://b.example/Observation/17"
	formatStale := func(members ...string) string { return formatObservation("glucose", 250, members...) }
	formatCurrent := func(members ...string) string { return formatObservation("glucose", 100, members...) }
	formatReport := func(status, observation string) string {
		return `{"resourceType": "DiagnosticReport", "id": "r", ` + status + `, "contained": [` + observation + `]}`
	}
	for name, files := range map[string][2]string{
		"status":                     {formatStale(id, preliminary), formatCurrent(id)},
		"update time":                {formatStale(id, amended, firstTime), formatCurrent(id, secondTime)},
		"version number":             {formatStale(id, `"meta": {"versionId": "9"}`), formatCurrent(id, `"meta": {"versionId": "10"}`)},
		"correction without a time":  {formatStale(id, firstTime), formatCurrent(id, amended)},
		"correction of the code":     {formatStale(id), formatCurrent() + formatObservation("weight", 70, id, amended)},
		"URL without an ID":          {formatBundle("urn:uuid:a", formatStale()), formatCurrent() + formatBundle("urn:uuid:a", formatStale(retracted))},
		"identifier without an ID":   {formatStale(identified, preliminary), formatCurrent(identified)},
		"URL of one copy":            {formatBundle(firstURL, formatStale(preliminary)), formatCurrent(id)},
		"deletion":                   {formatBundle(firstURL, formatStale(id)), formatCurrent() + `{"resourceType": "Bundle", "entry": [{"request": {"method": "DELETE", "url": "Observation/17"}}]}`},
		"ID of another server":       {formatBundle(secondURL, formatObservation("weight", 70, id, amended)), formatBundle(firstURL, formatCurrent(id))},
		"ID of another code":         {formatObservation("weight", 70, id, secondTime), formatCurrent(id, firstTime)},
		"identifier of an order":     {formatObservation("weight", 70, identified, retracted), formatCurrent(identified)},
		"contained":                  {formatReport(preliminary, formatStale(id, preliminary)), formatReport(`"status": "final"`, formatCurrent(id))},
		"retraction of the report":   {formatBundle("https://a.example/DiagnosticReport/r", formatReport(preliminary, formatStale(id))), formatCurrent() + formatReport(retracted, "")},
		"deletion of the report":     {formatReport(preliminary, formatStale(id)), formatCurrent() + `{"resourceType": "Bundle", "entry": [{"request": {"method": "DELETE", "url": "DiagnosticReport/r"}}]}`},
		"correction of the report":   {formatReport(preliminary, formatStale(id)), formatReport(amended, formatCurrent(`"id": "other"`))},
		"version after a retraction": {formatStale(id, retracted, `"meta": {"versionId": "2"}`), formatCurrent(id, `"meta": {"versionId": "3"}`)},
		"retracted report":           {formatReport(retracted, formatStale(id)), formatCurrent(id)},
	} {
		for _, first := range []int{0, 1} {
			rows, err := importRows(t, writeFiles(t, t.TempDir(), files[first], files[1-first]), 1, "glucose max", "glucose count", "weight max")
			require.NoError(t, err, name)
			require.Equal(t, []string{"100", "1"}, rows[0][:2], name)
		}
	}
}

func TestObservationsOfTwoProvidersWithOneIDBothCount(t *testing.T) {
	formatFile := func(patientID string, value int, updateTime string) string {
		return `{"resourceType": "Patient", "id": "` + patientID + `"}` +
			formatObservation("glucose", value, `"id": "17", "subject": {"reference": "Patient/`+patientID+`"}, "meta": {"lastUpdated": "`+updateTime+`"}`)
	}
	rows, err := importRows(t, writeFiles(t, t.TempDir(), formatFile("p1", 80, "2024-03-29T09:00:00Z"), formatFile("p2", 120, "2024-03-30T09:00:00Z")), 1, "glucose mean")
	require.NoError(t, err)
	require.Equal(t, [][]string{{"100"}}, rows)
}

func TestObservationsOfASecondPatientAreRefused(t *testing.T) {
	const first, second = `"reference": "Patient/p1"`, `"reference": "Patient/p2"`
	const patient = `{"resourceType": "Patient", "id": "p1", "identifier": [{"value": "n1"}]}`
	formatReading := func(subject string) string { return formatObservation("glucose", 100, `"subject": {`+subject+`}`) }
	formatTwin := func(number string) string {
		return `{"resourceType": "Patient", "id": "twin", "birthDate": "2020-01-01", "identifier": [{"system": "urn:mrn", "value": "` + number + `"}]}`
	}
	for name, files := range map[string][]string{
		"beside a Patient":              {patient + formatReading(second)},
		"identifiers":                   {formatReading(`"identifier": {"value": "n1"}`) + formatReading(`"identifier": {"value": "n2"}`)},
		"files and a Patient":           {formatReading(first), formatReading(second), patient},
		"files":                         {formatReading(first), formatReading(second)},
		"shared identifier":             {patient + strings.Replace(patient, "p1", "p2", 1) + formatReading(second)},
		"ID beside a shared identifier": {patient + formatReading(second+`, "identifier": {"value": "n1"}`)},
		"ID that equals an identifier":  {patient + formatReading(`"reference": "Patient/n1"`)},
		"contained twin":                {formatTwin("1") + formatObservation("glucose", 100, `"subject": {"reference": "#twin"}, "contained": [`+formatTwin("2")+`]`)},
		"related person":                {`{"resourceType": "Patient", "id": "p1", "link": [{"type": "seealso", "other": {"reference": "RelatedPerson/p2"}}]}` + formatReading(second)},
		"contained Patient":             {patient + formatObservation("glucose", 100, `"subject": {"reference": "#baby"}, "contained": [{"resourceType": "Patient", "id": "baby"}]`)},
		"contained":                     {patient + `{"resourceType": "DiagnosticReport", "subject": {` + second + `}, "contained": [` + formatObservation("glucose", 100) + `]}`},
	} {
		_, err := importRows(t, writeFiles(t, t.TempDir(), files...), 1, "glucose max")
		require.ErrorContains(t, err, "second patient", name)
	}
	for name, directory := range map[string]string{
		"names of one Patient": writeFiles(t, t.TempDir(), formatReading(first)+formatReading(`"reference": "urn:uuid:u"`)+formatReading(`"identifier": {"value": "n1"}`)+
			formatReading(`"reference": "Patient?identifier=https://a.example/mrn%7Cn1"`), formatBundle("urn:uuid:u", patient)),
		"reference of a laboratory": writeFiles(t, t.TempDir(), patient+formatReading(`"reference": "https://lab.example/Patient/p2", "identifier": {"value": "n1"}`)),
		"merged record":             writeFiles(t, t.TempDir(), `{"resourceType": "Patient", "id": "p1", "link": [{"other": {`+second+`}}]}`+formatReading(second)),
		"shared identifier":         writeFiles(t, t.TempDir(), patient, strings.Replace(patient, "p1", "p2", 1)+formatReading(`"identifier": {"value": "n1"}`)),
		"subject that is a device":  writeFiles(t, t.TempDir(), patient+formatReading(first), formatObservation("weight", 1, `"subject": {"reference": "Device/meter"}`)),
		"contained Patient": writeFiles(t, t.TempDir(), patient+`{"resourceType": "DiagnosticReport", "effectiveDateTime": "2024-03-29", "subject": {"reference": "#p1"}, "contained": [`+
			patient+","+formatObservation("glucose", 100, `"effectiveDateTime": ""`)+`]}`),
		"two providers":    writeFiles(t, t.TempDir(), patient+formatReading(first), `{"resourceType": "Patient", "id": "p2"}`+formatReading(second)),
		"clinical records": writeFiles(t, filepath.Join(t.TempDir(), appleClinicalDirectory), formatReading(first), formatReading(second), patient),
	} {
		rows, err := importRows(t, directory, 1, "glucose max")
		require.NoError(t, err, name)
		require.Equal(t, [][]string{{"100"}}, rows, name)
	}
}

func formatSteps(value int, start, end string) string {
	return formatObservation("steps", value, `"effectiveDateTime": ""`, fmt.Sprintf(`"effectivePeriod": {"start": %q, "end": %q}`, start, end))
}

func TestPeriodOfDatesOverlapsTheSamplesOfItsDay(t *testing.T) {
	content := formatSteps(12500, "2024-03-29", "2024-03-29") + formatSteps(12200, "2024-03-29", "2024-03-29") +
		formatSteps(900, "2024-03-29T23:00:00Z", "2024-03-29T23:30:00Z") + formatSteps(1000, "2024-03-30", "2024-03-30")
	rows, err := importRows(t, writeContent(t, content), 1, "steps sum")
	require.NoError(t, err)
	require.Equal(t, [][]string{{"13500"}}, rows)
}

func TestConsecutivePeriodsOfTwoDatesDoNotOverlap(t *testing.T) {
	content := formatSteps(1000, "2024-03-27", "2024-03-28") + formatSteps(1000, "2024-03-28", "2024-03-29") + formatSteps(1000, "2024-03-29", "2024-03-30")
	rows, err := importRows(t, writeContent(t, content), 1, "steps sum")
	require.NoError(t, err)
	require.Equal(t, [][]string{{"3000"}}, rows)
}

func TestPeriodMayHaveADateAndATimeOfThatDay(t *testing.T) {
	content := formatSteps(1000, "2024-03-28", "2024-03-28T09:00:00Z") + formatSteps(100, "2024-03-29T15:00:00Z", "2024-03-29")
	rows, err := importRows(t, writeContent(t, content), 1, "steps sum")
	require.NoError(t, err)
	require.Equal(t, [][]string{{"1100"}}, rows)
}

func TestOutdatedFileDoesNotShortenTheWindowOfAnotherCode(t *testing.T) {
	directory := writeFiles(t, t.TempDir(), formatObservation("sleep", 8, `"effectiveDateTime": "2024-03-09"`), formatObservation("steps", 1000))
	require.NoError(t, os.Chtimes(filepath.Join(directory, "0.json"), time.Time{}, time.Date(2024, 3, 10, 12, 0, 0, 0, time.UTC)))
	rows, err := importRows(t, directory, 1, "sleep daily_sum", "steps daily_sum")
	require.NoError(t, err)
	require.Equal(t, [][]string{{"8", "1000"}}, rows)
}

func TestSeriesThatBeginsBeforeTheWindowHasItsLaterPoints(t *testing.T) {
	content := formatObservation("glucose", 0, `"valueQuantity": null`, `"effectiveDateTime": "2024-01-31T00:00:00Z"`,
		`"valueSampledData": {"origin": {"value": 0, "code": "mg/dL"}, "period": 86400000, "dimensions": 1, "data": "`+strings.Repeat("100 ", 40)+`"}`)
	rows, err := importRows(t, writeContent(t, content), 1, "glucose count")
	require.NoError(t, err)
	require.Equal(t, [][]string{{"10"}}, rows)
}

func TestTotalEndsWithItsOwnFileAtItsOwnOffset(t *testing.T) {
	content := formatSteps(1000, "2024-03-26T08:00:00-08:00", "2024-03-26T09:00:00-08:00") + formatSteps(100, "2024-03-27T08:00:00-08:00", "2024-03-27T09:00:00-08:00")
	directory := writeFiles(t, t.TempDir(), content, formatObservation("glucose", 100))
	// That is 18:00 on 27 March at the samples' offset.
	require.NoError(t, os.Chtimes(filepath.Join(directory, "0.json"), time.Time{}, time.Date(2024, 3, 28, 2, 0, 0, 0, time.UTC)))
	steps, dailySteps, glucose := newTerms(1, "steps sum"), newTerms(1, "steps daily_sum"), newTerms(1, "glucose count")
	store := openStore(t, steps, dailySteps, glucose)
	require.NoError(t, Import(t.Context(), store, directory))
	for terms, expected := range map[*protocol.Terms]string{steps: "1000", dailySteps: "1000", glucose: "1"} {
		table, err := store.ReadTable(terms)
		require.NoError(t, err)
		require.Equal(t, [][]string{{expected}}, table.Rows)
	}
}

func TestKnownBugRecordThatWasMergedTwiceIsRefused(t *testing.T) {
	const content = `{"resourceType": "Patient", "id": "p1", "link": [{"type": "replaced-by", "other": {"reference": "Patient/p2"}}]}
{"resourceType": "Patient", "id": "p2", "link": [{"type": "replaced-by", "other": {"reference": "Patient/p3"}}]}
{"resourceType": "Patient", "id": "p3"}`
	_, err := importRows(t, writeContent(t, content+formatObservation("glucose", 100)), 1, "glucose max")
	require.ErrorContains(t, err, "second patient", "if this file is now read, update fhir-second-patient-undetected.md")
}
