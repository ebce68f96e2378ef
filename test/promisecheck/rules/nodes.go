package rules

import (
	"crypto/ed25519"
	"crypto/x509"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// applyNodeRecord tracks rotations. No other part of the model sees them, so they must end no mandate.
func (c *checker) applyNodeRecord(record *v1.Record) {
	command := record.GetCommand()
	if actor := command.GetActor(); actor != "" && len(c.revokedNodes) > 0 {
		c.expectCondition("nodes/no-record-after-revocation", !slices.Contains(c.revokedNodes, actor),
			"position %d is a command of the revoked node %s", record.GetPosition(), actor)
	}
	rotation := command.GetRotateSecret()
	if rotation == nil {
		return
	}
	c.report.Counts["log/secret-rotations"]++
	if name := rotation.GetRevocation().GetName(); name != "" {
		c.revokedNodes = append(c.revokedNodes, name)
	}
	if rotation.GetRole() == "ledger" {
		c.ledgerRotations = append(c.ledgerRotations, record)
	}
}

// getCheckpointKey returns the only key that may sign a tree of treeSize records.
func (c *checker) getCheckpointKey(treeSize uint64) (string, error) {
	if c.restore != nil && c.restore.GetPosition() <= treeSize {
		return c.RestoredCheckpointKey, nil
	}
	for _, record := range slices.Backward(c.ledgerRotations) {
		if record.GetPosition() > treeSize {
			continue
		}
		certificate, err := x509.ParseCertificate(record.GetCommand().GetRotateSecret().GetCheckpointCertificate())
		if err != nil {
			return "", err
		}
		name, _, _ := strings.Cut(c.CheckpointKey, "+")
		key, _ := certificate.PublicKey.(ed25519.PublicKey)
		return note.NewEd25519VerifierKey(name, key)
	}
	return c.CheckpointKey, nil
}

func (c *checker) checkReplicas() {
	for _, replica := range c.Replicas {
		status := replica.Status
		c.report.Counts["segments"] = max(c.report.Counts["segments"], int(status.GetSegmentCount()))
		copyCount := status.GetLocalSegmentCount()
		if c.HasObjectStore {
			copyCount = status.GetUploadedSegmentCount()
		}
		c.expectCondition("P1/merkle-roots-agree", status.GetDivergedMembers() == nil, "%s differs from %v", replica.Name, status.GetDivergedMembers())
		c.expectCondition("segments/all-copies",
			status != nil && !status.GetModelsMissing() && copyCount == status.GetSegmentCount() && status.GetLostModelCount()+status.GetLostSegmentCount() == 0,
			"%s lacks models or segments after the last fault: %v", replica.Name, status)
		// A restore creates new secrets, of generation 0.
		if record := getElement(c.ledgerRotations, uint64(len(c.ledgerRotations))-1); record != nil && record.GetPosition() >= c.restore.GetPosition() {
			rotation := record.GetCommand().GetRotateSecret()
			c.expectCondition("nodes/secret-is-adopted", status.GetSecretGeneration() == rotation.GetGeneration(),
				"%s has secret_generation %d, expected %d", replica.Name, status.GetSecretGeneration(), rotation.GetGeneration())
		}
		c.checkAccessLog(replica)
	}
}

// checkAccessLog requires an entry for each read by the auditor that the replica answered from its current disk.
func (c *checker) checkAccessLog(replica trace.Replica) {
	type entry struct {
		resource, patient string
		study             uint32
		version           uint64
	}
	counts := map[entry]int{}
	for _, access := range replica.Accesses {
		counts[entry{access.GetResource(), access.GetPatientId(), access.GetStudyId(), access.GetVersion()}]++
		c.expectCondition("access-log/no-membership", access.GetPatientId() == "" || access.GetStudyId() == 0, "%s logged %v", replica.Name, access)
	}
	for _, access := range replica.OperatorAccesses {
		c.expectCondition("access-log/operator-gets-no-patient", access.GetPatientId() == "", "%s gave an operator %v", replica.Name, access)
	}
	intactSince := c.FaultsEnd
	if c.HasFaultSchedule {
		intactSince = 0
	}
	for _, loss := range c.DiskLosses {
		if loss.Node == replica.Name {
			intactSince = max(intactSince, loss.Time)
		}
	}
	requireEntry := func(call trace.Call, expected entry) {
		if call.Server == replica.Name && call.Outcome == trace.Succeeded && call.FirstSend > intactSince && call.Reply < replica.ReadTime {
			counts[expected]--
			c.expectCondition("access-log/complete", counts[expected] >= 0, "%+v has no entry %+v", call, expected)
		}
	}
	for _, read := range c.Reads {
		switch {
		case read.Operation == "GetModel":
			requireEntry(read.Call, entry{resource: "model", study: read.Study, version: read.ModelVersion})
		case read.Operation == "GetVersion" && !read.IsByOwner:
			requireEntry(read.Call, entry{resource: "manifest", study: read.Study, version: getElement(read.Versions, 0).GetNumber()})
		case len(read.RecordHashes) > 0:
			requireEntry(read.Call, entry{resource: "export"})
		}
	}
	for _, audit := range c.Audits {
		if audit.IsByAuditor {
			requireEntry(audit.Call, entry{resource: "audit", patient: audit.Patient.String()})
		}
	}
}
