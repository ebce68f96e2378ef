package generator

import (
	"sync"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
)

// study is the shard's state of one study.
type study struct {
	*plan.Study
	created setup.Study
	// memberships has the order of Members.
	memberships []membership
	// endedRound is the number of the last round known to be published or aborted.
	endedRound atomic.Uint64
	// lastOpened is nil before the first round.
	lastOpened atomic.Pointer[openedRound]
	downloads  downloadVerifier
}

type openedRound struct {
	number    uint64
	closeTime time.Time
}

func (s *study) getRoundMs() uint32 { return uint32(s.RoundSeconds.ConvertToDuration().Milliseconds()) }

// getRoundAt returns the number of the round that is open at now, or else of the next one.
func (s *study) getRoundAt(now time.Time) uint64 {
	last := s.lastOpened.Load()
	if last == nil {
		return 1
	}
	if now.Before(last.closeTime) {
		return last.number
	}
	return last.number + 1
}

// patient is one of the shard's patients.
type patient struct {
	index       uint32
	memberships []*membership
	// keyPosition is 0 below cluster version 4.
	keyPosition uint64
	// revokeAllPosition is guarded by population.mutex.
	revokeAllPosition uint64

	createDevice    sync.Once
	simulatedDevice *simulatedDevice
}

// mandate is an acknowledged grant.
type mandate struct {
	position uint64
	expiryMs int64
	// write is nil for an initial grant that no event replays.
	write          *fedfencev1.SignedPayload
	index          uint32
	satisfiesTerms bool
}

// membership is what a patient knows about its consent to one study. Receipts
// may arrive in any order, so the state is a function of their positions.
type membership struct {
	patient *patient
	study   *study
	// deviceMandate is guarded by simulatedDevice.mandateMutex.
	deviceMandate deviceMandate

	// The fields below are guarded by population.mutex.
	// latest has position 0 until the first grant is acknowledged.
	latest             mandate
	revocationPosition uint64
	// uploadedRound is the last round with an acknowledged upload.
	uploadedRound uint64
	// pendingCount is the number of unacknowledged writes that change this membership.
	pendingCount int32
}

// getLastPosition returns the position that the next grant must name.
func (m *membership) getLastPosition() uint64 {
	return max(m.latest.position, m.revocationPosition, m.patient.revokeAllPosition)
}

// isValid reports whether the mandate covers the study, and no write that ends it is in flight.
func (m *membership) isValid(nowMs int64) bool {
	return m.pendingCount == 0 && m.latest.satisfiesTerms && m.latest.position == m.getLastPosition() &&
		!consent.IsExpired(m.latest.expiryMs, nowMs)
}

// population is the consent state of the shard's patients.
type population struct {
	shard   plan.Shard
	studies []*study
	// patients is indexed by the patient index divided by the shard count.
	patients []patient

	mutex     sync.Mutex
	selectors []*selector
}

// newPopulation returns a population without mandates. studies has the order of p.Studies.
func newPopulation(p *plan.Plan, studies []setup.Study) *population {
	pop := &population{shard: p.Shard, patients: make([]patient, p.CountPatients())}
	for i := range pop.patients {
		pop.patients[i].index = uint32(i*p.Shard.Count + p.Shard.Index)
	}
	for i, planned := range p.Studies {
		s := &study{Study: planned, created: studies[i], memberships: make([]membership, len(planned.Members))}
		for j, member := range planned.Members {
			owner := &pop.patients[pop.getLocalIndex(member)]
			s.memberships[j] = membership{patient: owner, study: s}
			owner.memberships = append(owner.memberships, &s.memberships[j])
		}
		pop.studies = append(pop.studies, s)
	}
	for i, event := range p.Events {
		pop.selectors = append(pop.selectors, newSelector(event, p.NewEventRandom(i), len(pop.patients)))
	}
	return pop
}

func (p *population) getLocalIndex(patientIndex uint32) uint32 {
	return patientIndex / uint32(p.shard.Count)
}

// getMandate returns the latest acknowledged mandate, valid or not, and the
// position that the next grant must name.
func (p *population) getMandate(m *membership) (latest mandate, lastPosition uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return m.latest, m.getLastPosition()
}

// beginWrite withdraws the memberships from selection until endWrite.
func (p *population) beginWrite(memberships ...*membership) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, m := range memberships {
		m.pendingCount++
	}
}

// endWrite reverses beginWrite or selectPatient.
func (p *population) endWrite(memberships ...*membership) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, m := range memberships {
		m.pendingCount--
		p.offerCandidate(m)
	}
}

func (p *population) offerCandidate(m *membership) {
	for _, s := range p.selectors {
		s.offerCandidate(m.study, p.getLocalIndex(m.patient.index))
	}
}

func (p *population) applyGrant(m *membership, granted mandate) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if granted.position > m.latest.position {
		m.latest = granted
		p.offerCandidate(m)
	}
}

func (p *population) applyRevocation(m *membership, position uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	m.revocationPosition = max(m.revocationPosition, position)
}

func (p *population) applyRevokeAll(owner *patient, position uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	owner.revokeAllPosition = max(owner.revokeAllPosition, position)
}

func (p *population) applyUpload(m *membership, round uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	m.uploadedRound = max(m.uploadedRound, round)
	for _, s := range p.selectors {
		s.offerUploader(m.study, p.getLocalIndex(m.patient.index))
	}
}
