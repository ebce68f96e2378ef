package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// reader reads from one replica as an auditor.
type reader struct {
	*run
	options []client.CallOption
	// heads and position are the latest that the reader has received.
	heads    map[uint32]uint64
	position uint64
}

func (r *run) newReader(server string) *reader {
	return &reader{run: r, options: []client.CallOption{client.OnlyAt(server), client.MaxAttempts(1)}, heads: map[uint32]uint64{}, position: r.startPosition}
}

func (r *reader) runStep(ctx context.Context, random *rand.Rand) {
	// The library allows exports and models a long attempt, which would idle the reader during a fault.
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	study := selectRandomElement(random, r.trace.Studies).GetId()
	// head+1 asks for a candidate that may be staged but not published.
	head := r.heads[study]
	number := selectRandomElement(random, []uint64{client.HeadVersion, head + 1, random.Uint64N(head + 1)})
	switch percent := random.IntN(100); {
	case percent < 35:
		r.readVersion(ctx, r.auditor, study, number)
		if study != r.privateStudy {
			r.readVersion(ctx, r.researcher, study, number)
		}
	case percent < 70:
		r.readModel(ctx, study, number)
	case percent < 80:
		r.listVersions(ctx, study, head)
	case percent < 87:
		r.listRounds(ctx, r.auditor, study, head)
		if study == r.criteriaStudy {
			r.listRounds(ctx, r.researcher, study, head)
		}
	case percent < 95:
		r.exportRecords(ctx, func(trace.LogRecord) {})
	default:
		r.readAudit(ctx, selectRandomElement(random, r.patients).id)
	}
}

func (r *reader) recordRead(event *trace.Read, send func(options ...client.CallOption) error) {
	event.Call = r.recordCall(func(observe client.CallOption) error {
		return send(append([]client.CallOption{observe}, r.options...)...)
	})
	for _, version := range event.Versions {
		r.heads[event.Study] = max(r.heads[event.Study], version.GetNumber())
	}
	trace.AppendEvent(r.trace, &r.trace.Reads, *event)
}

func (r *reader) readVersion(ctx context.Context, caller *client.Client, study uint32, number uint64) {
	event := trace.Read{Study: study, Number: number, IsByOwner: caller != r.auditor}
	r.recordRead(&event, func(options ...client.CallOption) error {
		version, err := caller.GetVersion(ctx, study, number, options...)
		if err == nil {
			event.Versions = []*v1.Version{version}
		}
		return err
	})
}

func (r *reader) readModel(ctx context.Context, study uint32, number uint64) {
	event := trace.Read{Study: study, Number: number}
	r.recordRead(&event, func(options ...client.CallOption) error {
		response, err := r.auditor.GetModel(ctx, study, number, options...)
		if err == nil {
			event.ModelVersion, event.ModelHash = response.GetVersion(), r.trace.AddModel(response.GetModel())
		}
		return err
	})
}

func (r *reader) listVersions(ctx context.Context, study uint32, firstNumber uint64) {
	event := trace.Read{Study: study, Number: firstNumber}
	r.recordRead(&event, func(options ...client.CallOption) (err error) {
		event.Versions, err = r.auditor.ListVersions(ctx, study, firstNumber, options...)
		return err
	})
}

func (r *reader) listRounds(ctx context.Context, caller *client.Client, study uint32, firstNumber uint64) {
	event := trace.Read{Study: study, Number: max(firstNumber, 1), IsByOwner: caller != r.auditor}
	r.recordRead(&event, func(options ...client.CallOption) (err error) {
		event.Rounds, err = caller.ListRounds(ctx, study, event.Number, options...)
		return err
	})
}

func (r *reader) exportRecords(ctx context.Context, handle func(trace.LogRecord)) trace.Call {
	event := trace.Read{Number: r.position}
	r.recordRead(&event, func(options ...client.CallOption) error {
		return r.auditor.ExportRecords(ctx, r.position, func(record *v1.Record) error {
			r.position++
			event.RecordHashes = append(event.RecordHashes, trace.LogRecord{Record: record}.ComputeHash())
			handle(trace.LogRecord{Record: record})
			return nil
		}, options...)
	})
	return event.Call
}

func (r *reader) readAudit(ctx context.Context, patient protocol.PatientID) {
	event := trace.Audit{Patient: patient, IsByAuditor: true}
	event.Call = r.recordCall(func(observe client.CallOption) (err error) {
		event.Response, err = r.auditor.GetPatientAudit(ctx, patient, append([]client.CallOption{observe}, r.options...)...)
		return err
	})
	trace.AppendEvent(r.trace, &r.trace.Audits, event)
}

