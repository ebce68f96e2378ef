package checker

import (
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

type study struct {
	id         uint32
	isDeclared bool
	// config is that of the next round. pendingConfig is nil unless an amendment changes it.
	config, pendingConfig *fedfencev1.RoundConfig
	parameterCount        int
	name, title           string
	studyReview
	epoch    uint64
	mandates []mandate
	members  []member
	// maxContributions is history.Study.MaxContributions.
	maxContributions uint32
	// rounds holds round n at index n-1.
	rounds []*round
	// versions is indexed by number. Version 0 is the initial model.
	versions []*version

	reads []readObservation
	// lastModel is the model that the history held last, and the parent of the next one.
	lastModel *model
}

type round struct {
	study         *study
	number        uint64
	terms         *terms
	config        *fedfencev1.RoundConfig
	parentVersion uint64
	openPosition  position
	openTimeMs    int64
	// endPosition is maxPosition while the round is open.
	endPosition position
	endTimeMs   int64
	// version is nil unless the round was published.
	version *version
	// permittedScopes caches isPermitted by scope index.
	permittedScopes map[uint32]bool
	// exhaustedMembers holds the indexes of the members whose budget does not allow the round's charge.
	exhaustedMembers *roaring.Bitmap
	noiseSeeds       []privacy.Seed
	// memberCount is the length of study.members at the open position.
	memberCount int
	// attainableCount is the smaller of the cohort size and the supply, if isSupplyKnown.
	attainableCount float64
	isSupplyKnown   bool
	// sleepingMembers holds the indexes of the members who have no opportunity in the round.
	sleepingMembers roaring.Bitmap
	deviceTraffic
}

type version struct {
	number uint64
	// round is nil for version 0.
	round       *round
	modelHash   []byte
	manifest    *roaring.Bitmap
	totalWeight uint64
	// contributorEstimate, unless it is 0, replaces totalWeight as the divisor, and both counts in a reply to the researcher.
	contributorEstimate uint32
	// leafHash is the commitment to the manifest.
	leafHash  tlog.Hash
	publisher string
	// sourceVersion is set in a rollback, whose round has the number 0 and lasts for one position.
	sourceVersion *uint64
	versionEvidence
	aggregate
}

func (r *round) String() string { return fmt.Sprintf("round %d of study %d", r.number, r.study.id) }

func (v *version) String() string {
	return fmt.Sprintf("version %d of study %d", v.number, v.round.study.id)
}

func (r *round) getCloseTime() history.Time {
	return history.ConvertLedgerTime(r.openTimeMs + int64(r.config.GetDurationMs()))
}

// getRound returns nil if the study is nil or has no such round.
func (s *study) getRound(number uint64) *round {
	if s == nil || number == 0 || number > uint64(len(s.rounds)) {
		return nil
	}
	return s.rounds[number-1]
}

// getVersion returns nil if the study is nil or has no such version.
func (s *study) getVersion(number uint64) *version {
	if s == nil || number >= uint64(len(s.versions)) {
		return nil
	}
	return s.versions[number]
}

func (s *study) appendVersion(v *version) {
	v.number, v.firstRead, v.firstSeen = uint64(len(s.versions)), history.Never, history.Never
	s.versions = append(s.versions, v)
}

// findCoverageGap returns why a mandate does not cover r both at its open position
// and at the given position and ledger time, or "" if it does. An ended mandate
// never becomes active again, so it then covers r at every position in between.
func (l *ledger) findCoverageGap(r *round, index uint32, at position, timeMs int64) string {
	if int(index) >= len(r.study.mandates) {
		return "does not exist"
	}
	m := &r.study.mandates[index]
	permitted, isCached := r.permittedScopes[m.scopeIndex]
	if !isCached {
		permitted = isPermitted(l.scopes[m.scopeIndex], r.terms.scope)
		r.permittedScopes[m.scopeIndex] = permitted
	}
	switch {
	case m.grantPosition > r.openPosition:
		return "was granted after the open position"
	case m.endPosition != 0 && m.endPosition <= at:
		return "was revoked or superseded"
	case timeMs >= m.expiryMs-expiryMarginMs:
		return "has expired"
	case !permitted:
		return "does not permit the round's terms"
	case !m.signsTerms || m.grantPosition < r.terms.consentPosition:
		return "signs neither the round's terms nor wider ones"
	case r.study.members[m.memberIndex].isExcludedAt(at):
		return "belongs to an excluded patient"
	case r.exhaustedMembers.Contains(m.memberIndex):
		return "has exhausted its privacy budget"
	}
	return ""
}

func (l *ledger) applyStudyRecord(record *fedfencev1.Record) {
	switch command := record.GetCommand().GetKind().(type) {
	case *fedfencev1.Command_CreateStudy:
		l.applyCreateStudy(record, command.CreateStudy)
	case *fedfencev1.Command_AmendTerms:
		if s := l.requireStudy(command.AmendTerms.GetStudyId()); s != nil {
			l.submitAmendment(s, record, command.AmendTerms)
		}
	case *fedfencev1.Command_Rollback:
		l.applyRollback(command.Rollback)
	case *fedfencev1.Command_ExcludeMandates:
		l.applyExclusion(command.ExcludeMandates)
	case *fedfencev1.Command_Review:
		if s := l.requireStudy(command.Review.GetStudyId()); s != nil {
			l.applyReview(s, command.Review)
		}
	case *fedfencev1.Command_AcquireEpoch:
		if s := l.requireStudy(command.AcquireEpoch.GetStudyId()); s != nil {
			s.epoch++
		}
	case *fedfencev1.Command_OpenRound:
		l.applyOpenRound(command.OpenRound)
	case *fedfencev1.Command_Publish:
		l.applyPublish(record)
	case *fedfencev1.Command_AbortRound:
		l.endRound(command.AbortRound)
	}
}

func (l *ledger) requireStudy(id uint32) *study {
	s := l.getStudy(id)
	if s == nil {
		l.addViolation(VersionChain, "record at position %d names the unknown study %d", l.getLastPosition(), id)
	}
	return s
}

func (l *ledger) applyCreateStudy(record *fedfencev1.Record, create *fedfencev1.CreateStudy) {
	const maxParameterCount = 1 << 24
	id := record.GetStudyId()
	if count := create.GetParameterCount(); int(id) != len(l.studies)+1 || count == 0 || count > maxParameterCount {
		l.addViolation(VersionChain, "record at position %d creates study %d with %d parameters, expected study %d with 1 to %d",
			l.getLastPosition(), id, count, len(l.studies)+1, maxParameterCount)
		return
	}
	s := &study{
		id: id, config: create.GetConfig(), parameterCount: int(create.GetParameterCount()),
		name: create.GetName(), title: create.GetTitle(),
	}
	l.submitTerms(s, record, create.GetTerms())
	s.appendVersion(&version{modelHash: create.GetModelHash(), manifest: roaring.New()})
	l.studies = append(l.studies, s)
}

// roundCommand is an OpenRound, a Publish or an AbortRound.
type roundCommand interface {
	GetStudyId() uint32
	GetEpoch() uint64
	GetRound() uint64
}

func (l *ledger) requireCoordinatedStudy(command roundCommand) *study {
	s := l.requireStudy(command.GetStudyId())
	if s != nil && command.GetEpoch() != s.epoch {
		l.addViolation(VersionChain, "record at position %d has epoch %d, but study %d has epoch %d", l.getLastPosition(), command.GetEpoch(), s.id, s.epoch)
	}
	return s
}

func (l *ledger) applyOpenRound(open *fedfencev1.OpenRound) {
	s := l.requireCoordinatedStudy(open)
	if s == nil {
		return
	}
	lastNumber := uint64(len(s.rounds))
	if last := s.getRound(lastNumber); open.GetRound() != lastNumber+1 || (last != nil && last.endPosition == maxPosition) {
		l.addViolation(VersionChain, "record at position %d opens round %d of study %d, expected round %d after the end of its predecessor",
			l.getLastPosition(), open.GetRound(), s.id, lastNumber+1)
		return
	}
	if s.terms == nil || s.isSuspended {
		l.addViolation(Coverage, "record at position %d opens a round of study %d, which is suspended or not approved", l.getLastPosition(), s.id)
		return
	}
	s.rounds = append(s.rounds, &round{
		study: s, number: open.GetRound(), terms: s.terms, config: s.config, parentVersion: uint64(len(s.versions) - 1),
		openPosition: l.getLastPosition(), openTimeMs: l.timeMs, endPosition: maxPosition, permittedScopes: make(map[uint32]bool),
		memberCount: len(s.members), exhaustedMembers: s.findExhaustedMembers(),
	})
}

// endRound returns nil if the command does not name an open round.
func (l *ledger) endRound(command roundCommand) *round {
	r := l.requireCoordinatedStudy(command).getRound(command.GetRound())
	if r == nil || r.endPosition != maxPosition {
		l.addViolation(VersionChain, "record at position %d ends round %d of study %d, which is not open",
			l.getLastPosition(), command.GetRound(), command.GetStudyId())
		return nil
	}
	r.endPosition, r.endTimeMs = l.getLastPosition(), l.timeMs
	return r
}

func (l *ledger) applyPublish(record *fedfencev1.Record) {
	publish, publisher := record.GetCommand().GetPublish(), record.GetCommand().GetActor()
	r := l.endRound(publish)
	if r == nil {
		return
	}
	leaf, _ := proto.Marshal(record) // A record that was decoded always encodes.
	v := &version{round: r, modelHash: publish.GetModelHash(), totalWeight: publish.GetTotalWeight(), leafHash: tlog.RecordHash(leaf), publisher: publisher}
	r.version, v.contributorEstimate = v, publish.GetContributorEstimate().GetValue()
	r.study.appendVersion(v)
	if publish.GetParentVersion() != r.parentVersion {
		l.addViolation(VersionChain, "%v has parent version %d, expected %d", v, publish.GetParentVersion(), r.parentVersion)
	}
	var err error
	if v.manifest, err = parseManifest(publish.GetManifest()); err != nil {
		l.addViolation(ManifestValidity, "%v: %v", v, err)
	}
	if count := v.manifest.GetCardinality(); publish.GetCharge() != r.terms.charge || count < uint64(r.terms.minContributorCount) {
		l.addViolation(Coverage, "%v has charge %d and %d contributors, but its terms require %d and at least %d",
			v, publish.GetCharge(), count, r.terms.charge, r.terms.minContributorCount)
	}
	l.checkManifestConsent(v)
}

// parseManifest returns an empty bitmap with an error.
func parseManifest(data []byte) (*roaring.Bitmap, error) {
	const maxCardinality = 1 << 24
	manifest := roaring.New()
	if len(data) == 0 {
		return manifest, nil
	}
	err := manifest.UnmarshalBinary(data)
	if err == nil {
		err = manifest.Validate()
	}
	if err != nil {
		return roaring.New(), fmt.Errorf("manifest is malformed: %w", err)
	}
	if count := manifest.GetCardinality(); count > maxCardinality {
		return roaring.New(), fmt.Errorf("manifest has %d mandates, above the limit of %d", count, maxCardinality)
	}
	return manifest, nil
}

func (l *ledger) checkManifestConsent(v *version) {
	r := v.round
	var owners roaring.Bitmap
	for index := range roaring.Values(v.manifest) {
		if gap := l.findCoverageGap(r, index, r.endPosition, r.endTimeMs); gap != "" {
			l.addViolation(Coverage, "%v, open at position %d and pinned at %d, includes mandate %d, which %s", v, r.openPosition, r.endPosition, index, gap)
		}
		if int(index) >= len(r.study.mandates) {
			continue
		}
		memberIndex := r.study.mandates[index].memberIndex
		if !owners.CheckedAdd(memberIndex) {
			l.addViolation(ManifestValidity, "%v includes the patient of mandate %d twice", v, index)
		}
		r.study.members[memberIndex].contributionCount++
		r.study.members[memberIndex].spent += r.terms.charge
	}
}
