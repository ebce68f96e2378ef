package checker

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func (l *ledger) applyRollback(rollback *fedfencev1.Rollback) {
	s := l.getStudy(rollback.GetStudyId())
	source := s.getVersion(rollback.GetSourceVersion())
	isSkipped := rollback.GetFollowsRestore() && isEmptyModel(rollback.GetModelHash())
	if source == nil || s.terms == nil || !isSkipped && !bytes.Equal(source.modelHash, rollback.GetModelHash()) {
		l.addViolation(VersionChain, "rollback at position %d lacks the model of version %d", l.getLastPosition(), rollback.GetSourceVersion())
		return
	}
	l.abortOpenRound(s)
	r := &round{study: s, terms: &terms{version: s.terms.version}, openTimeMs: l.timeMs, endPosition: l.getLastPosition(), endTimeMs: l.timeMs}
	s.appendVersion(&version{round: r, modelHash: rollback.GetModelHash(), manifest: roaring.New(), sourceVersion: &source.number})
}

// isEmptyModel reports whether hash is that of a version that a restore skipped.
func isEmptyModel(hash []byte) bool { return bytes.Equal(hash, sha256.New().Sum(nil)) }

// listTrainedVersions omits version 0 and rollbacks.
func (s *study) listTrainedVersions() []*version {
	return slices.DeleteFunc(slices.Clone(s.versions[1:]), func(v *version) bool { return v.sourceVersion != nil })
}

func (l *ledger) applyExclusion(exclusion *fedfencev1.ExcludeMandates) {
	s := l.getStudy(exclusion.GetStudyId())
	for _, index := range exclusion.GetIndexes() {
		if s == nil || int(index) >= len(s.mandates) {
			l.addViolation(Coverage, "record at position %d excludes the unknown mandate %d", l.getLastPosition(), index)
			continue
		}
		m := &s.members[s.mandates[index].memberIndex]
		m.exclusionPosition = cmp.Or(m.exclusionPosition, l.getLastPosition())
	}
}