// readFinalState closes the studies, reads every version, model, round, audit
// and record from every replica, and then exports the log for the checker.
func (r *run) readFinalState(ctx context.Context) error {
	readCtx, cancel := context.WithTimeout(ctx, 2*recoveryTimeout)
	defer cancel()
	for _, study := range r.trace.Studies {
		researcher := r.researcher
		if study.GetId() == r.privateStudy {
			researcher = r.owner.client
		}
		if _, err := researcher.SetStudyState(readCtx, study.GetId(), v1.StudyState_STUDY_STATE_CLOSED, 0); err != nil {
			r.trace.AddIncident("close study %d: %v", study.GetId(), err)
		}
	}
	var replicas errgroup.Group
	for _, ledger := range r.listTrustedReplicas(readCtx) {
		replicas.Go(func() error {
			reader := r.newReader(ledger.Name)
			reader.options = []client.CallOption{client.OnlyAt(ledger.Name)}
			for _, study := range r.trace.Studies {
				reader.listVersions(readCtx, study.GetId(), 0)
				reader.listRounds(readCtx, r.auditor, study.GetId(), 1)
				for number := range reader.heads[study.GetId()] + 1 {
					reader.readVersion(readCtx, r.auditor, study.GetId(), number)
					reader.readModel(readCtx, study.GetId(), number)
				}
			}
			reader.listRounds(readCtx, r.researcher, r.criteriaStudy, 1)
			reader.readVersion(readCtx, r.researcher, r.criteriaStudy, client.HeadVersion)
			for _, id := range r.trace.Patients[:len(r.patients)+1] {
				reader.readAudit(readCtx, id)
			}
			if call := reader.exportRecords(readCtx, func(trace.LogRecord) {}); call.Outcome != trace.Succeeded {
				return fmt.Errorf("%s did not serve all of its versions, models, audits and records within %v", ledger.Name, 2*recoveryTimeout)
			}
			r.recordReplicaState(readCtx, ledger.Name)
			return nil
		})
	}
	if err := replicas.Wait(); err != nil {
		r.trace.AddIncident("%v", err)
	}
	exportCtx, cancelExport := context.WithTimeout(ctx, recoveryTimeout)
	defer cancelExport()
	reader := r.newReader("")
	reader.options = nil
	if call := reader.exportRecords(exportCtx, func(record trace.LogRecord) { r.trace.Log = append(r.trace.Log, record) }); call.Outcome != trace.Succeeded {
		return fmt.Errorf("export the final log: %s", call.Error)
	}
	return nil
}

// sendForbiddenCall asks for data or changes that the caller's role or key does not permit.
func (r *run) sendForbiddenCall(ctx context.Context, random *rand.Rand) {
	patient, study := selectRandomElement(random, r.patients).id, selectRandomElement(random, r.trace.Studies).GetId()
	caller := selectRandomElement(random, []*client.Client{r.anonymous[0], r.researcher})
	r.recordForbiddenCall(func(observe client.CallOption) (err error) {
		switch random.IntN(13) {
		case 0:
			_, err = caller.GetPatientAudit(ctx, patient, observe)
		case 1:
			_, err = caller.NewPatient(patient, generateKey(random.IntN(2))).GetAudit(ctx, observe)
		case 2:
			err = caller.ExportRecords(ctx, r.startPosition, func(*v1.Record) error { return nil }, observe)
		case 3:
			_, err = caller.RevokePatient(ctx, patient, observe)
		case 4:
			_, err = caller.ReviewStudy(ctx, &v1.Review{StudyId: study, Decision: v1.ReviewDecision_REVIEW_DECISION_SUSPEND}, observe)
		case 5:
			_, err = r.anonymous[0].GetStudy(ctx, r.unapprovedStudy, observe)
		case 6:
			_, err = r.anonymous[0].GetModel(ctx, study, client.HeadVersion, observe)
		case 7:
			_, err = caller.RollBackStudy(ctx, r.privateStudy, 0, observe)
		case 8:
			_, err = caller.ExcludeMandates(ctx, study, []uint32{0}, "Not a reviewer.", observe)
		case 9:
			_, err = caller.RequestQuery(ctx, r.privateStudy, statisticsQuery, observe)
		case 10:
			_, err = caller.CloseAccount(ctx, patient, observe)
		case 11:
			_, err = caller.ListAccesses(ctx, r.cluster.Ledgers[0].Name, &v1.ListAccessesRequest{Role: "auditor"}, observe, client.MaxAttempts(1))
		default:
			_, err = r.anonymous[0].GetVersion(ctx, study, client.HeadVersion, observe)
		}
		return err
	})
}

func (r *run) recordForbiddenCall(send func(observe client.CallOption) error) {
	trace.AppendEvent(r.trace, &r.trace.ForbiddenCalls, r.recordCall(send))
}
