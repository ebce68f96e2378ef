package healthfile

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	patientType, observationType, reportType = "Patient", "Observation", "DiagnosticReport"

	loincSystem = "http://loinc.org"
	// The IEEE 11073 code of an ECG's lead I.
	deviceCodeSystem, leadOneCode = "urn:iso:std:iso:11073:10101", "131329"
)

var resourceTypePattern = regexp.MustCompile(`^[A-Z][a-z][A-Za-z]+$`)

// resourceHeader has what all kinds of resources encode alike, and the entries of a nested bundle.
type resourceHeader struct {
	ResourceType string          `json:"resourceType"`
	ID           string          `json:"id"`
	Status       json.RawMessage `json:"status"`
	Meta         struct {
		VersionID   string `json:"versionId"`
		LastUpdated string `json:"lastUpdated"`
	} `json:"meta"`
	Entries   []bundleEntry     `json:"entry"`
	Contained []json.RawMessage `json:"contained"`
}

type concept struct {
	Codings []struct{ System, Code string } `json:"coding"`
	Text    string                          `json:"text"`
}

type quantity struct {
	Value                          *json.Number
	Comparator, Unit, System, Code string
}

// measurement is an Observation, or one of its components.
type measurement struct {
	Code                 concept
	ValueQuantity        *quantity
	ValueInteger         *json.Number
	ValueBoolean         *bool
	ValueCodeableConcept *concept
	ValueString          string
	ValueDateTime        string
	ValueSampledData     *struct {
		Origin     quantity
		Period     float64
		Factor     *float64
		Dimensions int
		Data       string
	}
	ValueRange, ValueRatio any
}

// observation also decodes a DiagnosticReport.
type observation struct {
	measurement
	Subject                             subjectReference
	Identifiers                         []identifier `json:"identifier"`
	EffectiveDateTime, EffectiveInstant string
	EffectivePeriod                     struct{ Start, End string }
	Components                          []measurement `json:"component"`
}

func (c concept) getFirstCode() string {
	if len(c.Codings) == 0 {
		return c.Text
	}
	return c.Codings[0].Code
}

func (o *observation) getStartText() string {
	return cmp.Or(o.EffectiveDateTime, o.EffectiveInstant, o.EffectivePeriod.Start, o.EffectivePeriod.End)
}

// fhirReader reads all files twice, because a later version or the Patient may come before or after an Observation.
type fhirReader struct {
	*importer
	versions *versionIndex
	subjects subjectChecker
}

