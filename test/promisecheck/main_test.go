package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/faults"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/rules"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/workload"
)

const privateStudyID, managedStudyID, criteriaStudyID, decayingStudyID = 4, 6, 7, 8

// recordTrace saves a short run of a real cluster without faults.
func recordTrace(t *testing.T) (path string) {
	directory, recorded := t.TempDir(), trace.New()
	cluster, err := faults.StartCluster(t.Context(), recorded, faults.Options{Program: clustertest.BuildBinary(t), Directory: filepath.Join(directory, "cluster"), LedgerCount: 3})
	require.NoError(t, err)
	defer cluster.KillNodesAndCheckLogs()
	options := workload.Options{ClusterDirectory: cluster.Directory, PatientCount: 100, MaxConcurrency: 16}
	require.NoError(t, workload.ApplyLoad(t.Context(), recorded, options, func(func(bool)) error { return nil }))
	t.Logf("the recorder stalled for up to %v", recorded.MaxStall)
	path = filepath.Join(directory, "trace")
	require.NoError(t, recorded.SaveFile(path))
	return path
}

func findLastElement[Element any](t *testing.T, elements []Element, matches func(Element) bool) *Element {
	t.Helper()
	for i, element := range slices.Backward(elements) {
		if matches(element) {
			return &elements[i]
		}
	}
	t.Fatal("the trace has no event to alter")
	return nil
}

// alteration finds the events of a trace that the test cases alter.
type alteration struct {
	*trace.Trace
	t *testing.T
}

// findPublish returns the last Publish of the first study, which has no noise.
func (a alteration) findPublish() *v1.Publish {
	return findLastElement(a.t, a.Log, func(r trace.LogRecord) bool { return r.GetCommand().GetPublish().GetStudyId() == 1 }).GetCommand().GetPublish()
}

func (a alteration) findGrant() *trace.Write {
	return findLastElement(a.t, a.Writes, func(w trace.Write) bool { return w.Receipt.GetGranted() != nil })
}

func (a alteration) findAudit() *trace.Audit {
	return findLastElement(a.t, a.Audits, func(audit trace.Audit) bool {
		return len(audit.Response.GetContributions()) > 0 && len(audit.Response.GetRevocations()) > 0
	})
}

// findRead returns an export, or a read of the first study, which has no rollback.
func (a alteration) findRead(operation string) *trace.Read {
	return findLastElement(a.t, a.Reads, func(r trace.Read) bool {
		return r.Operation == operation && r.Outcome == trace.Succeeded && r.Study <= 1 && !r.IsByOwner
	})
}

func (a alteration) findCheckIn() *trace.CheckIn {
	return findLastElement(a.t, a.CheckIns, func(c trace.CheckIn) bool { return c.Outcome == trace.Succeeded })
}

func (a alteration) findProof() *trace.Proof {
	return findLastElement(a.t, a.Proofs, func(p trace.Proof) bool { return p.Outcome == trace.Succeeded })
}

// alterManifest replaces the last manifest with the result of alter.
func (a alteration) alterManifest(alter func(*roaring.Bitmap)) {
	publish, manifest := a.findPublish(), roaring.New()
	require.NoError(a.t, manifest.UnmarshalBinary(publish.GetManifest()))
	alter(manifest)
	publish.Manifest, _ = manifest.ToBytes()
}

// findReview returns the last review of the private study with decision.
func (a alteration) findReview(decision v1.ReviewDecision) *v1.Review {
	return findLastElement(a.t, a.Log, func(r trace.LogRecord) bool {
		return r.GetCommand().GetReview().GetStudyId() == privateStudyID && r.GetCommand().GetReview().GetDecision() == decision
	}).GetCommand().GetReview()
}

// suspendPrivateStudy turns the rejection of an amendment and every reinstatement into a suspension.
func (a alteration) suspendPrivateStudy() {
	for _, record := range a.Log {
		if review := record.GetCommand().GetReview(); review != nil && review.GetDecision() != v1.ReviewDecision_REVIEW_DECISION_APPROVE {
			review.Decision = v1.ReviewDecision_REVIEW_DECISION_SUSPEND
		}
	}
}

