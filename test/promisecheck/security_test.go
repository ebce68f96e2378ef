package main

import (
	"slices"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

func (a alteration) findDeviceRevocation() *v1.SignedPayload {
	return a.findRecord(func(command *v1.Command) bool {
		payload, _ := protocol.ParsePayload(command.GetRevocation().GetPayload())
		revocation, ok := payload.(*protocol.Revocation)
		return ok && revocation.IsByDevice()
	}).GetCommand().GetRevocation()
}

func (a alteration) appendRotation(rotation *v1.RotateSecret) {
	a.appendCommand(&v1.Command{Kind: &v1.Command_RotateSecret{RotateSecret: rotation}})
}

func (a alteration) findEstimatedPublish() *v1.Publish {
	return a.findRecord(func(command *v1.Command) bool {
		return command.GetPublish().GetStudyId() == criteriaStudyID && command.GetPublish().GetQueryPosition() == 0
	}).GetCommand().GetPublish()
}

var securityAlterations = map[string]func(a alteration){
	"keys/authorized-signer": func(a alteration) {
		a.findRecord(func(command *v1.Command) bool { return command.GetGrant() != nil }).GetCommand().GetGrant().SignerKey = a.findCheckIn().Key
	},
	"P1/merkle-roots-agree": func(a alteration) { a.Replicas[0].Status.DivergedMembers = []string{"ledger-1"} },
	"P8/estimate":           func(a alteration) { a.findEstimatedPublish().ContributorEstimate = nil },
	"P8/no-exact-count": func(a alteration) {
		read := findLastElement(a.t, a.Reads, func(r trace.Read) bool { return r.IsByOwner && r.Study == criteriaStudyID && r.Versions != nil })
		read.Versions[0].ContributorCount++
	},
	"keys/device-revocation": func(a alteration) { a.findDeviceRevocation().SignerKey[1]++ },
	"audit/authorized-keys": func(a alteration) {
		findLastElement(a.t, a.Audits, func(audit trace.Audit) bool { return audit.Response.GetAuthorizedKeys() != nil }).Response.AuthorizedKeys = nil
	},
	"closure/no-grant": func(a alteration) {
		grant := a.findGrant()
		closure := &v1.RegistrarRevoke{PatientId: grant.Patient[:], ClosesAccount: true}
		a.appendCommand(&v1.Command{Kind: &v1.Command_RegistrarRevoke{RegistrarRevoke: closure}})
		a.appendCommand(&v1.Command{Kind: &v1.Command_Grant{Grant: &v1.SignedPayload{Payload: grant.Payload}}})
	},
	"audit/closure": func(a alteration) { a.findAudit().Response.ClosureTimeMs++ },
	"nodes/no-record-after-revocation": func(a alteration) {
		command := a.findRecord(func(command *v1.Command) bool { return command.GetAcquireEpoch() != nil }).GetCommand()
		a.appendRotation(&v1.RotateSecret{Role: "aggregator", Revocation: &v1.NodeRevocation{Name: command.GetActor()}})
		a.appendCommand(command)
	},
	"nodes/secret-is-adopted": func(a alteration) { a.appendRotation(&v1.RotateSecret{Role: "ledger", Generation: 1}) },
	"segments/all-copies":     func(a alteration) { a.Replicas[0].Status.SegmentCount++ },
	"access-log/complete": func(a alteration) {
		a.Replicas[0].Accesses = slices.DeleteFunc(a.Replicas[0].Accesses, func(access *v1.Access) bool {
			return access.GetPatientId() == a.Patients[0].String()
		})
	},
	"access-log/no-membership":            func(a alteration) { a.Replicas[0].Accesses[0] = &v1.Access{PatientId: "00", StudyId: 1} },
	"access-log/operator-gets-no-patient": func(a alteration) { a.Replicas[0].OperatorAccesses = a.Replicas[0].Accesses },
}
