package statemachine

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/crypto/cryptobyte"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// firstPageState is what the later windows of an audit need of the state at its first page, and
// the ledger does not keep by position. A caller who alters it only misleads themselves.
type firstPageState struct {
	timeMs  uint64
	studies []firstPageStudy
}

type firstPageStudy struct {
	id, termsVersion   uint32
	spent              uint64
	state, reviewState uint8
	// retiredCount is 1 if the patient's active mandate was retired, and otherwise 0.
	retiredCount uint8
}

func newFirstPageState(summary patientSummary) *firstPageState {
	state := &firstPageState{timeMs: uint64(summary.TimeMs)}
	for _, p := range summary.participations {
		study := firstPageStudy{p.study.Id, p.study.Terms.Version, p.spent, uint8(p.study.State), uint8(p.study.ReviewState), 0}
		if p.isRetired {
			study.retiredCount = 1
		}
		state.studies = append(state.studies, study)
	}
	return state
}

func (s *firstPageState) appendEncoding(out []byte) []byte {
	out = bigEndian.AppendUint32(bigEndian.AppendUint64(out, s.timeMs), uint32(len(s.studies)))
	for _, study := range s.studies {
		out = bigEndian.AppendUint32(bigEndian.AppendUint32(out, study.id), study.termsVersion)
		out = append(bigEndian.AppendUint64(out, study.spent), study.state, study.reviewState, study.retiredCount)
	}
	return out
}

// parseFirstPageState also returns the bytes that follow the state. Both are nil if in is truncated.
func parseFirstPageState(in cryptobyte.String) (*firstPageState, []byte) {
	state := new(firstPageState)
	var studyCount uint32
	if !in.ReadUint64(&state.timeMs) || !in.ReadUint32(&studyCount) {
		return nil, nil
	}
	for range studyCount {
		var study firstPageStudy
		if !in.ReadUint32(&study.id) || !in.ReadUint32(&study.termsVersion) || !in.ReadUint64(&study.spent) ||
			!in.ReadUint8(&study.state) || !in.ReadUint8(&study.reviewState) || !in.ReadUint8(&study.retiredCount) {
			return nil, nil
		}
		state.studies = append(state.studies, study)
	}
	return state, in
}

// restoreSummary changes a current summary to that of the first page, at position. A nil state changes nothing.
func (s *firstPageState) restoreSummary(reader pebble.Reader, summary *patientSummary, position uint64) error {
	if s == nil {
		return nil
	}
	summary.TimeMs = int64(s.timeMs)
	for i := range summary.participations {
		p := &summary.participations[i]
		if index := slices.IndexFunc(s.studies, func(study firstPageStudy) bool { return study.id == p.study.Id }); index >= 0 {
			if err := s.studies[index].restoreParticipation(reader, p, position); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s firstPageStudy) restoreParticipation(reader pebble.Reader, p *participation, position uint64) error {
	p.study, p.spent, p.isRetired = proto.CloneOf(p.study), s.spent, s.retiredCount > 0
	p.study.State, p.study.ReviewState = fedfencev1.StudyState(s.state), fedfencev1.ReviewState(s.reviewState)
	if p.exclusion.GetPosition() > position {
		p.exclusion = nil
	}
	err := readRow(reader, getTermsKey(s.id, s.termsVersion), func(value []byte) error { return parseMessage(termsTable, value, p.study.Terms) })
	if errors.Is(err, ErrNotFound) {
		return ErrInvalidPageToken
	}
	return err
}
