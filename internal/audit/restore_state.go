package audit

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// lostRollbackCount version numbers are skipped in addition to those of rounds.
const lostRollbackCount = 10

func (s *state) applyRestore(restore *fedfencev1.Restore, position uint64) error {
	s.PreviousClusters, s.Cluster, s.Nodes = append(s.PreviousClusters, s.Cluster), protocol.ClusterID(restore.GetClusterId()), nodeState{}
	s.Summary.RestoreCount++
	if s.FormatVersion >= archiveFormatVersion {
		for _, study := range s.Studies {
			if !restore.GetLogComplete() {
				study.assumeLostRounds(restore, position)
			}
			study.Round = nil
		}
	}
	if restore.GetLogComplete() {
		return nil
	}
	for _, patient := range s.Patients {
		s.endMandates(patient, protocol.AllStudies, position)
	}
	s.CredentialRevocations = credentialRevocations{}
	err := s.checkRegistrars(restore.GetRegistrars())
	if s.RestorePosition, s.UnreconciledRegistrars = position, slices.Clone(restore.GetRegistrars()); s.FormatVersion >= quotaFormatVersion {
		s.Credentials.resetCredentials()
	}
	return err
}

// checkRegistrars requires an incomplete restore to wait for every registrar who has an unrevoked credential.
func (s *state) checkRegistrars(names []string) error {
	if s.FormatVersion < archiveFormatVersion {
		return nil
	}
	expectedNames := slices.Clone(s.UnreconciledRegistrars)
	for holder, expiries := range s.Credentials {
		if name, isRegistrar := strings.CutPrefix(holder, "registrar/"); isRegistrar && slices.Max(slices.Collect(maps.Values(expiries))) > 0 {
			expectedNames = append(expectedNames, name)
		}
	}
	if len(names) == 0 || slices.ContainsFunc(expectedNames, func(name string) bool { return !slices.Contains(names, name) }) {
		return fmt.Errorf("restore has the registrars %q, expected at least one, and all of %q", names, expectedNames)
	}
	return nil
}

func (s *state) reconcileAccounts(registrarName string) {
	s.UnreconciledRegistrars = slices.DeleteFunc(s.UnreconciledRegistrars, func(name string) bool { return name == registrarName })
}

func (study *studyState) assumeLostRounds(restore *fedfencev1.Restore, position uint64) {
	var roundCount uint64
	if study.Round != nil {
		roundCount++
	}
	isClosed := study.checkNotClosed() != nil
	if !isClosed {
		// An approved configuration waits for the end of the open round.
		durationMs := min(study.Config.DurationMs, cmp.Or(study.PendingConfig, study.Config).DurationMs)
		if study.Round != nil {
			durationMs = min(durationMs, study.LastRoundDurationMs)
		}
		roundCount += restore.GetGapDurationMs() / uint64(durationMs)
	}
	for _, seen := range restore.GetSeenVersions() {
		if seen.GetStudyId() == study.ID {
			roundCount = max(study.HeadVersion+roundCount, seen.GetVersion()) - study.HeadVersion
		}
	}
	if isClosed && roundCount == 0 {
		return
	}
	allLimits, previousCharge := []protocol.Privacy{study.LastRoundPrivacy}, study.LostCharge
	for _, terms := range []*termsVersion{study.Terms, study.PendingTerms} {
		if terms != nil {
			allLimits = append(allLimits, terms.Privacy)
		}
	}
	for _, limits := range allLimits {
		if limits.IsPrivate() {
			study.LostCharge = max(study.LostCharge, min(limits.Budget, previousCharge+limits.Charge*min(roundCount, limits.Budget/limits.Charge)))
		}
	}
	study.ResumeVersion = study.HeadVersion + roundCount + (lostRollbackCount+1)*(uint64(restore.GetReplacedClusterCount())+1)
	if study.Terms != nil && !isClosed {
		study.SuspendPosition = cmp.Or(study.SuspendPosition, position)
	}
}

// skipVersion appends a version without a model, or as the last one, a copy of the restored head.
func (study *studyState) skipVersion(rollback *fedfencev1.Rollback, version uint64) error {
	source, expectedHash := rollback.GetSourceVersion(), sha256.Sum256(nil)
	if study.HeadVersion >= study.ResumeVersion || source > study.HeadVersion {
		return errors.New("follows_restore is set, but no restore skips this version")
	}
	if study.HeadVersion++; study.HeadVersion == study.ResumeVersion {
		expectedHash = study.ModelHashes[source]
	}
	study.ModelHashes = append(study.ModelHashes, expectedHash)
	return cmp.Or(compareField("model_hash", protocol.Hash(rollback.GetModelHash()), expectedHash), compareField("version", version, study.HeadVersion))
}

// checkUnusedNumber precedes a new version.
func (study *studyState) checkUnusedNumber() error {
	if study.HeadVersion < study.ResumeVersion {
		return fmt.Errorf("version %d may have been published before the restore, which skips to version %d", study.HeadVersion+1, study.ResumeVersion)
	}
	return nil
}
