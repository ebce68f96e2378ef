package statemachine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	restoreActor = "restore"
	// lostRollbackCount further version numbers are skipped, because a rollback creates a version without a round.
	lostRollbackCount = 10
	// maxSkippedVersionCount bounds the records that one restore appends.
	maxSkippedVersionCount = 1_000_000

	restoreAbortReason   = "the ledger was restored"
	restoreReviewComment = "The ledger was restored from an incomplete log. Repeat any lost decision, and then reinstate the study."
)

// ErrGapTooLong means that a restore would skip more than maxSkippedVersionCount version numbers.
var ErrGapTooLong = errors.New("the gap after the log is too long")

// AppendRestore ends a replay with the record that continues the ledger as cluster, and with the skipped versions.
// It completes the cluster IDs and registrars of restore. The ledger must have no other user, and is unusable after an error.
func (l *Ledger) AppendRestore(cluster protocol.ClusterID, restore *fedfencev1.Restore) error {
	previous, recorded := l.options.Cluster, proto.CloneOf(restore)
	if expected := restore.PreviousClusterId; expected != nil && !bytes.Equal(expected, previous[:]) {
		return fmt.Errorf("the records end in cluster %v, before the restore that created cluster %x", previous, expected)
	}
	if recorded.PreviousClusterId, recorded.ClusterId = previous[:], cluster[:]; !recorded.LogComplete {
		recorded.Registrars = l.getHead().listRegistrars(restore.Registrars)
	}
	recorded.SeenVersions = slices.DeleteFunc(recorded.SeenVersions, func(seen *fedfencev1.LostModel) bool {
		study := l.getHead().getStudy(seen.StudyId)
		return study == nil || seen.Version <= study.HeadVersion
	})
	if err := l.applyRestoreCommands(&fedfencev1.Command{Kind: &fedfencev1.Command_Restore{Restore: recorded}}); err != nil {
		return err
	}
	var skippedCount uint64
	for _, study := range l.ListStudies() {
		skippedCount += max(study.ResumeVersion, study.HeadVersion) - study.HeadVersion
	}
	if skippedCount > maxSkippedVersionCount {
		return fmt.Errorf("%w: %d version numbers would be skipped, above the limit of %d", ErrGapTooLong, skippedCount, maxSkippedVersionCount)
	}
	for _, study := range l.ListStudies() {
		if err := l.skipVersions(study); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) skipVersions(study *fedfencev1.Study) error {
	var commands []*fedfencev1.Command
	for number := study.HeadVersion + 1; number <= study.ResumeVersion; number++ {
		rollback := &fedfencev1.Rollback{StudyId: study.Id, SourceVersion: study.HeadVersion, ModelHash: GetAbsentModelHash(), FollowsRestore: true}
		commands = append(commands, &fedfencev1.Command{Kind: &fedfencev1.Command_Rollback{Rollback: rollback}})
		if number == study.ResumeVersion {
			rollback.ModelHash = study.HeadModelHash
		} else if len(commands) < parseChunkSize {
			continue
		}
		if err := l.applyRestoreCommands(commands...); err != nil {
			return err
		}
		commands = nil
	}
	return nil
}

func (l *Ledger) applyRestoreCommands(commands ...*fedfencev1.Command) error {
	for _, message := range commands {
		requestID := protocol.NewID()
		message.RequestId, message.Actor = requestID[:], restoreActor
	}
	results, err := l.applyOffline(MaxClusterVersion, 0, commands...)
	for _, result := range results {
		if rejection := result.GetRejection(); rejection != nil {
			return fmt.Errorf("record of the restore is rejected: %s", rejection.GetMessage())
		}
	}
	return err
}

func validateRestore(cluster protocol.ClusterID, restore *fedfencev1.Restore) error {
	previous, previousErr := protocol.IDFromBytes(restore.GetPreviousClusterId())
	next, nextErr := protocol.IDFromBytes(restore.GetClusterId())
	if previousErr != nil || nextErr != nil || previous != cluster || next == cluster {
		return fmt.Errorf("restore leads from cluster %x to %x, expected from %v to another", restore.GetPreviousClusterId(), restore.GetClusterId(), cluster)
	}
	if restore.LogComplete && (len(restore.Witnesses) == 0 || restore.GapDurationMs > 0 || restore.ReplacedClusterCount > 0 || len(restore.Registrars)+len(restore.SeenVersions) > 0) {
		return errors.New("log_complete requires witnesses, and excludes gap_duration_ms, replaced_cluster_count, registrars and seen_versions")
	}
	return nil
}

func (t *transaction) executeRestore(restore *fedfencev1.Restore) {
	t.resetNodeTrust()
	t.resetLogArchive()
	if !restore.LogComplete {
		t.suspendMandates()
		t.resetCredentials()
	}
	if t.ClusterVersion < ArchiveClusterVersion {
		return
	}
	if !restore.LogComplete {
		t.setUnreconciledRegistrars(restore.Registrars)
	}
	for _, entry := range t.studies {
		t.updateStudy(entry.study.Id, func(study *fedfencev1.Study) {
			if !restore.LogComplete {
				t.assumeLostRounds(study, restore)
			}
			// The tickets and updates of an open round belong to the previous cluster.
			if study.LastRound.GetState() == roundOpen {
				t.abortRound(study, restoreAbortReason, nil)
			}
		})
	}
}

// countPossibleRounds returns the number of rounds that the study can have published after the last record of an incomplete log.
func countPossibleRounds(study *fedfencev1.Study, restore *fedfencev1.Restore) (count uint64) {
	if study.LastRound.GetState() == roundOpen {
		count++
	}
	if study.State != studyClosed {
		durationMs := study.Config.DurationMs
		durationMs = min(durationMs, cmp.Or(study.NextConfig.GetDurationMs(), durationMs), cmp.Or(study.PendingConfig.GetDurationMs(), durationMs))
		count += restore.GapDurationMs / uint64(durationMs)
	}
	for _, seen := range restore.SeenVersions {
		if seen.StudyId == study.Id && seen.Version > study.HeadVersion {
			count = max(count, seen.Version-study.HeadVersion)
		}
	}
	return count
}

// assumeLostRounds treats the study as if it had been suspended, after publishing every round that it could.
func (t *transaction) assumeLostRounds(study *fedfencev1.Study, restore *fedfencev1.Restore) {
	roundCount := countPossibleRounds(study, restore)
	if study.State == studyClosed && roundCount == 0 {
		return
	}
	// Any patient may have enrolled and granted in the gap, and none has spent more than the budget.
	previousCharge := study.LostCharge
	for _, terms := range []*fedfencev1.Terms{study.Terms, study.PendingTerms, study.LastRound.GetTerms()} {
		if limits := consent.GetPrivacy(terms); limits.IsPrivate() {
			charge := min(roundCount, limits.Budget/limits.Charge) * limits.Charge
			study.LostCharge = max(study.LostCharge, min(previousCharge+charge, limits.Budget))
		}
	}
	t.getMandates(study.Id).lostCharge = study.LostCharge
	study.ResumeVersion = study.HeadVersion + roundCount + (lostRollbackCount+1)*(uint64(restore.ReplacedClusterCount)+1)
	study.SkippedVersionCount += study.ResumeVersion - study.HeadVersion
	if consent.IsPublic(study) && study.State != studyClosed && study.ReviewState != reviewSuspended {
		study.ReviewState = reviewSuspended
		study.LastReview = &fedfencev1.Review{StudyId: study.Id, Decision: decisionSuspend, Comment: restoreReviewComment}
	}
}

// getReportedSpent is getSpent without the part of the lost charge that no patient can have spent under terms.
func (m *mandateTable) getReportedSpent(index uint32, terms *fedfencev1.Terms) uint64 {
	spent := m.getSpent(index)
	return max(spent-m.lostCharge, min(spent, consent.GetPrivacy(terms).Budget))
}

// checkSkippedVersion accepts only the rollbacks of AppendRestore, which are applied before the cluster serves.
func (r rules) checkSkippedVersion(rollback *fedfencev1.Rollback) *fedfencev1.Rejection {
	if study := r.getStudy(rollback.StudyId); study.GetHeadVersion() >= study.GetResumeVersion() {
		return newRejection(reasonInvalidArgument, "follows_restore is set, but no restore skips the next version of study %d", rollback.StudyId)
	}
	return nil
}

// isSkippedVersion reports whether the rollback only occupies a version number.
func isSkippedVersion(rollback *fedfencev1.Rollback) bool {
	return rollback.FollowsRestore && bytes.Equal(rollback.ModelHash, GetAbsentModelHash())
}

// suspendMandates adds a revocation of all studies to every patient's history.
// The record does not list the mandates, because there can be millions.
func (t *transaction) suspendMandates() {
	for patient := range t.store.keys.iteratePatients() {
		t.changeConsent(&command{patient: patient, consentStudy: protocol.AllStudies}, new(fedfencev1.Record))
	}
	t.store.restorePosition = t.Position
	t.setRow(schema.RestoreTable.NewKey(), binary.BigEndian.AppendUint64(t.buffer[:0], t.Position))
}

// isFirstAfterRestore reports whether a grant that names no previous write may follow
// the one at lastPosition. Its cluster ID proves that it was signed after the restore.
func (r rules) isFirstAfterRestore(grant *protocol.Grant, lastPosition uint64) bool {
	return grant.PreviousPosition == 0 && lastPosition == r.store.restorePosition
}

func (s *store) loadRestorePosition() error {
	err := schema.ReadRow(s.db, schema.RestoreTable.NewKey(), func(value []byte) error {
		if len(value) != 8 {
			return schema.NewMalformedRowError(schema.RestoreTable)
		}
		s.restorePosition = binary.BigEndian.Uint64(value)
		return nil
	})
	if errors.Is(err, schema.ErrNotFound) {
		return nil
	}
	return err
}

// GetRestorePosition returns the position of the last restore of an incomplete log, or 0.
func (l *Ledger) GetRestorePosition() uint64 {
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	return r.store.restorePosition
}
