package statemachine

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// Every replica and aggregator keeps every study in memory. A reviewer answers for the approved ones,
// and these limits bound those of one owner that were never approved, closed ones included.
const (
	maxUnapprovedBytes = 16 << 20
	// studyOverheadBytes limits small studies to 1,000.
	studyOverheadBytes = 16 << 10
	// maxUnapprovedParameterCount bounds the disk space of their initial models.
	maxUnapprovedParameterCount = 16 * maxParameterCount
)

const reasonQuotaExceeded = fedfencev1.RejectionReason_REJECTION_REASON_QUOTA_EXCEEDED

// checkUnapprovedQuota decides whether owner may add to their unapproved studies.
func (r rules) checkUnapprovedQuota(owner string, addedBytes int, addedParameterCount uint32) *fedfencev1.Rejection {
	if r.ClusterVersion < QuotaClusterVersion || addedBytes <= 0 {
		return nil
	}
	studyCount, sizeBytes, parameterCount := 0, addedBytes, uint64(addedParameterCount)
	for _, entry := range r.studies {
		if study := entry.study; !consent.IsPublic(study) && study.Owner == owner {
			studyCount++
			sizeBytes += studyOverheadBytes + getTermsBytes(study)
			parameterCount += uint64(study.ParameterCount)
		}
	}
	if sizeBytes <= maxUnapprovedBytes && parameterCount <= maxUnapprovedParameterCount {
		return nil
	}
	return newRejection(reasonQuotaExceeded, "%q has %d unapproved studies, which would take %d of %d bytes and %d of %d parameters: "+
		"a reviewer must approve some of them first", owner, studyCount, sizeBytes, maxUnapprovedBytes, parameterCount, maxUnapprovedParameterCount)
}

// getTermsBytes counts the larger document, so that an owner at the limit can still correct a study.
func getTermsBytes(study *fedfencev1.Study) int {
	return max(len(study.Terms.Document), len(study.PendingTerms.GetDocument()))
}
