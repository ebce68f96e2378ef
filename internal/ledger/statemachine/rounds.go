package statemachine

import (
	"cmp"
	"errors"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

func (r rules) checkEpoch(studyID uint32, epoch uint64) *fedfencev1.Rejection {
	if study := r.getStudy(studyID); study != nil && study.Epoch != epoch {
		return newRejection(reasonStaleEpoch, "epoch is %d, but study %d has epoch %d", epoch, studyID, study.Epoch)
	}
	return r.checkStudyExists(studyID)
}

// roundCommand is an OpenRound, a Publish or an AbortRound.
type roundCommand interface {
	GetStudyId() uint32
	GetEpoch() uint64
	GetRound() uint64
}

func (r rules) checkCoordinator(actor string, c roundCommand) *fedfencev1.Rejection {
	if rejection := r.checkEpoch(c.GetStudyId(), c.GetEpoch()); rejection != nil {
		return rejection
	}
	if r.getStudy(c.GetStudyId()).Coordinator != actor {
		return newRejection(reasonStaleEpoch, "%q does not hold epoch %d of study %d", actor, c.GetEpoch(), c.GetStudyId())
	}
	return nil
}

func (r rules) checkClock() *fedfencev1.Rejection {
	if !r.clockConfirmed {
		return newRejection(reasonClockUnconfirmed, "no ledger majority has confirmed the leader's clock, so expiry cannot be decided")
	}
	return nil
}

func (r rules) checkOpenRound(actor string, open *fedfencev1.OpenRound) *fedfencev1.Rejection {
	if rejection := r.checkCoordinator(actor, open); rejection != nil {
		return rejection
	}
	study := r.getStudy(open.StudyId)
	switch last, cause := study.LastRound, consent.CheckOpensRounds(study, r.TimeMs); {
	case last.GetState() == roundOpen:
		return newRejection(reasonWrongRound, "round %d of study %d is still open", last.Number, study.Id)
	case open.Round != last.GetNumber()+1:
		return newRejection(reasonWrongRound, "round is %d, expected %d", open.Round, last.GetNumber()+1)
	// Spent budgets only make a round useless, and a coordinator of cluster version 2 would retry a rejection forever.
	case cause != nil && !errors.Is(cause, consent.ErrPrivacyBudgets):
		return rejectInactiveStudy(study, cause)
	case r.clockConfirmed && r.TimeMs < study.StartTimeMs:
		return newRejection(reasonStudyNotActive, "study %d has start_time_ms %d, and ledger time is %d", study.Id, study.StartTimeMs, r.TimeMs)
	}
	return r.checkClock()
}

func (r rules) checkRoundOpen(studyID uint32, round uint64) *fedfencev1.Rejection {
	if !r.isRoundOpen(studyID, round) {
		return newRejection(reasonWrongRound, "round %d of study %d is not open", round, studyID)
	}
	return nil
}

func (r rules) checkRoundEnd(actor string, c roundCommand) *fedfencev1.Rejection {
	if rejection := r.checkCoordinator(actor, c); rejection != nil {
		return rejection
	}
	return r.checkRoundOpen(c.GetStudyId(), c.GetRound())
}

// CheckRound returns a rejection if epoch is stale or the round is not open. It takes no lock.
func (l *Ledger) CheckRound(studyID uint32, epoch, round uint64) *fedfencev1.Rejection {
	return rules{head: l.getHead()}.checkRound(studyID, epoch, round)
}

func (r rules) checkRound(studyID uint32, epoch, round uint64) *fedfencev1.Rejection {
	return cmp.Or(r.checkEpoch(studyID, epoch), r.checkRoundOpen(studyID, round))
}

func (t *transaction) openRound(study *fedfencev1.Study, record *fedfencev1.Record) {
	// Terms that were approved during the last round may have a lower budget. The record that ended
	// that round cannot list the mandates, because the owner can read the record of a rollback.
	if last := study.LastRound; t.ClusterVersion >= QuotaClusterVersion && last != nil && last.Terms.Version != study.Terms.Version {
		t.retireExhausted(study.Id, t.findCoveringMandates(study.Id, study.Terms), record)
	}
	// Budgets that were spent under earlier criteria affect every later count.
	hasSecretThreshold := consent.HasSecretThreshold(study.LastRound) || t.ClusterVersion >= QuotaClusterVersion && consent.RevealsEligibility(study.Terms)
	estimatesCount := hasSecretThreshold || record.Command.GetOpenRound().EstimatesPrivateCount && consent.GetPrivacy(study.Terms).IsPrivate()
	study.LastRound = &fedfencev1.Round{
		StudyId: study.Id, Number: study.LastRound.GetNumber() + 1, State: roundOpen, Terms: study.Terms,
		ParentVersion: study.HeadVersion, ParentModelHash: study.HeadModelHash, Query: cmp.Or(study.PendingQuery, study.InitialQuery),
		OpenPosition: t.Position, OpenTimeMs: t.TimeMs, CloseTimeMs: t.TimeMs + int64(study.Config.DurationMs),
		EstimatesCount: estimatesCount, HasPublicThreshold: estimatesCount && !hasSecretThreshold,
	}
	t.setRound(study.LastRound)
	if t.ClusterVersion >= ArchiveClusterVersion && hasSecretThreshold && len(study.ThresholdSeed) == 0 {
		// An aggregator draws the request ID from crypto/rand, and no researcher can read this record.
		study.ThresholdSeed = record.Command.RequestId
	}
	if t.ClusterVersion >= ArchiveClusterVersion && study.Config.ReportsClipping && study.UsefulShare == nil {
		study.UsefulShare = new(fedfencev1.UsefulShare)
	}
}

func (t *transaction) abortRound(study *fedfencev1.Study, reason string, counts *fedfencev1.RoundCounts) {
	study.LastRound.AbortReason = reason
	t.endRound(study, roundAborted, counts)
}

func (t *transaction) endRound(study *fedfencev1.Study, state fedfencev1.RoundState, counts *fedfencev1.RoundCounts) {
	round := study.LastRound
	round.State, round.Counts, round.EndPosition, round.EndTimeMs = state, counts, t.Position, t.TimeMs
	t.setRound(round)
	if round.Query.GetPosition() == study.PendingQuery.GetPosition() {
		study.PendingQuery = nil
	}
	if round.Query.GetPersistent() && state != roundAborted {
		study.InitialQuery = nil
	}
	activateConfig(study)
	study.PrivacyBudgetsSpent = t.areBudgetsSpent(study)
}

// setRound stores a round without the document of its terms, which TermsTable holds once.
func (t *transaction) setRound(round *fedfencev1.Round) {
	round = schema.CopyShallow(round)
	round.Terms = schema.CopyShallow(round.Terms)
	round.Terms.Document = nil
	t.setMessage(schema.RoundTable.NewKey().AddUint32(round.StudyId).AddUint64(round.Number), round)
	t.setRow(schema.RoundEventTable.NewKey().AddUint64(t.Position), t.buffer)
}

func (t *transaction) publishVersion(study *fedfencev1.Study, publish *fedfencev1.Publish, manifest *roaring.Bitmap) {
	round := study.LastRound
	study.HeadVersion, study.HeadModelHash = study.HeadVersion+1, publish.ModelHash
	version := &fedfencev1.Version{
		StudyId: study.Id, Number: study.HeadVersion, Round: round.Number, TermsVersion: round.Terms.Version,
		ModelHash: publish.ModelHash, ParentModelHash: round.ParentModelHash, OpenPosition: round.OpenPosition,
		ContributorCount: uint32(manifest.GetCardinality()), TotalWeight: publish.TotalWeight, Charge: publish.Charge,
	}
	if t.ClusterVersion >= signedTermsVersion {
		version.Config, version.QueryKind = study.Config, round.Query.GetKind()
	}
	study.HeadTrained = study.HeadTrained || t.ClusterVersion >= QuotaClusterVersion && round.Query == nil
	round.ContributorEstimate, version.ContributorEstimate = publish.ContributorEstimate, publish.ContributorEstimate
	t.payContributors(study, round.Terms, version.ContributorCount)
	t.addVersion(version, round.Terms.Scope.Compensation)
	if version.Charge != 0 {
		t.chargeManifest(version, manifest)
	}
}

// addVersion pins a version at the current record.
func (t *transaction) addVersion(version *fedfencev1.Version, compensation uint64) {
	version.PinnedPosition, version.PublishTimeMs = t.Position, t.TimeMs
	t.setRow(schema.GetVersionKey(version.StudyId, version.Number), schema.VersionRow{Version: version, Compensation: compensation}.AppendValue(t.buffer[:0]))
	if version.Number > 0 && version.Number%auditindex.BlockSize == 0 {
		t.completedBlock = true
	}
}

// recordClipping follows publishVersion, so that the version keeps the clip norm of its round.
func (t *transaction) recordClipping(study *fedfencev1.Study, publish *fedfencev1.Publish) {
	study.LastRound.ClippedShare = publish.ClippedShare
	if useful := publish.ClippedShare.GetUsefulShare(); useful != nil {
		if study.UsefulShare = useful; useful.PausesStudy && study.State == studyActive {
			study.State = studyPaused
		}
	}
	adapted := cmp.Or(publish.NextClipNorm, study.Config.ClipNorm)
	// Amendments during the round have copied its clip norm, unless one of them set another.
	if next := study.NextConfig; t.ClusterVersion >= QuotaClusterVersion && consent.KeepsClipNorm(study.Config, next) && next.ClipNorm == study.Config.ClipNorm {
		next.ClipNorm = adapted
	}
	study.Config.ClipNorm = adapted
}