// repeatPrivateRound ends the log with the private study's first version, an amendment that needs
// new signatures, and copies of that version which together cost more than the budget.
func (a alteration) repeatPrivateRound() {
	index := slices.IndexFunc(a.Log, func(r trace.LogRecord) bool { return r.GetCommand().GetPublish().GetStudyId() == privateStudyID })
	a.Log = a.Log[:index+1]
	publish := a.Log[index].GetCommand().GetPublish()
	a.appendCommand(&v1.Command{Kind: &v1.Command_AmendTerms{AmendTerms: &v1.AmendTerms{
		StudyId: privateStudyID, Terms: &v1.Terms{Document: a.rewordTerms(privateStudyID)},
	}}})
	a.appendCommand(&v1.Command{Kind: &v1.Command_Review{Review: &v1.Review{
		StudyId: privateStudyID, Decision: v1.ReviewDecision_REVIEW_DECISION_APPROVE,
	}}})
	for range 3 {
		publish = proto.CloneOf(publish)
		publish.Round++
		a.appendCommand(&v1.Command{Kind: &v1.Command_OpenRound{OpenRound: &v1.OpenRound{StudyId: privateStudyID, Round: publish.GetRound()}}})
		a.appendCommand(&v1.Command{Kind: &v1.Command_Publish{Publish: publish}})
	}
}

func (a alteration) appendCommand(command *v1.Command) {
	a.Log = append(a.Log, trace.LogRecord{Record: &v1.Record{Position: a.Log[len(a.Log)-1].GetPosition() + 1, Command: command}})
}

// rewordTerms returns a study's first terms document with another description.
func (a alteration) rewordTerms(studyID int) []byte {
	return bytes.Replace(a.Studies[studyID-1].GetPendingTerms().GetDocument(), []byte("Synthetic"), []byte("synthetic"), 1)
}

// replacePrivateModels makes every value of the private study grow by change in each version.
func (a alteration) replacePrivateModels(change float32) {
	var value float32
	for _, record := range a.Log {
		if publish := record.GetCommand().GetPublish(); publish.GetStudyId() == privateStudyID {
			value += change
			model := a.Models[protocol.Hash(publish.GetModelHash())]
			for offset := 0; offset < len(model); offset += 4 {
				binary.LittleEndian.PutUint32(model[offset:], math.Float32bits(value))
			}
		}
	}
}

// setLevels makes every round contended and without a shortage, with a level that rises by turnCount per round.
func (a alteration) setLevels(turnCount int64) {
	for _, record := range a.Log {
		open := record.GetCommand().GetOpenRound()
		if plan := open.GetPlan(); plan != nil {
			plan.Level, plan.MinTurnCount, plan.CoveredCount, plan.HasShortage = turnCount*int64(open.GetRound())<<30, 2, math.MaxUint32, false
		}
	}
}

// moveVacancyTurnIntoWindow keeps one selection, of a patient beyond the limit, in the middle of a round with a shortage and a long window.
func (a alteration) moveVacancyTurnIntoWindow() {
	a.setLevels(0)
	checkIn := *findLastElement(a.t, a.CheckIns, func(c trace.CheckIn) bool { return c.Outcome == trace.Succeeded && c.Study == 1 })
	record := findLastElement(a.t, a.Log, func(r trace.LogRecord) bool {
		return r.GetCommand().GetOpenRound().GetStudyId() == 1 && r.GetCommand().GetOpenRound().GetRound() == checkIn.Task.Round
	})
	plan := record.GetCommand().GetOpenRound().GetPlan()
	plan.HasShortage, plan.HasLongWindow = true, true
	checkIn.Reply = time.UnixMilli(record.GetTimeMs() + int64(a.Studies[0].GetConfig().GetDurationMs())/2).Sub(a.Start)
	a.CheckIns = []trace.CheckIn{checkIn}
}

