package samples

import (
	"math"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/vuong-health-commons/fedfence/client/samples/ucum"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// summary holds the aggregates of the entries of one day, or of a window.
type summary struct {
	count, dayCount int
	sum, min, max   float64
	disjointSum     float64
	latest          entry
}

func (s *summary) addSummary(other summary) {
	if other.count == 0 {
		return
	} else if s.count == 0 {
		*s = other
		return
	}
	s.count, s.dayCount, s.sum, s.disjointSum = s.count+other.count, s.dayCount+other.dayCount, s.sum+other.sum, s.disjointSum+other.disjointSum
	if s.min, s.max = min(s.min, other.min), max(s.max, other.max); compareEntries(s.latest, other.latest) < 0 {
		s.latest = other.latest
	}
}

// disjointTotal finds the largest sum of intervals that do not overlap, by weighted interval scheduling. That is at
// least the total of the watch and of the phone alone, counts no moment twice, and needs no name of a source.
type disjointTotal struct {
	// steps has the ends at which the largest sum grew, ascending.
	steps []totalStep
}

type totalStep struct {
	endMs int64
	sum   float64
}

const (
	// maxToleratedOverlapMs lets one source's consecutive samples overlap by the rounding of their times.
	maxToleratedOverlapMs = 1000
	// maxStepCount bounds the memory. An interval that contains more samples than half of it is ignored.
	maxStepCount = 1 << 18
)

// addEntry takes entries in the order of their ends, and returns the growth of the largest sum.
func (t *disjointTotal) addEntry(e entry) float64 {
	if e.startMs == e.endMs || e.value <= 0 {
		return e.value
	}
	if len(t.steps) == 0 {
		t.steps = []totalStep{{endMs: math.MinInt64}}
	} else if len(t.steps) == maxStepCount {
		t.steps = slices.Delete(t.steps, 0, maxStepCount/2)
	}
	startMs := e.startMs + min(maxToleratedOverlapMs, (e.endMs-e.startMs)/10)
	index := sort.Search(len(t.steps), func(i int) bool { return t.steps[i].endMs > startMs }) - 1
	if index < 0 {
		return 0
	}
	growth := e.value - (t.steps[len(t.steps)-1].sum - t.steps[index].sum)
	if growth > 0 {
		t.steps = append(t.steps, totalStep{e.endMs, t.steps[index].sum + e.value})
	}
	return max(0, growth)
}

// series has the summaries of one source for each day from firstDay on.
type series struct {
	source   protocol.SampleSource
	firstDay day
	days     []summary
	total    disjointTotal
	// night has the latest stages of sleep, from nightStartMs on, which no day has yet.
	night        summary
	nightStartMs int64
	// atRecording has, for each of recordings, the latest entry of its day that began before its end. A classification must also overlap it.
	recordings  map[day][]interval
	atRecording map[interval]entry
}

func (s *series) addEntry(e entry) {
	added := summary{count: 1, sum: e.value, min: e.value, max: e.value, latest: e}
	if s.source.Aggregate == protocol.AggregateSum || s.source.Aggregate == protocol.AggregateDailySum {
		added.disjointSum = s.total.addEntry(e)
	}
	if s.source.Code == sleepCode && e.startMs < e.endMs {
		s.addSleepStage(added)
	} else {
		s.addToDay(added)
	}
	for _, recording := range s.recordings[e.getDay()] {
		if e.startMs < recording.endMs && (s.source.Code != ECGClassificationCode || e.endMs >= recording.startMs) {
			s.atRecording[recording] = e
		}
	}
}

func (s *series) addToDay(added summary) {
	daily := &s.days[added.latest.getDay()-s.firstDay]
	daily.addSummary(added)
	daily.dayCount = 1
}

const (
	// maxWakingMs separates two stages of one night. maxNightMs keeps the totals of consecutive days apart.
	maxWakingMs = 2 * 60 * 60 * 1000
	maxNightMs  = 20 * 60 * 60 * 1000
)

// addSleepStage dates a night by its last stage. The stages' own dates differ if their UTC offset is not the patient's.
func (s *series) addSleepStage(stage summary) {
	if e := stage.latest; s.night.count == 0 || e.startMs > s.night.latest.endMs+maxWakingMs || e.endMs > s.nightStartMs+maxNightMs {
		s.endNight()
		s.nightStartMs = e.startMs
	}
	s.night.addSummary(stage)
}

// endNight must follow the last addEntry.
func (s *series) endNight() {
	if s.night.count > 0 {
		s.addToDay(s.night)
		s.night = summary{}
	}
}

// computeCell returns "" for a missing value. Days from syncDay on may lack samples, so they have no total.
func (s *series) computeCell(r row, syncDay day) (cell string, hasSample bool) {
	if protocol.IsConstantCode(s.source.Code) {
		return formatConstant(s.days[0], s.source.Aggregate, r.day), s.days[0].count > 0
	}
	lastDay, aggregate := r.day-day(s.source.OffsetDays), s.source.Aggregate
	firstDay := lastDay - day(s.source.WindowDays) + 1
	var window summary
	switch {
	case lastDay >= syncDay && s.source.NeedsCompleteWindow():
		return "", false
	case aggregate == protocol.AggregateDailySum:
		lastDay = min(lastDay, syncDay-1)
	case aggregate == protocol.AggregateLatest && r.segment != nil && lastDay == r.day:
		if latest, found := s.atRecording[r.recording]; found {
			window = summary{count: 1, latest: latest}
		}
		if lastDay--; s.source.Code == ECGClassificationCode {
			lastDay = firstDay - 1
		}
	}
	for d := firstDay; d <= lastDay; d++ {
		window.addSummary(s.days[d-s.firstDay])
	}
	return window.formatAggregate(aggregate), window.count > 0
}

func (s *summary) formatAggregate(aggregate string) string {
	switch {
	case aggregate == protocol.AggregateCount:
		return strconv.Itoa(s.count)
	case s.count == 0:
		return ""
	case aggregate == protocol.AggregateDate:
		return s.latest.getDay().getMidnight().Format(time.DateOnly)
	case aggregate == protocol.AggregateLatest && s.latest.detail.Text != "":
		return s.latest.detail.Text
	}
	return formatNumber(map[string]float64{
		protocol.AggregateMean: ucum.RoundValue(s.sum / float64(s.count)), protocol.AggregateMin: s.min, protocol.AggregateMax: s.max, protocol.AggregateLatest: s.latest.value,
		protocol.AggregateSum: ucum.RoundValue(s.disjointSum), protocol.AggregateDailySum: ucum.RoundValue(s.disjointSum / float64(s.dayCount)),
	}[aggregate], 64)
}

func formatNumber(value float64, bitSize int) string {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return ""
	}
	return strconv.FormatFloat(value, 'f', -1, bitSize)
}

func formatConstant(value summary, aggregate string, rowDay day) string {
	if aggregate != protocol.AggregateAge || value.count == 0 {
		return value.formatAggregate(aggregate)
	}
	birth, _ := time.Parse(time.DateOnly, value.latest.detail.Text) // AddText has checked it.
	date := rowDay.getMidnight()
	age := date.Year() - birth.Year()
	if birth.AddDate(age, 0, 0).After(date) {
		age--
	}
	if age < 0 {
		return ""
	}
	return strconv.Itoa(age)
}
