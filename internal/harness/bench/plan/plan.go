// Package plan derives every random draw of a benchmark from the workload's
// seed: who enrolls, who checks in, how a device behaves and when consent events
// arrive. Shards derive their parts of one plan without communication, and the
// union of the parts does not depend on the shard count. The package performs
// no I/O and reads no clock.
package plan

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/bits-and-blooms/bitset"

	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// Shard is the load generator that owns the patients whose index modulo Count is Index.
type Shard struct{ Index, Count int }

// ValidateIndex returns an error unless 0 <= Index < Count.
func (s Shard) ValidateIndex() error {
	if s.Index < 0 || s.Index >= s.Count {
		return fmt.Errorf("shard index %d with shard count %d: expected 0 <= index < count", s.Index, s.Count)
	}
	return nil
}

// OwnsIndex reports whether the patient, arrival or study with this index belongs to the shard.
func (s Shard) OwnsIndex(index int) bool { return index%s.Count == s.Index }

// Study is one shard's part of a study.
type Study struct {
	workload.Study
	// Members are patient indexes in order of enrollment. Setup enrolls the first InitialCount,
	// and grant events the others.
	Members      []uint32
	InitialCount int
}

// Arrival is one arrival of a consent event.
type Arrival struct {
	Time time.Duration
	// Study and Member are indexes into Plan.Studies and Study.Members. Only
	// grant events set them. Member is NoCandidate if nobody can enroll.
	Study, Member int
}

// NoCandidate is the Arrival.Member of a grant arrival that is skipped.
const NoCandidate = -1

// Event is one shard's part of a consent event.
type Event struct {
	workload.ConsentEvent
	// Arrivals are sorted by time.
	Arrivals []Arrival
}

// TargetsStudy reports whether the event's target contains the study.
func (e *Event) TargetsStudy(study *Study) bool {
	return e.Target == workload.TargetAll || e.Target == study.Name
}

// Plan is one shard's part of a benchmark. It is immutable.
type Plan struct {
	Workload *workload.Workload
	Shard    Shard
	Studies  []*Study
	Events   []*Event
}

// grantArrival is an arrival of a grant event whose patient is not drawn yet.
type grantArrival struct {
	time         time.Duration
	event, index int
}

// New derives a shard's plan. It repeats the enrollment draws of all shards, at
// one bit of temporary memory per patient, and keeps only the shard's members.
func New(w *workload.Workload, shard Shard) *Plan {
	p := &Plan{Workload: w, Shard: shard}
	for _, study := range w.ListStudies() {
		p.Studies = append(p.Studies, &Study{Study: study})
	}
	grantsByStudy := p.drawArrivals()
	granteesByEvent := make([]roaring.Bitmap, len(p.Events))
	enrolled := bitset.New(uint(w.Population.PatientCount))
	for _, study := range p.Studies {
		enrolled.ClearAll()
		p.drawInitialMembers(study, enrolled)
		p.drawGrantees(study, enrolled, grantsByStudy[study.Index], granteesByEvent)
	}
	for _, event := range p.Events {
		slices.SortStableFunc(event.Arrivals, func(a, b Arrival) int { return cmp.Compare(a.Time, b.Time) })
	}
	return p
}

// CountPatients returns the number of patients that the shard owns.
func (p *Plan) CountPatients() int {
	return (p.Workload.Population.PatientCount - p.Shard.Index + p.Shard.Count - 1) / p.Shard.Count
}

// VisitPatients calls visit concurrently for each of the shard's patients. localIndex is below CountPatients.
func (p *Plan) VisitPatients(visit func(localIndex int, patient uint32)) {
	workerCount := runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for i := worker; i < p.CountPatients(); i += workerCount {
				visit(i, uint32(i*p.Shard.Count+p.Shard.Index))
			}
		})
	}
	workers.Wait()
}