func (a alteration) isolateServer(server string) {
	a.Faults = []trace.Fault{{Begin: -time.Hour, End: time.Hour, Isolated: []string{server}}}
}

// alterations maps each rule to a change of the trace that the rule must detect.
var alterations = map[string]func(a alteration){
	"P1/durable": func(a alteration) { a.Log = a.Log[:a.findGrant().Receipt.GetPosition()-a.Log[0].GetPosition()] },
	"P1/applied-once": func(a alteration) {
		a.Log = append(a.Log, a.Log[a.findGrant().Receipt.GetPosition()-a.Log[0].GetPosition()])
	},
	"P1/real-time-order":           func(a alteration) { a.Audits[0].Response, a.Audits[0].Reply = a.findAudit().Response, 0 },
	"P1/rejected-is-absent":        func(a alteration) { a.findGrant().Outcome = trace.Refused },
	"P1/replicas-agree":            func(a alteration) { a.findRead("ExportRecords").RecordHashes[0][0]++ },
	"P1/no-write-without-majority": func(a alteration) { a.isolateServer(a.findGrant().Server) },
	"P2/fence": func(a alteration) {
		// Revocations by all patients precede the last Publish record.
		publish := *findLastElement(a.t, a.Log, func(r trace.LogRecord) bool { return r.GetCommand().GetPublish() != nil })
		a.Log = a.Log[:publish.GetPosition()-a.Log[0].GetPosition()]
		for _, id := range a.Patients {
			command := &v1.Command{Kind: &v1.Command_RegistrarRevoke{RegistrarRevoke: &v1.RegistrarRevoke{PatientId: id[:]}}}
			a.Log = append(a.Log, trace.LogRecord{Record: &v1.Record{Position: publish.GetPosition(), Command: command}})
			publish.Position++
		}
		a.Log = append(a.Log, publish)
	},
	"P3/linear-chain":               func(a alteration) { a.findPublish().ParentVersion-- },
	"P8/no-manifest-for-researcher": func(a alteration) { a.findRead("GetVersion").IsByOwner = true },
	"P3/version-matches-log":        func(a alteration) { a.findRead("GetVersion").Versions[0].Manifest = nil },
	"P3/audit-matches-manifests":    func(a alteration) { a.findAudit().Response.Contributions = nil },
	"progress/publishes-during-fault": func(a alteration) {
		a.Faults = []trace.Fault{{End: time.Hour, RequiresVersions: true}}
	},
	"P4/write-completes":            func(a alteration) { a.HasFaultSchedule, a.Writes[0].Reply = true, a.Writes[0].Start+time.Minute },
	"P4/refusal-is-justified":       func(a alteration) { a.findGrant().Outcome = trace.Refused },
	"P4/no-device-without-majority": func(a alteration) { a.isolateServer(a.findCheckIn().Server) },
	"P4/fresh-view": func(a alteration) {
		for i := range a.CheckIns {
			a.CheckIns[i].LastSend = time.Hour
		}
	},
	"P5/notice":                func(a alteration) { a.findAudit().Response.Notice = "" },
	"P6/contributor-uploaded":  func(a alteration) { a.Uploads = nil },
	"P6/only-published-models": func(a alteration) { a.findRead("GetModel").ModelHash[0]++ },
	"P6/model-intact":          func(a alteration) { a.findRead("GetModel").Error = "data_loss" },
	"P6/bit-exact": func(a alteration) {
		// The model keeps an update that its manifest omits.
		a.alterManifest(func(manifest *roaring.Bitmap) { manifest.Remove(manifest.Minimum()) })
	},
	"rounds/min-contributors": func(a alteration) { a.alterManifest(func(manifest *roaring.Bitmap) { manifest.Clear() }) },
	"rounds/end":              func(a alteration) { a.findPublish().Epoch-- },
	"audit/mandates":          func(a alteration) { a.findAudit().Response.Mandates[0].Earned++ },
	"audit/revocations":       func(a alteration) { a.findAudit().Response.Revocations = nil },
	"consent/authentic":       func(a alteration) { a.Writes = nil },
	"consent/grant-precondition": func(a alteration) {
		a.Log = slices.DeleteFunc(a.Log, func(r trace.LogRecord) bool { return r.GetCommand().GetRevocation() != nil })
	},
	"linearizable/audit": func(a alteration) { a.findAudit().Response.Position = a.Log[0].GetPosition() },
	"linearizable/version": func(a alteration) {
		read := a.findRead("GetModel")
		read.Number, read.ModelVersion = client.HeadVersion, 0
	},
	"linearizable/not-found": func(a alteration) {
		read := a.findRead("GetVersion")
		read.Outcome, read.Rejection = trace.Refused, &v1.Rejection{Reason: v1.RejectionReason_REJECTION_REASON_NOT_FOUND}
	},
	"linearizable/export":                   func(a alteration) { a.findRead("ExportRecords").RecordHashes = nil },
	"linearizable/rounds":                   func(a alteration) { a.findRead("ListRounds").Rounds[0].State = v1.RoundState_ROUND_STATE_OPEN },
	"linearizable/no-read-without-majority": func(a alteration) { a.isolateServer(a.findAudit().Server) },
	"device/admission":                      func(a alteration) { a.findCheckIn().Key = nil },
	"device/assignment":                     func(a alteration) { a.findCheckIn().Task.ParentModelHash[0]++ },
	"device/invalid-refused":                func(a alteration) { a.Uploads[0].Defect, a.Uploads[0].Outcome = "signature", trace.Succeeded },
	"time/not-ahead":                        func(a alteration) { a.Start = a.Start.Add(-time.Minute) },
	"time/not-behind":                       func(a alteration) { a.Start = a.Start.Add(time.Minute) },
	"access/role":                           func(a alteration) { a.ForbiddenCalls = []trace.Call{{Outcome: trace.Succeeded}} },
	"receipt/verifies":                      func(a alteration) { a.findProof().Position-- },
	"receipt/last-versions":                 func(a alteration) { a.Studies[0].Name, a.Studies[1].Name, a.Studies[2].Name = "", "", "" },
	"recovery/incidents":                    func(a alteration) { a.AddIncident("ledger-0 exited") },

	"P6/noise-scale":                func(a alteration) { a.Studies[privateStudyID-1].Config.ClipNorm *= 1.5 },
	"P6/noise-is-independent":       func(a alteration) { a.replacePrivateModels(1000) },
	"P7/budget":                     alteration.repeatPrivateRound,
	"P7/signed-or-narrower-terms":   alteration.repeatPrivateRound,
	"P7/no-revival":                 alteration.repeatPrivateRound,
	"P7/assignment-names-terms":     func(a alteration) { a.findCheckIn().Task.Charge++ },
	"P7/grant-signs-current-terms":  func(a alteration) { a.Studies[0].PendingTerms.Document = a.rewordTerms(1) },
	"review/approves-pending-terms": func(a alteration) { a.findReview(v1.ReviewDecision_REVIEW_DECISION_APPROVE).TermsHash[0]++ },
	"review/no-grant":               alteration.suspendPrivateStudy,
	"review/no-round":               alteration.suspendPrivateStudy,
	"audit/spent":                   func(a alteration) { a.findAudit().Response.Studies[0].Spent++ },
	"audit/amendments":              func(a alteration) { a.findAudit().Response.Studies[0].Terms = nil },
	"appointments/cohort-limit":     func(a alteration) { a.Studies[0].Config.CohortSize = 3 },
	"appointments/in-every-reply":   func(a alteration) { a.findCheckIn().Appointment = protocol.Appointment{} },
	"operations/safe-to-stop": func(a alteration) {
		a.StopChecks = []trace.StopCheck{{ReplicaCount: 3, RemainingCount: 1, IsSafe: true}}
	},
	"credentials/revoked-is-refused": func(a alteration) { a.RevokedCalls[0].Outcome = trace.Succeeded },
	"appointments/lead":              func(a alteration) { a.setLevels(0) },
	"appointments/not-due": func(a alteration) {
		a.setLevels(1000)
		for i := range a.CheckIns {
			a.CheckIns[i].Outcome, a.CheckIns[i].RefusalCode = trace.Refused, protocol.CodeNotDue
		}
	},
	"appointments/shortage": func(a alteration) {
		open := findLastElement(a.t, a.Log, func(r trace.LogRecord) bool { return r.GetCommand().GetOpenRound().GetStudyId() == 1 }).GetCommand().GetOpenRound()
		open.Plan.HasShortage = !open.GetPlan().GetHasShortage()
	},
	"appointments/turn-counts": func(a alteration) { a.findPublish().TurnUpdate.Selected = nil },
	"credentials/no-round-without-owner": func(a alteration) {
		a.Log = slices.DeleteFunc(a.Log, func(r trace.LogRecord) bool { return r.GetCommand().GetRegisterCredential() != nil })
	},
}

