package rules

import (
	"bytes"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

func (c *checker) checkReads() {
	recordHashes := map[uint64]protocol.Hash{}
	for _, record := range c.Log {
		recordHashes[record.GetPosition()] = record.ComputeHash()
	}
	for _, read := range c.Reads {
		c.countCall(read.Operation, read.Call)
		known, s := c.getKnownPosition(read.FirstSend), c.studies[read.Study]
		for i, hash := range read.RecordHashes {
			position := read.Number + uint64(i) + 1
			c.expectCondition("P1/replicas-agree", hash == recordHashes[position], "%+v exported a record at position %d that the final log does not have", read.Call, position)
		}
		if read.Operation == "GetModel" {
			// The client library reports a wrong hash and data_loss as retryable errors.
			c.expectCondition("P6/model-intact", !strings.Contains(read.Error, "has hash") && !strings.Contains(read.Error, "data_loss"), "version %d of study %d: %+v", read.Number, read.Study, read.Call)
		}
		switch {
		case read.Outcome == trace.Unknown:
		case read.Outcome == trace.Refused:
			c.expectCondition("linearizable/not-found", read.Rejection.GetReason() == v1.RejectionReason_REJECTION_REASON_NOT_FOUND &&
				s != nil && read.Number != client.HeadVersion && read.Number > s.getHead(known),
				"number %d of study %d was refused although position %d was known: %+v", read.Number, read.Study, known, read.Call)
		case read.Operation == "ExportRecords":
			c.expectCondition("linearizable/export", read.Number+uint64(len(read.RecordHashes)) >= known, "%+v ended before the known position %d", read.Call, known)
		case read.Operation == "GetModel":
			c.checkVersionNumber(read, read.ModelVersion, s.getHead(known))
			c.expectCondition("P6/only-published-models", bytes.Equal(read.ModelHash[:], getElement(s.versions, read.ModelVersion).GetModelHash()),
				"%+v returned a model that is not version %d of study %d", read.Call, read.ModelVersion, read.Study)
		case read.Operation == "ListRounds":
			c.checkRounds(read, s, known)
		default:
			c.checkVersions(read, s, known)
		}
	}
}

func (c *checker) checkVersionNumber(read trace.Read, number, knownHead uint64) {
	c.expectCondition("linearizable/version", number == read.Number || read.Number == client.HeadVersion && number >= knownHead,
		"%+v for number %d returned version %d when version %d was known", read.Call, read.Number, number, knownHead)
}

func (c *checker) checkVersions(read trace.Read, s *study, known uint64) {
	isList := read.Operation == "ListVersions"
	if isList {
		c.expectCondition("linearizable/version", read.Number+uint64(len(read.Versions)) > s.getHead(known), "%+v ended before the known version %d", read.Call, s.getHead(known))
	}
	for i, actual := range read.Versions {
		number := read.Number + uint64(i)
		if !isList {
			number = actual.GetNumber()
			c.checkVersionNumber(read, number, s.getHead(known))
		}
		expected, hasCommitments := getElement(s.versions, number), c.getRecord(known).GetFormatVersion() >= disclosureClusterVersion
		if read.IsByOwner && hasCommitments {
			c.expectCondition("P8/no-manifest-for-researcher", actual.GetManifest() == nil, "%+v returned the manifest of version %d", read.Call, number)
		}
		omitsManifest := isList || read.IsByOwner && actual.GetManifest() == nil
		// Only the model of version 0 is specified. Equal bitmaps may differ in their encoding.
		isEqual := bytes.Equal(actual.GetModelHash(), expected.GetModelHash()) && actual.GetNumber() == number
		if isEqual && number > 0 {
			normalized := proto.CloneOf(actual)
			normalized.Manifest = expected.GetManifest()
			if actual.GetManifestCommitment() == nil && (isList || !hasCommitments) {
				normalized.ManifestCommitment = expected.GetManifestCommitment() // Lists and earlier releases omit it.
			}
			if c.checkWithheldCounts(read, known, hasExactCount(actual), actual) {
				normalized.ContributorCount, normalized.TotalWeight = expected.GetContributorCount(), expected.GetTotalWeight()
			}
			if actual.GetRound() == 0 {
				normalized.SourceVersion = new(actual.GetSourceVersion()) // A saved trace omits a pointer to 0.
			}
			isEqual = proto.Equal(normalized, expected) && (omitsManifest || slices.Equal(parseManifest(actual.GetManifest()), parseManifest(expected.GetManifest())))
		}
		c.expectCondition("P3/version-matches-log", isEqual, "%+v returned %v, expected %v", read.Call, actual, expected)
	}
}

func (c *checker) checkRounds(read trace.Read, s *study, known uint64) {
	next := getElement(s.rounds, read.Number+uint64(len(read.Rounds))-1)
	c.expectCondition("linearizable/rounds", next == nil || next.GetOpenPosition() > known, "%+v omits the known round %d", read.Call, next.GetNumber())
	for i, actual := range read.Rounds {
		expected := proto.CloneOf(getElement(s.rounds, read.Number+uint64(i)-1))
		if expected != nil {
			if actual.GetState() == v1.RoundState_ROUND_STATE_OPEN && expected.GetEndPosition() > known {
				expected.State, expected.EndPosition, expected.EndTimeMs, expected.ClippedShare = actual.GetState(), 0, 0, nil
				expected.ContributorEstimate = nil
			}
			expected.Counts, expected.AbortReason = actual.GetCounts(), actual.GetAbortReason()
		}
		c.checkWithheldCounts(read, known, hasDeviceCounts(actual), actual)
		c.expectCondition("linearizable/rounds", proto.Equal(actual, expected), "%+v returned %v, expected %v", read.Call, actual, expected)
	}
}
