package statemachine

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// GetAbsentModelHash returns the model_hash of a rollback whose source the proposing replica could not read.
// From cluster version 3, the ledger rejects such a rollback, and every later attempt of its request.
func GetAbsentModelHash() []byte { return sha256.New().Sum(nil) }

// checkRollback leaves the model's hash to the proposing replica, which has read the model. An auditor's replay checks it.
func (r rules) checkRollback(actor string, rollback *fedfencev1.Rollback) *fedfencev1.Rejection {
	if rollback.FollowsRestore {
		return r.checkSkippedVersion(rollback)
	}
	if rejection := r.checkOwner(actor, rollback.StudyId); rejection != nil {
		return rejection
	}
	study := r.getStudy(rollback.StudyId)
	if r.ClusterVersion >= QuotaClusterVersion && bytes.Equal(rollback.ModelHash, GetAbsentModelHash()) {
		return newRejection(reasonNotFound, "study %d has no model for source_version %d", study.Id, rollback.SourceVersion)
	}
	if rollback.SourceVersion >= study.HeadVersion {
		return newRejection(reasonInvalidArgument, "source_version is %d, expected a version before the head of study %d, version %d",
			rollback.SourceVersion, study.Id, study.HeadVersion)
	}
	return rejectInactiveStudy(study, consent.CheckAcceptsGrants(study))
}

// rollBackStudy returns the number of the new version. The open round's parent is no longer the head, so it ends.
func (t *transaction) rollBackStudy(study *fedfencev1.Study, rollback *fedfencev1.Rollback) uint64 {
	if study.LastRound.GetState() == roundOpen {
		t.abortRound(study, fmt.Sprintf("the owner rolled the study back to version %d", rollback.SourceVersion), nil)
	}
	t.addVersion(&fedfencev1.Version{
		StudyId: study.Id, Number: study.HeadVersion + 1, TermsVersion: study.Terms.Version,
		ModelHash: rollback.ModelHash, ParentModelHash: study.HeadModelHash, SourceVersion: &rollback.SourceVersion, Skipped: isSkippedVersion(rollback),
	}, 0)
	study.HeadVersion, study.HeadModelHash = study.HeadVersion+1, rollback.ModelHash
	if !rollback.FollowsRestore {
		if study.HeadTrained = t.ClusterVersion >= QuotaClusterVersion && rollback.SourceVersion > 0; study.HeadTrained && study.PendingQuery.GetPersistent() {
			study.PendingQuery = nil
		}
	}
	if consent.GetPrivacy(study.Terms).IsPrivate() {
		t.getMandates(study.Id).extendSpent()
		t.storeSpent(study.Id, study.HeadVersion)
	}
	return study.HeadVersion
}
