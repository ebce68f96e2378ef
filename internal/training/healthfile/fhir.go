package healthfile

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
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
		LastUpdated string `json:"lastUpdated"`
	} `json:"meta"`
	Entries []bundleEntry `json:"entry"`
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

type observation struct {
	measurement
	Subject                             struct{ Reference string }
	EffectiveDateTime, EffectiveInstant string
	EffectivePeriod                     struct{ Start, End string }
	Components                          []measurement `json:"component"`
}

// version orders the copies of one Observation.
type version struct {
	isRetracted bool
	updateMs    int64
}

// correctionMarkers are the values that noteCorrection acts on, and the JSON escapes that could spell the last.
var correctionMarkers = []string{"amended", "corrected", "cancelled", "entered-in-error", http.MethodDelete, `\u004`, `\u005`}

// fhirReader first reads the files with one of correctionMarkers, because a correction may come before or after what it replaces.
type fhirReader struct {
	*importer
	// corrections has the last version of each Observation that was amended, retracted or deleted, by ID.
	corrections map[string]version
	// subjects has the patient of the current file, as its Observations and its Patient name it.
	subjects map[string]string
}

func (i *importer) importFHIR() error {
	r := &fhirReader{importer: i, corrections: map[string]version{}}
	for _, file := range i.fhirFiles {
		mayCorrect, err := file.containsAny(i.ctx, correctionMarkers)
		if err == nil && mayCorrect {
			err = r.visitFile(file, r.noteCorrection)
		}
		if err != nil {
			return err
		}
	}
	for _, file := range i.fhirFiles {
		if err := r.visitFile(file, r.addResource); err != nil {
			return err
		}
	}
	return nil
}

func (r *fhirReader) visitFile(file inputFile, visit func(bundleEntry, resourceHeader) error) error {
	r.subjects = map[string]string{}
	return r.visitResources(file, func(entry bundleEntry) error { return visitNested(entry, visit) })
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

func (h resourceHeader) hasStatus(statuses ...string) bool {
	return slices.Contains(statuses, strings.Trim(string(h.Status), `"`))
}

func (h resourceHeader) getVersion() version {
	updateTime, _ := samples.ParseTime(h.Meta.LastUpdated) // Without it, a version is the earliest.
	return version{h.hasStatus("entered-in-error", "cancelled"), updateTime.UnixMilli()}
}

func (r *fhirReader) noteCorrection(entry bundleEntry, header resourceHeader) error {
	id, current := header.ID, header.getVersion()
	if _, path, found := strings.Cut(entry.Request.URL, "Observation/"); found && entry.Request.Method == http.MethodDelete {
		id, _, _ = strings.Cut(path, "/")
		current.isRetracted = true
	} else if header.ResourceType != "Observation" || !current.isRetracted && !header.hasStatus("amended", "corrected") {
		return nil
	}
	if known, found := r.corrections[id]; id != "" && (!found || current.isRetracted || !known.isRetracted && known.updateMs < current.updateMs) {
		r.corrections[id] = current
	}
	return nil
}

// checkSubject refuses a file with the records of a second person, who signed nothing.
func (r *fhirReader) checkSubject(resourceType, reference string) error {
	reference, _, _ = strings.Cut(reference, "/_history/")
	id := reference[strings.LastIndexAny(reference, "/:")+1:]
	if r.subjects[resourceType] = cmp.Or(r.subjects[resourceType], id); id != "" && r.subjects[resourceType] != id {
		return fmt.Errorf("the %s is that of a second patient, expected the records of one", resourceType)
	}
	return nil
}

// locateResource returns a function that adds the position of the current resource to an error.
func (r *fhirReader) locateResource() func(error) error {
	position := r.stream.streamPosition
	return func(err error) error { return fmt.Errorf("%s: %w", position.file.name, r.locateError(position, err)) }
}

func (r *fhirReader) addResource(entry bundleEntry, header resourceHeader) error {
	if header.ResourceType == "Patient" {
		var patient struct{ BirthDate, Gender string }
		if err := cmp.Or(decodeResource(entry.Resource, &patient), r.checkSubject(header.ResourceType, header.ID)); err != nil {
			return err
		}
		return r.addPerson(patient.BirthDate, patient.Gender, r.locateResource())
	}
	current := header.getVersion()
	correction, isCorrected := r.corrections[header.ID]
	if header.ResourceType != "Observation" || current.isRetracted || isCorrected && (correction != current || !header.hasStatus("amended", "corrected")) {
		return nil
	}
	var o observation
	if err := decodeResource(entry.Resource, &o); err != nil {
		return err
	}
	err := r.checkSubject(header.ResourceType, o.Subject.Reference)
	for _, m := range append(o.Components, o.measurement) {
		for _, code := range m.listCodes() {
			if err == nil && r.store.NeedsCode(code) {
				end, sampleErr := r.addMeasurement(code, &o, m)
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

// addMeasurement also returns the latest time at which the measurement can have ended.
func (r *fhirReader) addMeasurement(code string, o *observation, m measurement) (end time.Time, err error) {
	startText := cmp.Or(o.EffectiveDateTime, o.EffectiveInstant, o.EffectivePeriod.Start, o.EffectivePeriod.End)
	endText := cmp.Or(o.EffectivePeriod.End, startText)
	start, startErr := parseDateTime(startText)
	end, endErr := parseDateTime(endText)
	if err := cmp.Or(startErr, endErr); err != nil && !protocol.IsConstantCode(code) {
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
