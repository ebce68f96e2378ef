package checker

import (
	"bytes"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

// versionEvidence is what clients observed of one version.
type versionEvidence struct {
	// firstRead is when a client first received the version and its manifest, by that client's clock.
	firstRead history.Time
	// firstSeen is a time by which the version certainly existed.
	firstSeen history.Time
	// lastAbsence is a time after which a read showed that the version did not exist.
	lastAbsence                  history.Time
	versionServers, modelServers []string
	isModelChecked               bool
}

// readObservation bounds a study's head version at one instant of an interval.
type readObservation struct {
	during           history.Interval
	minHead, maxHead uint64
}

func addName(names []string, name string) []string {
	if slices.Contains(names, name) {
		return names
	}
	return append(names, name)
}

func (c *checker) observeVersionRead(shard *history.Shard, read *history.VersionRead) {
	s := c.ledger.getStudy(read.Study)
	if s == nil {
		return // declareStudies reports the study.
	}
	attempt := read.GetLastAttempt()
	observation := readObservation{during: widenAttempt(shard, attempt), maxHead: maxPosition}
	switch {
	case read.Version != nil:
		v := s.getVersion(read.Version.GetNumber())
		if difference := findVersionDifference(s, v, read); difference != "" {
			c.addViolation(VersionChain, "%s returned version %d of study %d with a %s that differs from the exported ledger",
				attempt.Server, read.Version.GetNumber(), s.id, difference)
			return
		}
		v.firstSeen = min(v.firstSeen, observation.during.End)
		if !hasOnlyCommitment(read.Version) {
			v.versionServers = addName(v.versionServers, attempt.Server)
		}
		// A generator that writes an earlier format reads as the researcher, and so gets no manifest.
		if !hasOnlyCommitment(read.Version) || c.formatVersion < 4 {
			v.firstRead = min(v.firstRead, attempt.Received)
		}
		if observation.minHead = v.number; read.IsHead {
			observation.maxHead = v.number
		}
	case attempt.Code != history.CodeNotFound:
		return
	case read.IsHead || read.Number == 0:
		c.addViolation(VersionChain, "%s did not find study %d", attempt.Server, s.id)
		return
	default:
		observation.maxHead = read.Number - 1
	}
	if absent := s.getVersion(observation.maxHead + 1); absent != nil {
		absent.lastAbsence = max(absent.lastAbsence, observation.during.Start)
	}
	s.reads = append(s.reads, observation)
}

// hasOnlyCommitment reports whether version is the reply to a researcher.
func hasOnlyCommitment(version *fedfencev1.Version) bool {
	return len(version.GetManifest()) == 0 && len(version.GetManifestCommitment()) > 0
}

// findVersionDifference names the first field in which a reply differs from expected, or returns "".
func findVersionDifference(s *study, expected *version, read *history.VersionRead) string {
	actual := read.Version
	switch {
	case expected == nil || actual.GetStudyId() != s.id || (!read.IsHead && actual.GetNumber() != read.Number):
		return "number"
	case !bytes.Equal(actual.GetModelHash(), expected.modelHash):
		return "model hash"
	case expected.number == 0:
		return ""
	}
	r := expected.round
	manifest, err := parseManifest(actual.GetManifest())
	contributorCount, totalWeight := expected.manifest.GetCardinality(), expected.totalWeight
	if hasOnlyCommitment(actual) {
		manifest, err = expected.manifest, nil
		// After an upgrade, a version from an earlier round or coordinator has no estimate, and its counts are 0.
		if expected.contributorEstimate != 0 || actual.GetContributorCount() == 0 {
			contributorCount, totalWeight = uint64(expected.contributorEstimate), uint64(expected.contributorEstimate)
		}
	}
	switch commitment := actual.GetManifestCommitment(); {
	case len(commitment) > 0 && !bytes.Equal(commitment, expected.leafHash[:]):
		return "manifest commitment"
	case !bytes.Equal(actual.GetParentModelHash(), s.versions[expected.number-1].modelHash):
		return "parent model hash"
	case actual.GetRound() != r.number || actual.GetTermsVersion() != r.terms.version || actual.GetCharge() != r.terms.charge:
		return "round, terms version or charge"
	case actual.GetOpenPosition() != uint64(r.openPosition) || actual.GetPinnedPosition() != uint64(r.endPosition):
		return "position"
	case actual.GetPublishTimeMs() != r.endTimeMs:
		return "publish time"
	case err != nil || !manifest.Equals(expected.manifest) || uint64(actual.GetContributorCount()) != contributorCount:
		return "manifest"
	case actual.GetTotalWeight() != totalWeight:
		return "total weight"
	}
	return ""
}

func (c *checker) observeRoundNotice(shard *history.Shard, notice *history.RoundNotice) {
	actual := notice.Round
	isPublished := actual.GetState() == fedfencev1.RoundState_ROUND_STATE_PUBLISHED
	if !isPublished && max(actual.GetOpenPosition(), actual.GetEndPosition()) > uint64(c.ledger.getLastPosition()) {
		return // Studies keep opening and aborting empty rounds after the export.
	}
	r := c.ledger.getStudy(actual.GetStudyId()).getRound(actual.GetNumber())
	isSame := r != nil && actual.GetOpenPosition() == uint64(r.openPosition) && actual.GetParentVersion() == r.parentVersion &&
		history.ConvertLedgerTime(actual.GetCloseTimeMs()) == r.getCloseTime()
	if isSame && actual.GetState() != fedfencev1.RoundState_ROUND_STATE_OPEN {
		isSame = actual.GetEndPosition() == uint64(r.endPosition) && isPublished == (r.version != nil)
	}
	if !isSame {
		c.addViolation(VersionChain, "a notice of round %d of study %d in state %v differs from the exported ledger", actual.GetNumber(), actual.GetStudyId(), actual.GetState())
	} else if isPublished {
		r.version.firstSeen = min(r.version.firstSeen, notice.Received.Add(shard.ClockUncertainty))
	}
}

// checkVersionEvidence requires every version and model from every replica that
// was running at the end, and that every model was compared with its parent.
func (c *checker) checkVersionEvidence(s *study) {
	var lostReplicas []string
	for _, fault := range c.run.Faults {
		for _, name := range fault.Ledgers {
			if fault.End == history.Never {
				lostReplicas = addName(lostReplicas, name)
			}
		}
	}
	replicaCount := max(1, c.run.LedgerCount-len(lostReplicas))
	for _, v := range s.versions {
		if isEmptyModel(v.modelHash) {
			continue
		}
		if len(v.versionServers) < replicaCount || len(v.modelServers) < replicaCount {
			c.addViolation(VersionChain, "version %d of study %d was returned by replicas %v and its model by %v, expected %d replicas",
				v.number, s.id, v.versionServers, v.modelServers, replicaCount)
		}
		if v.number > 0 && !v.isModelChecked {
			c.addViolation(ExactAggregate, "the history lacks the model of %v or of its parent", v)
		}
	}
}
