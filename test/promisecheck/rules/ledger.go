package rules

import (
	"bytes"
	"math"
	"slices"
	"sort"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// notEnded is the end position of a mandate that no record has ended.
const notEnded = math.MaxUint64

// ledger models the patients and studies of one trace at every position.
type ledger struct {
	patients map[protocol.PatientID]*patient
	studies  map[uint32]*study
	// writeRecords maps a write ID to its record.
	writeRecords map[protocol.Hash]*v1.Record
	revokedNodes []string
	// ledgerRotations are the records that replaced the checkpoint key.
	ledgerRotations []*v1.Record
	// restore is nil unless the cluster was restored.
	restore *v1.Record
}

type patient struct {
	mandates    []*mandate
	active      map[uint32]*mandate
	revocations []*v1.AuditRevocation
	// changes lists all grants and revocations in position order.
	changes []change
	// keyPositions has the position at which each key generation began.
	keyPositions []uint64
	// chargedVersions are the private versions that include the patient.
	chargedVersions []*v1.Version
	authorizedKeys  []*v1.AuthorizedKey
	exclusions      map[uint32]*v1.Exclusion
	// closure is the first record that closed the account.
	closure *v1.Record
}

type change struct {
	study    uint32
	position uint64
}

type mandate struct {
	*protocol.Grant
	patient     *patient
	reference   *v1.MandateRef
	record      *v1.Record
	endPosition uint64
	endState    v1.MandateState
	// uncoveredPosition is where the mandate stopped covering the current terms, or notEnded.
	uncoveredPosition uint64
	// contributions are oldest first.
	contributions []*v1.Contribution
}

type study struct {
	*v1.Study
	mandates []*mandate
	// rounds[0] and roundConfigs[0] describe round 1.
	rounds           []*v1.Round
	roundConfigs     []*v1.RoundConfig
	compensationPaid map[string]uint64
	versions         []*v1.Version
	reviews          []reviewState
	pendingDocument  []byte
	// The noise of private versions is in units of its expected standard deviation.
	lastNoise       []float64
	noiseSquareSum  float64
	noiseValueCount int
}

// coversRound is the coverage rule at a position whose ledger time is timeMs, without the conditions of P7.
func (m *mandate) coversRound(round *v1.Round, position uint64, timeMs int64) bool {
	return m.permitsScope(round.GetTerms().GetScope()) && m.record.GetPosition() < round.GetOpenPosition() && position < m.endPosition && !m.isExpired(timeMs)
}

func (m *mandate) permitsScope(requested *v1.Scope) bool {
	for _, field := range requested.GetFields() {
		if !slices.Contains(m.Scope.Fields, field) {
			return false
		}
	}
	return m.Scope.Purpose == requested.GetPurpose() &&
		m.Scope.Currency == requested.GetCurrency() && m.Scope.Compensation <= requested.GetCompensation()
}

func (m *mandate) namesKey(key []byte) bool {
	return slices.ContainsFunc(m.DeviceKeys, func(named protocol.PublicKey) bool { return bytes.Equal(named, key) })
}

func (m *mandate) isExpired(timeMs int64) bool {
	return timeMs >= m.ExpiryMs-maxClockOffset.Milliseconds()
}

// getPreviousPosition returns the latest change at or before position that affects study.
func (p *patient) getPreviousPosition(study uint32, position uint64) uint64 {
	for _, change := range slices.Backward(p.changes) {
		if change.position <= position && (change.study == study || change.study == protocol.AllStudies) {
			return change.position
		}
	}
	return 0
}

func (p *patient) getKeyGeneration(position uint64) uint32 {
	return uint32(sort.Search(len(p.keyPositions), func(i int) bool { return p.keyPositions[i] > position }))
}

func (s *study) getRoundConfig(number uint64) *v1.RoundConfig {
	return getElement(s.roundConfigs, number-1)
}

// getHead returns the number of the latest version at position.
func (s *study) getHead(position uint64) uint64 {
	return uint64(sort.Search(len(s.versions)-1, func(i int) bool { return s.versions[i+1].GetPinnedPosition() > position }))
}

// getElement returns elements[index], or the zero value if index is out of range.
func getElement[Element any](elements []Element, index uint64) (element Element) {
	if index < uint64(len(elements)) {
		return elements[index]
	}
	return element
}

// getRecord returns nil for a position outside the exported log.
func (c *checker) getRecord(position uint64) *v1.Record {
	return getElement(c.Log, position-getElement(c.Log, 0).GetPosition()).Record
}