// drawArrivals fills p.Events, except for grant arrivals, which it returns by study.
func (p *Plan) drawArrivals() [][]grantArrival {
	grantsByStudy := make([][]grantArrival, len(p.Studies))
	for eventIndex, definition := range p.Workload.ConsentEvents {
		event := &Event{ConsentEvent: definition}
		p.Events = append(p.Events, event)
		if event.Action != workload.ActionGrant {
			for i := p.Shard.Index; i < event.PatientCount; i += p.Shard.Count {
				random := p.newRandom(streamArrival, uint64(eventIndex), uint64(i))
				event.Arrivals = append(event.Arrivals, Arrival{Time: drawArrivalTime(random, event)})
			}
			continue
		}
		targets := slices.DeleteFunc(slices.Clone(p.Studies), func(study *Study) bool { return !event.TargetsStudy(study) })
		random := p.newRandom(streamArrival, uint64(eventIndex))
		for i := range event.PatientCount {
			study := targets[random.IntN(len(targets))].Index
			grantsByStudy[study] = append(grantsByStudy[study], grantArrival{drawArrivalTime(random, event), eventIndex, i})
		}
	}
	return grantsByStudy
}

func drawArrivalTime(random *rand.Rand, event *Event) time.Duration {
	fraction := random.Float64()
	if event.Arrival == workload.ArrivalFrontLoaded {
		// The inverse distribution function of an exponential truncated to [0, 1).
		const rate = 5
		fraction = -math.Log(1-fraction*(1-math.Exp(-rate))) / rate
	}
	return (event.StartSeconds + workload.Seconds(fraction)*event.DurationSeconds).ConvertToDuration()
}

// maxRedrawCount bounds the consecutive duplicates of one draw. Only an almost
// full study reaches it, and then takes the next free index.
const maxRedrawCount = 1000

// drawFreePatient redraws until isFree accepts a patient. It returns false if there is none.
func (p *Plan) drawFreePatient(random *rand.Rand, skew float64, isFree func(patient int) bool) (int, bool) {
	patientCount := p.Workload.Population.PatientCount
	patient := 0
	for range maxRedrawCount {
		patient = min(int(float64(patientCount)*math.Pow(random.Float64(), skew)), patientCount-1)
		if isFree(patient) {
			return patient, true
		}
	}
	for range patientCount {
		if patient = (patient + 1) % patientCount; isFree(patient) {
			return patient, true
		}
	}
	return 0, false
}

func (p *Plan) drawInitialMembers(study *Study, enrolled *bitset.BitSet) {
	random := p.newRandom(streamEnrollment, uint64(study.Index))
	isFree := func(patient int) bool { return !enrolled.Test(uint(patient)) }
	for range study.EnrolledCount {
		// A free patient exists because enrolled_count <= patient_count.
		patient, _ := p.drawFreePatient(random, p.Workload.Population.ActivitySkew, isFree)
		enrolled.Set(uint(patient))
		if p.Shard.OwnsIndex(patient) {
			study.Members = append(study.Members, uint32(patient))
		}
	}
	study.InitialCount = len(study.Members)
}

func (p *Plan) drawGrantees(study *Study, enrolled *bitset.BitSet, grants []grantArrival, granteesByEvent []roaring.Bitmap) {
	random := p.newRandom(streamGrantee, uint64(study.Index))
	slices.SortStableFunc(grants, func(a, b grantArrival) int { return cmp.Compare(a.time, b.time) })
	exhaustedEvents := make([]bool, len(p.Events))
	for _, grant := range grants {
		event, grantees := p.Events[grant.event], &granteesByEvent[grant.event]
		patient, found := 0, false
		if !exhaustedEvents[grant.event] {
			patient, found = p.drawFreePatient(random, 1, func(patient int) bool {
				return !enrolled.Test(uint(patient)) && !grantees.ContainsInt(patient)
			})
		}
		if !found {
			exhaustedEvents[grant.event] = true
			if p.Shard.OwnsIndex(grant.index) {
				event.Arrivals = append(event.Arrivals, Arrival{grant.time, study.Index, NoCandidate})
			}
			continue
		}
		enrolled.Set(uint(patient))
		grantees.AddInt(patient)
		if p.Shard.OwnsIndex(patient) {
			event.Arrivals = append(event.Arrivals, Arrival{grant.time, study.Index, len(study.Members)})
			study.Members = append(study.Members, uint32(patient))
		}
	}
}