func (i *importer) importFHIR() error {
	r := &fhirReader{importer: i, versions: newVersionIndex(), subjects: subjectChecker{patients: map[string][]string{}}}
	for _, visit := range []func(bundleEntry, resourceHeader) error{r.indexResource, r.addResource} {
		for _, file := range i.fhirFiles {
			r.subjects.beginFile(file)
			if err := r.visitResources(file, func(entry bundleEntry) error { return visitNested(entry, visit) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func visitNested(entry bundleEntry, visit func(bundleEntry, resourceHeader) error) (err error) {
	var header resourceHeader
	if entry.Resource != nil {
		if err = decodeResource(entry.Resource, &header); err == nil && !resourceTypePattern.MatchString(header.ResourceType) {
			err = fmt.Errorf("resourceType is %.40q, expected a name such as Observation", header.ResourceType)
		}
	}
	for _, nested := range header.Entries {
		err = cmp.Or(err, visitNested(nested, visit))
	}
	if err != nil {
		return err
	}
	return visit(entry, header)
}

func decodeResource(data []byte, value any) error {
	err := json.Unmarshal(data, value)
	if typeErr, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("%s is a JSON %s, which FHIR does not permit there", cmp.Or(strings.TrimPrefix(typeErr.Field, "measurement."), "resource"), typeErr.Value)
	}
	return err
}

func (h resourceHeader) getStatusRank() statusRank {
	return statusRanks[strings.Trim(string(h.Status), `"`)]
}

func (r *fhirReader) indexResource(entry bundleEntry, header resourceHeader) error {
	r.versions.addDeletion(entry)
	switch header.ResourceType {
	case patientType:
		var patient patientResource
		if err := decodeResource(entry.Resource, &patient); err != nil {
			return err
		}
		r.subjects.addPatient(header.ID, entry.FullURL, patient)
	case observationType, reportType:
		var o observation
		rank := header.getStatusRank()
		// A retracted resource is often one that was malformed. Of a report, only the identity is needed.
		if err := decodeResource(entry.Resource, &o); err != nil && rank != rankRetracted && header.ResourceType == observationType {
			return err
		}
		if rank >= rankCorrected || header.ResourceType == reportType || r.needsObservation(&o) {
			r.versions.addVersion(getResourceKey(entry, header, &o), r.versions.getVersion(header, &o))
		}
	}
	return nil
}

func (r *fhirReader) needsObservation(o *observation) bool {
	return slices.ContainsFunc(append(o.Components, o.measurement), func(m measurement) bool { return slices.ContainsFunc(m.listCodes(), r.store.NeedsCode) })
}

// locateResource returns a function that adds the position of the current resource to an error.
func (r *fhirReader) locateResource() func(error) error {
	position := r.stream.streamPosition
	return func(err error) error { return fmt.Errorf("%s: %w", position.file.name, r.locateError(position, err)) }
}

func (r *fhirReader) addResource(entry bundleEntry, header resourceHeader) error {
	if header.ResourceType == patientType {
		return r.addPatient(header.ID, entry, "")
	} else if header.ResourceType != observationType && (header.ResourceType != reportType || len(header.Contained) == 0) || header.getStatusRank() == rankRetracted {
		return nil
	}
	var o observation
	err := decodeResource(entry.Resource, &o)
	if err != nil || r.versions.isSuperseded(getResourceKey(entry, header, &o), r.versions.getVersion(header, &o)) {
		return err
	} else if header.ResourceType == observationType {
		return r.addObservation(&o, header.Contained)
	}
	for _, resource := range header.Contained {
		err = cmp.Or(err, r.addContainedResult(resource, &o, header.Contained))
	}
	return err
}

// addPatient takes a contained Patient without an id, and with its local ID as fallbackName.
func (r *fhirReader) addPatient(id string, entry bundleEntry, fallbackName string) error {
	var patient patientResource
	if err := decodeResource(entry.Resource, &patient); err != nil {
		return err
	} else if err := r.subjects.checkPatient(patient, append(listPatientNames(id, entry.FullURL, patient), fallbackName)...); err != nil {
		return err
	}
	return r.addPerson(patient.BirthDate, patient.Gender, r.locateResource())
}

// addContainedResult adds resource if it is an Observation. It takes the subject and the time of report, unless it has its own.
func (r *fhirReader) addContainedResult(resource json.RawMessage, report *observation, contained []json.RawMessage) error {
	var header resourceHeader
	var o observation
	if err := decodeResource(resource, &header); err != nil || header.ResourceType != observationType || header.getStatusRank() == rankRetracted {
		return err
	} else if err := decodeResource(resource, &o); err != nil {
		return err
	}
	if o.Subject = cmp.Or(o.Subject, report.Subject); o.getStartText() == "" {
		o.EffectiveDateTime, o.EffectivePeriod = report.EffectiveDateTime, report.EffectivePeriod
	}
	return r.addObservation(&o, contained)
}

// checkObservationSubject also adds a subject that is one of contained.
func (r *fhirReader) checkObservationSubject(o *observation, contained []json.RawMessage) error {
	for _, resource := range contained {
		var header resourceHeader
		if err := decodeResource(resource, &header); err != nil {
			return err
		} else if header.ResourceType == patientType && o.Subject.Reference == "#"+header.ID {
			return r.addPatient("", bundleEntry{Resource: resource}, o.Subject.Reference)
		}
	}
	if !r.needsObservation(o) && nonPersonPattern.MatchString(o.Subject.Reference) {
		return nil
	}
	return r.subjects.checkSubject(observationType, o.Subject.listNames()...)
}

func (r *fhirReader) addObservation(o *observation, contained []json.RawMessage) error {
	err := r.checkObservationSubject(o, contained)
	for _, m := range append(o.Components, o.measurement) {
		for _, code := range m.listCodes() {
			if err == nil && r.store.NeedsCode(code) {
				end, sampleErr := r.addMeasurement(code, o, m)
				r.noteSource(code, end, r.stream.file.modificationTime)
				err = r.noteDefect(code, end, sampleErr, r.locateResource())
			}
		}
	}
	return err
}

// listCodes omits the code of an ECG study, which may have any lead, unless the measurement is a waveform.
func (m measurement) listCodes() (codes []string) {
	for _, coding := range m.Code.Codings {
		if coding.System == deviceCodeSystem && coding.Code == leadOneCode {
			coding.System, coding.Code = loincSystem, samples.ECGCode
		}
		if strings.TrimSuffix(strings.Replace(coding.System, "https:", "http:", 1), "/") == loincSystem && (coding.Code != samples.ECGCode || m.ValueSampledData != nil) {
			codes = append(codes, coding.Code)
		}
	}
	return codes
}

// parseDateTime takes a date for its noon in UTC, which keeps the day.
func parseDateTime(text string) (time.Time, error) {
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return date.Add(12 * time.Hour), nil
	}
	return samples.ParseTime(text)
}

// parsePeriod takes a period of one date for that whole day in location. Other dates state only a precision,
// as those of a night do, so whole days would overlap the next period.
func parsePeriod(startText, endText string, location *time.Location) (start, end time.Time, err error) {
	if date, err := time.ParseInLocation(time.DateOnly, endText, location); err == nil && startText == endText {
		return date, date.AddDate(0, 0, 1), nil
	}
	start, startErr := parseDateTime(startText)
	end, endErr := parseDateTime(cmp.Or(endText, startText))
	// The noon of a date must not pass a time of that day at the other end.
	if end.Before(start) && strings.HasPrefix(endText, startText) {
		start = end
	} else if end.Before(start) && strings.HasPrefix(startText, endText) {
		end = start
	}
	return start, end, cmp.Or(startErr, endErr)
}

// addMeasurement also returns the latest time at which the measurement can have ended.
func (r *fhirReader) addMeasurement(code string, o *observation, m measurement) (end time.Time, err error) {
	startText := o.getStartText()
	endText := cmp.Or(o.EffectivePeriod.End, startText)
	start, end, err := parsePeriod(startText, o.EffectivePeriod.End, r.store.GetTime().Location())
	if series := m.ValueSampledData; err == nil && series != nil && series.Period > 0 {
		// An effective time can be the start of a series. Its points up to the present may be needed.
		durationMs := min(float64(len(strings.Fields(series.Data)))*series.Period, float64(r.store.GetTime().Sub(start).Milliseconds()))
		if seriesEnd := start.Add(time.Duration(durationMs * float64(time.Millisecond))); seriesEnd.After(end) {
			end = seriesEnd
		}
	}
	if err != nil && !protocol.IsConstantCode(code) {
		// A year or a month alone is harmless if all of it precedes the window.
		end = r.store.GetTime()
		if year, yearErr := time.Parse("2006", endText[:min(4, len(endText))]); yearErr == nil && year.Year() < end.Year() {
			end = year.AddDate(1, 0, 0)
		}
		return end, fmt.Errorf("effective time of code %s: %w", code, err)
	} else if !r.store.NeedsSample(code, end) {
		return end, nil
	}
	return end, r.addValue(code, start, end, m)
}

func (r *fhirReader) addValue(code string, start, end time.Time, m measurement) error {
	if m.ValueInteger != nil {
		m.ValueQuantity = &quantity{Value: m.ValueInteger}
	}
	switch {
	case m.ValueQuantity != nil && m.ValueQuantity.Comparator != "" || m.ValueRange != nil || m.ValueRatio != nil:
		return fmt.Errorf("code %s has a bound, a range or a ratio, expected one value", code)
	case m.ValueQuantity != nil && m.ValueQuantity.Value != nil:
		value, err := m.ValueQuantity.Value.Float64()
		if err != nil {
			return err
		}
		return r.store.AddSample(code, start, end, value, m.ValueQuantity.getUnit())
	case m.ValueSampledData != nil:
		return r.addSampledData(code, start, m)
	}
	return r.store.AddText(code, start, end, m.getText())
}

// getUnit prefers the UCUM code to the text for people. A quantity with neither is a plain number.
func (q *quantity) getUnit() string {
	if q.System != "" && !strings.Contains(q.System, "unitsofmeasure.org") {
		return cmp.Or(q.Unit, q.Code, "1")
	}
	return cmp.Or(q.Code, q.Unit, "1")
}

// getText returns "" for an absent value.
func (m measurement) getText() string {
	switch value := m.ValueCodeableConcept; {
	case value != nil && len(value.Codings) > 0:
		return cmp.Or(value.Codings[0].Code, value.Text)
	case value != nil:
		return value.Text
	case m.ValueBoolean != nil:
		return strconv.FormatBool(*m.ValueBoolean)
	}
	return cmp.Or(m.ValueString, m.ValueDateTime[:min(len(m.ValueDateTime), len(time.DateOnly))])
}

// addSampledData adds an ECG as a waveform, and the points of any other series as samples.
func (r *fhirReader) addSampledData(code string, start time.Time, m measurement) error {
	data, values := m.ValueSampledData, []float32(nil)
	origin, err := cmp.Or(data.Origin.Value, new(json.Number("0"))).Float64()
	if err != nil || data.Dimensions != 1 || !(data.Period > 0) {
		return fmt.Errorf("valueSampledData has %d dimensions and the period %v, expected 1, a positive period and a finite origin", data.Dimensions, data.Period)
	}
	getTime := func(index int) time.Time {
		return start.Add(time.Duration(float64(index) * data.Period * float64(time.Millisecond)))
	}
	for text := range strings.FieldsSeq(data.Data) {
		value, err := strconv.ParseFloat(text, 64)
		if text == "E" || text == "L" || text == "U" {
			value = math.NaN() // An error, or a value beyond a limit of detection.
		} else if err != nil {
			return fmt.Errorf("value %d of valueSampledData is %.40q, expected a number", len(values)+1, text)
		}
		value = origin + value**cmp.Or(data.Factor, new(1.0))
		if values = append(values, float32(value)); code != samples.ECGCode && !math.IsNaN(value) {
			if err := r.store.AddSample(code, getTime(len(values)-1), getTime(len(values)), value, data.Origin.getUnit()); err != nil {
				return err
			}
		}
	}
	if len(values) == 0 || samples.FindKind(code).Name != "" && code != samples.ECGCode {
		return nil
	}
	return r.store.AddWaveform(code, start, getTime(len(values)), values, data.Origin.getUnit())
}
