package reader

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/crypto/cryptobyte"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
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

func newFirstPageState(summary PatientSummary, timeMs int64) *firstPageState {
	state := &firstPageState{timeMs: uint64(timeMs)}
	for _, p := range summary.Participations {
		study := firstPageStudy{p.Study.Id, p.Study.Terms.Version, p.Spent, uint8(p.Study.State), uint8(p.Study.ReviewState), 0}
		if p.IsRetired || p.DeferralPosition != 0 {
			study.retiredCount = 1
		}
		state.studies = append(state.studies, study)
	}
	return state
}

func (s *firstPageState) appendEncoding(out []byte) []byte {
	out = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(out, s.timeMs), uint32(len(s.studies)))
	for _, study := range s.studies {
		out = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(out, study.id), study.termsVersion)
		out = append(binary.BigEndian.AppendUint64(out, study.spent), study.state, study.reviewState, study.retiredCount)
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

// restoreState gives an audit the time and the participations of its first page. A nil state changes nothing.
func (s *firstPageState) restoreState(a *audit) error {
	if s == nil {
		return nil
	}
	a.timeMs = int64(s.timeMs)
	for i := range a.reader.Patient.Participations {
		p := &a.reader.Patient.Participations[i]
		if index := slices.IndexFunc(s.studies, func(study firstPageStudy) bool { return study.id == p.Study.Id }); index >= 0 {
			if err := s.studies[index].restoreParticipation(a.reader, p, a.response.Position); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s firstPageStudy) restoreParticipation(reader pebble.Reader, p *Participation, position uint64) error {
	p.Study, p.Spent, p.IsRetired = proto.CloneOf(p.Study), s.spent, s.retiredCount > 0
	p.Study.State, p.Study.ReviewState = fedfencev1.StudyState(s.state), fedfencev1.ReviewState(s.reviewState)
	if p.Exclusion.GetPosition() > position {
		p.Exclusion = nil
	}
	if p.DeferralPosition > position {
		p.DeferralPosition = 0
	}
	err := schema.ReadRow(reader, schema.GetTermsKey(s.id, s.termsVersion), func(value []byte) error { return schema.ParseMessage(schema.TermsTable, value, p.Study.Terms) })
	if errors.Is(err, schema.ErrNotFound) {
		return ErrInvalidPageToken
	}
	return err
}