func TestCheckAcceptsRealTraceAndDetectsAlterations(t *testing.T) {
	path := recordTrace(t)
	countViolations := func(t *testing.T, rule string, alter func(alteration)) int {
		loaded, err := trace.LoadFile(path)
		require.NoError(t, err)
		alter(alteration{loaded, t})
		return cmp.Or(rules.CheckTrace(loaded).Rules[rule], &rules.Rule{}).ViolationCount
	}
	original, err := trace.LoadFile(path)
	require.NoError(t, err)
	for name, rule := range rules.CheckTrace(original).Rules {
		assert.Empty(t, rule.Examples, name)
	}
	all := maps.Clone(alterations)
	maps.Copy(all, managementAlterations)
	maps.Copy(all, securityAlterations)
	maps.Copy(all, durabilityAlterations)
	for rule, alter := range all {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			require.Positive(t, countViolations(t, rule, alter))
		})
	}
	t.Run("P4/write-completes with a wait for a connection", func(t *testing.T) {
		require.Positive(t, countViolations(t, "P4/write-completes", func(a alteration) { a.HasFaultSchedule, a.Writes[0].Start = true, -time.Minute }))
	})
	t.Run("appointments/lead with a vacancy turn within a long window", func(t *testing.T) {
		require.Positive(t, countViolations(t, "appointments/lead", alteration.moveVacancyTurnIntoWindow))
	})
	t.Run("P6/noise-scale with another divisor than the estimate", func(t *testing.T) {
		require.Positive(t, countViolations(t, "P6/noise-scale", func(a alteration) { a.findEstimatedPublish().ContributorEstimate.Value /= 2 }))
	})
	t.Run("P6/bit-exact with another decay of the learning rate", func(t *testing.T) {
		require.Positive(t, countViolations(t, "P6/bit-exact", func(a alteration) { a.Studies[decayingStudyID-1].Config.FedAdam.DecayVersions++ }))
	})
	t.Run("device/configuration without the initial query", func(t *testing.T) {
		require.Positive(t, countViolations(t, "device/configuration", func(a alteration) { a.Studies[decayingStudyID-1].InitialQuery = nil }))
	})
	t.Run("P6/bit-exact with another clip norm than the approved one", func(t *testing.T) {
		require.Positive(t, countViolations(t, "P6/bit-exact", func(a alteration) {
			a.alterManagedConfigs(func(config *v1.RoundConfig) { config.ClipNorm *= 2 })
		}))
	})
	t.Run("P6/bit-exact with a float32 step", func(t *testing.T) {
		require.Positive(t, countViolations(t, "P6/bit-exact", func(a alteration) {
			config := a.Studies[2].GetConfig()
			config.ClipNorm = float64(float32(config.GetClipNorm()/math.MaxInt16)) * math.MaxInt16
		}))
	})
}
