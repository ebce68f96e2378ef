package mobile

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/samples"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var errSamplesNotOpen = errors.New("the sample store is not open: call OpenSamples after OpenDevice")

// OpenSamples opens the encrypted store of samples. Call it after each OpenDevice, before or after LinkPatient. key is 32 random bytes
// that the app can read while the phone is locked. utcOffsetSeconds is that of the phone now, and decides when today began.
func (d *Device) OpenSamples(key []byte, utcOffsetSeconds int) error {
	const maxOffsetSeconds = 18 * 60 * 60
	if len(key) != samples.KeySize || max(utcOffsetSeconds, -utcOffsetSeconds) > maxOffsetSeconds {
		return fmt.Errorf("key has %d bytes and utcOffsetSeconds is %d, expected %d bytes and at most %d seconds", len(key), utcOffsetSeconds, samples.KeySize, maxOffsetSeconds)
	}
	zone := time.FixedZone("", utcOffsetSeconds)
	d.sampleConfig.Store(&samples.Config{Key: slices.Clone(key), GetTime: func() time.Time { return time.Now().In(zone) }})
	return d.openSampleStore()
}

// openSampleStore does nothing until the device has both a patient and a key.
func (d *Device) openSampleStore() error {
	patient, config := d.patient.Load(), d.sampleConfig.Load()
	if patient == nil || config == nil {
		return nil
	}
	// An app calls OpenSamples again when the UTC offset changes, which must not lose what it has added.
	if previous := patient.samples.Load(); previous != nil {
		if err := previous.PruneSamples(); err != nil {
			return err
		}
	}
	store, err := patient.Patient.OpenSampleStore(*config)
	patient.samples.Store(store)
	return err
}

func (d *Device) callStore(call func(*samples.Store) error) error {
	patient := d.patient.Load()
	if patient == nil {
		return errNotLinked
	} else if store := patient.samples.Load(); store != nil {
		return call(store)
	}
	return errSamplesNotOpen
}

// callWithInterval ignores the times of a code whose value has none.
func (d *Device) callWithInterval(code, start, end string, call func(store *samples.Store, start, end time.Time) error) error {
	startTime, startErr := samples.ParseTime(start)
	endTime, endErr := samples.ParseTime(end)
	if err := cmp.Or(startErr, endErr); err != nil && !protocol.IsConstantCode(code) {
		return err
	}
	return d.callStore(func(store *samples.Store) error { return call(store, startTime, endTime) })
}

// AddSample adds a measurement with a LOINC code and a UCUM unit, or drops it unless a mandate needs its code and its day.
// start and end are ISO 8601 timestamps with the UTC offset at which it was taken. Adding it again changes nothing.
func (d *Device) AddSample(code, start, end string, value float64, unit string) error {
	return d.callWithInterval(code, start, end, func(store *samples.Store, start, end time.Time) error {
		return store.AddSample(code, start, end, value, unit)
	})
}

// AddTextSample is AddSample for a category, or for a date in the form 2024-03-31. The date of birth and the sex need no times.
func (d *Device) AddTextSample(code, start, end, text string) error {
	return d.callWithInterval(code, start, end, func(store *samples.Store, start, end time.Time) error { return store.AddText(code, start, end, text) })
}

// AddWaveform is AddSample for a recording such as an ECG. values are evenly spaced, as little-endian float32.
func (d *Device) AddWaveform(code, start, end string, values []byte, unit string) error {
	decoded := make([]float32, len(values)/4)
	if size, err := binary.Decode(values, binary.LittleEndian, decoded); err != nil || size != len(values) {
		return fmt.Errorf("values has %d bytes, expected a multiple of 4", len(values))
	}
	return d.callWithInterval(code, start, end, func(store *samples.Store, start, end time.Time) error {
		return store.AddWaveform(code, start, end, decoded, unit)
	})
}

// DeleteSample undoes AddSample with the same arguments.
func (d *Device) DeleteSample(code, start, end string, value float64, unit string) error {
	return d.callWithInterval(code, start, end, func(store *samples.Store, start, end time.Time) error {
		return store.DeleteSample(code, start, end, value, unit)
	})
}

// DeleteSamples deletes everything of code that lies within start and end. No study reads code until the next CommitSamples.
func (d *Device) DeleteSamples(code, start, end string) error {
	return d.callWithInterval(code, start, end, func(store *samples.Store, start, end time.Time) error { return store.DeleteSamples(code, start, end) })
}

// CommitSamples saves what was added, and declares that the requests of ListSampleRequests are fulfilled. No study reads a code before that.
func (d *Device) CommitSamples() error { return d.callStore((*samples.Store).CommitSamples) }

// SampleRequest names the samples of one LOINC code that the mandates need.
type SampleRequest struct {
	Code string
	// StartMs precedes the earliest needed sample, in Unix milliseconds. It is 0 for a value without a time.
	StartMs int64
	// NeedsHistory asks for all samples since StartMs. Otherwise the changes since the last CommitSamples suffice.
	NeedsHistory bool
}

// SampleRequestList is a list of SampleRequest.
type SampleRequestList struct{ requests []*SampleRequest }

// GetCount returns the length of the list.
func (l *SampleRequestList) GetCount() int { return len(l.requests) }

// GetRequest returns the element at index, which counts from 0.
func (l *SampleRequestList) GetRequest(index int) (*SampleRequest, error) {
	return getElement(l.requests, index, "index")
}

// ListSampleRequests returns what the app should add before its next CommitSamples.
func (d *Device) ListSampleRequests() (*SampleRequestList, error) {
	list := new(SampleRequestList)
	return list, d.callStore(func(store *samples.Store) error {
		requests, err := store.ListRequests()
		for _, request := range requests {
			converted := &SampleRequest{Code: request.Code, NeedsHistory: request.NeedsHistory}
			if list.requests = append(list.requests, converted); !request.Start.IsZero() {
				converted.StartMs = request.Start.UnixMilli()
			}
		}
		return err
	})
}

// selectSource returns the only source that may supply the records of terms.
func (c *computations) selectSource(terms *protocol.Terms) RecordSource {
	if terms != nil && terms.HasSamples() {
		return sampleSource{c.samples, terms}
	} else if c.source == nil {
		return absentSource{}
	}
	return c.source
}

type absentSource struct{}

func (absentSource) ReadRecords(*Records) error {
	return errors.New("the terms define no samples, and the app has no RecordSource")
}

// sampleSource is the RecordSource of terms that define their columns from samples.
type sampleSource struct {
	store *samples.Store
	terms *protocol.Terms
}

func (s sampleSource) ReadRecords(records *Records) error {
	if s.store == nil {
		return errSamplesNotOpen
	}
	table, err := s.store.ReadTable(s.terms)
	if err != nil {
		return err
	}
	for _, row := range table.Rows {
		for _, name := range records.columns {
			index, found := slices.BinarySearch(table.Columns, name)
			if !found {
				return fmt.Errorf("%w: column %q", client.ErrNotPermitted, name)
			}
			records.AddText(row[index])
		}
	}
	return nil
}
