package samples

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// MaxWaveformLength bounds the values of one waveform.
	MaxWaveformLength = 1 << 20
	maxPendingSize    = 4 << 20
	entrySize         = 40
)

// ErrStorage marks an error of an Add method whose cause is the store, and not the sample.
var ErrStorage = errors.New("the samples cannot be stored")

// savePendingLocked also reloads the needs.
func (s *Store) savePendingLocked() error {
	if err := s.runTransactionLocked(nil); err != nil {
		return fmt.Errorf("%w: %w", ErrStorage, err)
	}
	return nil
}

func newTextError(code, unit string) error {
	return fmt.Errorf("code %s has a text, expected a number in %q", code, unit)
}

// AddSample adds one measurement, if a mandate needs its LOINC code and its day. That is the date of end in its own location.
// It refuses a UCUM unit that cannot be converted to a signed one. Adding a sample again changes nothing.
func (s *Store) AddSample(code string, start, end time.Time, value float64, unit string) error {
	return s.addEntry(code, start, end, value, detail{Unit: unit})
}

// AddText adds a category, or a date in the form 2024-03-31. For protocol.BirthDateCode and protocol.SexCode, it ignores the times, and replaces the previous value.
func (s *Store) AddText(code string, start, end time.Time, text string) error {
	if text = cells.CleanText(text); text == "" {
		return nil
	}
	return s.addEntry(code, start, end, 0, detail{Text: text})
}

// AddWaveform adds a recording whose values are evenly spaced: the first is at start, and the last one period before end. NaN marks a gap.
func (s *Store) AddWaveform(code string, start, end time.Time, values []float32, unit string) error {
	if len(values) == 0 || len(values) > MaxWaveformLength || end.UnixMilli() <= start.UnixMilli() {
		return fmt.Errorf("waveform has %d values in %s, expected 1 to %d in a positive duration", len(values), end.Sub(start), MaxWaveformLength)
	}
	return s.addEntry(code, start, end, 0, detail{Unit: unit, Waveform: values})
}

// AddDefect records that the source has a sample of code, ending at end, that cannot be used.
// ReadTable returns reason for the terms that may read that day, until ClearSamples.
func (s *Store) AddDefect(code string, end time.Time, reason string) error {
	return s.runTransaction(func(t *transaction) error {
		if known, found := t.Defects[code]; !s.needsDay(code, getDay(end)) || found && known.Day >= getDay(end) {
			return nil
		} else if t.Defects == nil {
			t.Defects = map[string]defect{}
		}
		t.Defects[code] = defect{getDay(end), reason}
		return s.files.writeValue(stateFileName, t.storedState)
	})
}

// NeedsCode reports whether the current batch keeps any sample of code. Call ListRequests first.
func (s *Store) NeedsCode(code string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.needs[code] != nil
}

// NeedsSample is NeedsCode for a sample that ends at end.
func (s *Store) NeedsSample(code string, end time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.needsDay(code, getDay(end)) || code == sleepCode && s.needsDay(code, getDay(end.Add(eveningDuration)))
}

// needsDay accepts tomorrow, which may have begun in the sample's time zone.
func (s *Store) needsDay(code string, sampleDay day) bool {
	n := s.needs[code]
	return n != nil && (n.firstDay == anyDay || n.firstDay <= sampleDay && sampleDay <= s.today+1)
}

func newEntry(code string, start, end time.Time, value float64) entry {
	if protocol.IsConstantCode(code) {
		return entry{value: value}
	}
	_, offsetSeconds := end.Zone()
	return entry{startMs: start.UnixMilli(), endMs: end.UnixMilli(), value: value, offsetSeconds: offsetSeconds % (millisecondsPerDay / 1000)}.shiftEveningSleep(code)
}

