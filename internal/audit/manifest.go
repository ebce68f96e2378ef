package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// publishVersion checks the chain link, the noise, and the manifest at the position that the version pins.
func (s *state) publishVersion(study *studyState, actor string, publish *fedfencev1.Publish) error {
	round, roundErr := study.endRound(actor, publish.GetEpoch(), publish.GetRound())
	manifest, manifestErr := consent.ParseBitmap(publish.GetManifest())
	if err := cmp.Or(roundErr, manifestErr, study.checkUnusedNumber(), compareField("parent_version", publish.GetParentVersion(), study.HeadVersion)); err != nil {
		return err
	}
	if err := cmp.Or(compareField("charge", publish.GetCharge(), round.Terms.Privacy.Charge),
		compareField("query_position", publish.GetQueryPosition(), round.QueryPosition)); err != nil {
		return err
	}
	if publish.GetClippedShare().GetUsefulShare().GetPausesStudy() && study.State == fedfencev1.StudyState_STUDY_STATE_ACTIVE {
		study.State = fedfencev1.StudyState_STUDY_STATE_PAUSED
	}
	if slices.Contains(study.InitialQueryPositions, round.QueryPosition) {
		study.InitialQueryPositions = nil
	}
	study.HeadVersion, study.ModelHashes = study.HeadVersion+1, append(study.ModelHashes, protocol.Hash(publish.GetModelHash()))
	err := study.checkManifest(manifest, round, s.TimeMs)
	if err == nil {
		err = study.chargeContributors(manifest, round)
	}
	if err != nil {
		return fmt.Errorf("manifest of version %d %w", study.HeadVersion, err)
	}
	s.Summary.VersionCount++
	s.Summary.ContributionCount += manifest.GetCardinality()
	if s.statement != nil {
		s.statement.latestVersions = append(s.statement.latestVersions, replayedVersion{study.ID, manifest, round.Terms.GetScope()})
	}
	return study.payContributors(round, manifest.GetCardinality())
}

func (study *studyState) checkManifest(manifest *roaring.Bitmap, round *roundState, timeMs int64) error {
	if count, minCount := manifest.GetCardinality(), round.Terms.MinContributorCount; count < uint64(minCount) {
		return fmt.Errorf("has %d contributors, below the study's minimum of %d", count, minCount)
	}
	uncovered := study.Active.FindUncovered(manifest, consent.Round{Scope: round.Terms.GetScope(), OpenPosition: round.OpenPosition}, timeMs)
	if uncovered.IsEmpty() {
		return nil
	}
	index, cause := uncovered.Minimum(), "has expired, was granted after the round opened, or does not permit its terms"
	if uint64(index) >= uint64(len(study.Mandates)) {
		cause = "was never granted"
	} else if endPosition := study.Mandates[index].EndPosition; endPosition != 0 {
		cause = fmt.Sprintf("was revoked or superseded at position %d", endPosition)
	}
	return fmt.Errorf("includes mandate %d, which %s (mandates without consent: %d)", index, cause, uncovered.GetCardinality())
}

// chargeContributors checks each contributor's signed terms and budget, and records the contribution to the head version.
func (study *studyState) chargeContributors(manifest *roaring.Bitmap, round *roundState) error {
	limits := round.Terms.Privacy
	for index := range roaring.Values(manifest) {
		mandate := &study.Mandates[index]
		if mandate.GrantPosition < round.ConsentPosition {
			return fmt.Errorf("includes mandate %d, whose patient has not signed the terms approved at position %d", index, round.ConsentPosition)
		}
		if position := study.Mandates[mandate.FirstIndex].ExclusionPosition; position != 0 {
			return fmt.Errorf("includes mandate %d, whose patient was excluded at position %d", index, position)
		}
		spent := &study.Mandates[mandate.FirstIndex].Spent
		if *spent += limits.Charge; limits.IsPrivate() && study.LostCharge+*spent > limits.Budget {
			return fmt.Errorf("includes mandate %d, whose patient has then spent %d, above the privacy budget of %d", index, study.LostCharge+*spent, limits.Budget)
		}
		mandate.LastVersion = study.HeadVersion
	}
	return nil
}
