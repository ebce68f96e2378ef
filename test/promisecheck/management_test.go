package main

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// findRecord returns the last record whose command matches.
func (a alteration) findRecord(matches func(*v1.Command) bool) *v1.Record {
	return findLastElement(a.t, a.Log, func(r trace.LogRecord) bool { return matches(r.GetCommand()) }).Record
}

func (a alteration) findRollback() *v1.Record {
	return a.findRecord(func(command *v1.Command) bool { return command.GetRollback().GetStudyId() == managedStudyID })
}

// findQuery returns the first Publish of a query without noise.
func (a alteration) findQuery() *v1.Publish {
	return a.Log[slices.IndexFunc(a.Log, func(r trace.LogRecord) bool {
		return r.GetCommand().GetPublish().GetStudyId() == managedStudyID && r.GetCommand().GetPublish().GetQueryPosition() > 0
	})].GetCommand().GetPublish()
}

// alterManagedConfigs alters the initial and all amended configurations of the managed study.
func (a alteration) alterManagedConfigs(alter func(*v1.RoundConfig)) {
	alter(a.Studies[managedStudyID-1].GetConfig())
	for _, record := range a.Log {
		if amendment := record.GetCommand().GetAmendTerms(); amendment.GetStudyId() == managedStudyID {
			alter(amendment.GetConfig())
		}
	}
}

func (a alteration) lowerBudgets() {
	a.alterManagedConfigs(func(config *v1.RoundConfig) { config.CompensationBudget = 10 })
}

var managementAlterations = map[string]func(a alteration){
	"review/approves-pending-config": alteration.lowerBudgets,
	"compensation/round-is-payable":  alteration.lowerBudgets,
	"compensation/within-budget":     alteration.lowerBudgets,
	"device/configuration":           func(a alteration) { a.findCheckIn().Task.MaxWeight++ },
	"rollback/extends-chain":         func(a alteration) { a.findRollback().GetCommand().GetRollback().ModelHash[0]++ },
	"review/no-rollback": func(a alteration) {
		suspension := &v1.Review{StudyId: managedStudyID, Decision: v1.ReviewDecision_REVIEW_DECISION_SUSPEND}
		a.appendCommand(&v1.Command{Kind: &v1.Command_Review{Review: suspension}})
		a.appendCommand(a.findRollback().GetCommand())
	},
	"commands/durable":      func(a alteration) { a.findRollback().Command = nil },
	"commands/applied-once": func(a alteration) { a.appendCommand(a.findRollback().GetCommand()) },
	"exclusion/fence": func(a alteration) {
		exclusion := &v1.ExcludeMandates{StudyId: 1}
		a.alterManifest(func(manifest *roaring.Bitmap) { exclusion.Indexes = []uint32{manifest.Minimum()} })
		record := a.findRecord(func(command *v1.Command) bool { return command.GetPublish().GetStudyId() == 1 })
		a.Log = a.Log[:record.GetPosition()-a.Log[0].GetPosition()]
		a.appendCommand(&v1.Command{Kind: &v1.Command_ExcludeMandates{ExcludeMandates: exclusion}})
		a.appendCommand(record.GetCommand())
	},
	"audit/exclusion": func(a alteration) { a.findAudit().Response.Studies[0].Exclusion = &v1.Exclusion{Position: 1} },
	"queries/sum": func(a alteration) {
		for i := range a.Uploads {
			a.Uploads[i].Seed += 2
		}
	},
	"queries/keep-tensors": func(a alteration) {
		model := a.Models[protocol.Hash(a.findQuery().GetModelHash())]
		model[len(model)-1]++
	},
	"queries/result-is-not-inherited": func(a alteration) {
		training := a.findRecord(func(command *v1.Command) bool {
			return command.GetPublish().GetStudyId() == privateStudyID && command.GetPublish().GetQueryPosition() == 0
		}).GetCommand().GetPublish()
		a.Models[protocol.Hash(training.GetModelHash())] = a.Models[protocol.Hash(a.findQuery().GetModelHash())]
	},
}