func (s *Store) addEntry(code string, start, end time.Time, value float64, content detail) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch == nil {
		if err := s.savePendingLocked(); err != nil {
			return err
		}
		// The app has seen no request, so its commit declares no history.
		s.batch = map[string]day{}
	}
	n, added := s.needs[code], newEntry(code, start, end, value)
	if n == nil {
		return protocol.ValidateLOINC(code)
	} else if !s.needsDay(code, added.getDay()) {
		return nil
	}
	if err := validateContent(code, added, content); err != nil {
		return err
	}
	if added.detail, err = n.getDetail(code, content.Unit, content.Text); err != nil {
		return err
	}
	if content.Waveform != nil {
		added.detail = &detail{Unit: content.Unit, Waveform: slices.Clone(content.Waveform)}
	}
	id := blockID{n.prefix, getBlockIndex(added.endMs)}
	if n.firstDay == anyDay {
		delete(s.pending, id)
	}
	s.pending[id] = append(s.pending[id], added)
	if s.pendingSize += entrySize + len(content.Text) + 4*len(content.Waveform); s.pendingSize > maxPendingSize {
		return s.savePendingLocked()
	}
	return nil
}

func validateContent(code string, e entry, content detail) error {
	switch {
	case e.endMs < e.startMs:
		return fmt.Errorf("sample of code %s ends %s before its start", code, time.Duration(e.startMs-e.endMs)*time.Millisecond)
	case math.IsNaN(e.value) || math.IsInf(e.value, 0):
		return fmt.Errorf("sample of code %s has the value %v, expected a finite number", code, e.value)
	case code == protocol.BirthDateCode && !cells.IsDate(content.Text):
		return fmt.Errorf("sample of code %s is not a text in the form 1980-03-31", code)
	case content.Text != "":
		return protocol.ValidateText("text of a sample", content.Text, 1, protocol.MaxLabelSize)
	}
	return protocol.ValidateText("unit of a sample", content.Unit, 1, protocol.MaxColumnNameSize)
}

// DeleteSample durably undoes AddSample with the same arguments. The unit and the locations may differ, if the value and the instants are equal.
func (s *Store) DeleteSample(code string, start, end time.Time, value float64, unit string) error {
	deleted, kind := newEntry(code, start, end, value), FindKind(code)
	return s.deleteEntries(code, deleted.endMs, deleted.endMs, false, func(e entry) bool {
		if compareTimes(e, deleted) != 0 || e.detail.Text != "" || e.detail.Waveform != nil {
			return false
		}
		forward, forwardErr := kind.NewConversion(e.detail.Unit, unit)
		backward, backwardErr := kind.NewConversion(unit, e.detail.Unit)
		return cmp.Or(forwardErr, backwardErr) == nil && (forward.ConvertValue(e.value) == value || backward.ConvertValue(value) == e.value)
	})
}

// DeleteSamples durably deletes each sample, text and waveform of code that lies within start and end, both included.
// The app may add some of them again, so no study reads code until the next commit of this Store.
func (s *Store) DeleteSamples(code string, start, end time.Time) error {
	bounds := newEntry(code, start, end, 0)
	return s.deleteEntries(code, bounds.startMs, bounds.endMs, true, func(e entry) bool { return bounds.startMs <= e.startMs && e.endMs <= bounds.endMs })
}

func (s *Store) deleteEntries(code string, firstEndMs, lastEndMs int64, suspendsHistory bool, isDeleted func(entry) bool) error {
	if err := protocol.ValidateLOINC(code); err != nil {
		return err
	} else if lastEndMs < firstEndMs {
		return fmt.Errorf("interval to delete of code %s ends before its start", code)
	}
	return s.runTransaction(func(t *transaction) error {
		if suspendsHistory {
			if err := s.suspendHistory(t, code); err != nil {
				return err
			}
		}
		for _, id := range t.blocks[s.files.derivePrefix(code)] {
			if getBlockIndex(firstEndMs) <= id.index && id.index <= getBlockIndex(lastEndMs) {
				if err := s.files.deleteEntries(id, isDeleted); err != nil {
					return err
				}
			}
		}
		return durable.SyncDirectory(s.files.path)
	})
}

// suspendHistory moves the history of code into the batch. The commit restores it, and after a crash the app is asked for all of it.
func (s *Store) suspendHistory(t *transaction, code string) error {
	firstDay, found := t.History[code]
	if !found {
		return nil
	} else if s.batch == nil {
		s.batch = map[string]day{}
	}
	if _, isRequested := s.batch[code]; !isRequested {
		s.batch[code] = firstDay
	}
	delete(t.History, code)
	return s.files.writeValue(stateFileName, t.storedState)
}
