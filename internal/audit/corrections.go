package audit

import (
	"cmp"
	"fmt"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// rollBackStudy appends the version of a rollback record, and ends the open round.
func (study *studyState) rollBackStudy(rollback *fedfencev1.Rollback, version uint64) error {
	source, hash := rollback.GetSourceVersion(), protocol.Hash(rollback.GetModelHash())
	if source >= study.HeadVersion || hash != study.ModelHashes[source] {
		return fmt.Errorf("rollback has the model %x, which is not that of an earlier version %d", hash, source)
	}
	study.Round, study.HeadVersion, study.ModelHashes = nil, study.HeadVersion+1, append(study.ModelHashes, hash)
	return cmp.Or(study.checkApproval(), compareField("version", version, study.HeadVersion))
}

// checkExcluder requires a reviewer's credential, or the owner in a record from before exclusion moved to the reviewer.
func (study *studyState) checkExcluder(record *fedfencev1.Record) error {
	if record.GetFormatVersion() == reviewFormatVersion {
		return study.checkOwner(record.GetCommand().GetActor())
	}
	role, _, _ := strings.Cut(record.GetCommand().GetCredential().GetHolder(), "/")
	err := compareField("role of the credential", role, "reviewer")
	if record.GetFormatVersion() >= archiveFormatVersion && study.Round != nil {
		return err // The open round of a closed study still uses its mandates.
	}
	return cmp.Or(study.checkNotClosed(), err)
}

func (study *studyState) excludePatients(indexes []uint32, position uint64) error {
	for _, index := range indexes {
		if uint64(index) >= uint64(len(study.Mandates)) {
			return fmt.Errorf("exclusion names mandate %d, which was never granted", index)
		}
		first := &study.Mandates[study.Mandates[index].FirstIndex]
		first.ExclusionPosition = cmp.Or(first.ExclusionPosition, position)
	}
	return nil
}
