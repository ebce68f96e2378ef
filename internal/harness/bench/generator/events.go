package generator

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// step is one step of a patient's action in a consent event.
type step struct {
	*generator
	selector  *selector
	patient   *patient
	scheduled time.Time
}

func (g *generator) scheduleConsentEvents() {
	for _, s := range g.population.selectors {
		for i, arrival := range s.event.Arrivals {
			scheduled := g.startTime.Add(arrival.Time)
			g.controlTasks.addTask(task{time: scheduled, run: func() {
				step{generator: g, selector: s, scheduled: scheduled}.handleArrival(i)
			}})
		}
	}
}

func (s step) handleArrival(arrivalIndex int) {
	event := s.selector.event
	var memberships []*membership
	if arrival := event.Arrivals[arrivalIndex]; event.Action != workload.ActionGrant {
		s.patient, memberships = s.population.selectPatient(s.selector, s.clock.ReadLedgerTime().UnixMilli())
	} else if arrival.Member != plan.NoCandidate {
		m := &s.population.studies[arrival.Study].memberships[arrival.Member]
		s.patient, memberships = m.patient, []*membership{m}
	}
	switch {
	case s.patient == nil:
		s.skippedCount.Add(1)
	case event.Action == workload.ActionAudit:
		s.readAudit()
	case event.Action == workload.ActionGrant:
		s.grantMandate(memberships[0])
	case event.Action == workload.ActionShortenExpiry || event.Action == workload.ActionChangeTerms:
		for _, m := range memberships {
			s.controlTasks.running.Go(func() { s.replaceMandate(m, arrivalIndex+s.plan.Shard.Index) })
		}
	case event.Target == workload.TargetAll:
		s.revokeMandates(protocol.AllStudies, memberships...)
	default:
		for _, m := range memberships {
			s.controlTasks.running.Go(func() { s.revokeMandates(m.study.created.ID, m) })
		}
	}
}

func (s step) readAudit() {
	simulatedDevice := s.getDevice(s.patient)
	event := history.Audit{Request: s.newRequest(s.scheduled), Patient: simulatedDevice.patientID}
	// A failure is recorded as attempts without a response.
	event.Response, _ = simulatedDevice.getAccount().portal.GetAuditPage(simulatedDevice.attachLink(s.drainContext), 0, nil, s.clock.ObserveRequest(&event.Request))
	event.LinkAllowance = simulatedDevice.link.ComputeAllowance(proto.Size(event.Response))
	s.recorder.RecordEvent(&event)
}

// grantMandate gives consent. The patient means it whatever came before, so a
// conflict with a concurrent write is answered with a new grant.
func (s step) grantMandate(m *membership) {
	const maxConflictCount = 8
	s.population.beginWrite(m)
	defer s.population.endWrite(m)
	var conflictPosition uint64
	for range maxConflictCount {
		err := s.sendGrant(m, true, func(grant *protocol.Grant) {
			grant.PreviousPosition = max(grant.PreviousPosition, conflictPosition)
		})
		rejection, isRejected := errors.AsType[*client.RejectionError](err)
		if !isRejected || rejection.Rejection.GetReason() != fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT {
			return
		}
		conflictPosition, s.scheduled = rejection.Rejection.GetCurrentPosition(), time.Now()
	}
}

// replaceMandate narrows a mandate. After a conflict there is nothing left to
// narrow: only a revocation of all studies can overtake a pending membership.
func (s step) replaceMandate(m *membership, alternation int) {
	defer s.population.endWrite(m)
	event := s.selector.event
	if event.Action == workload.ActionShortenExpiry {
		expiry := event.StartSeconds + event.DurationSeconds + event.FollowupDelaySeconds
		_ = s.sendGrant(m, true, func(grant *protocol.Grant) {
			grant.ExpiryMs = s.run.StartTimeMs + expiry.ConvertToDuration().Milliseconds()
		})
		return
	}
	err := s.sendGrant(m, false, func(grant *protocol.Grant) {
		if alternation%2 == 0 {
			grant.Scope.Fields = grant.Scope.Fields[1:]
		} else {
			grant.Scope.Purpose = "another_purpose"
		}
	})
	if _, isRejected := errors.AsType[*client.RejectionError](err); isRejected &&
		!client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT) {
		s.scheduled = time.Now()
		s.population.beginWrite(m)
		s.revokeMandates(m.study.created.ID, m)
	}
}

// sendGrant signs and sends a grant that satisfies the study's terms, after edit has changed it.
func (s step) sendGrant(m *membership, satisfiesTerms bool, edit func(*protocol.Grant)) error {
	simulatedDevice := s.getDevice(s.patient)
	grant := simulatedDevice.getAccount().NewGrant(s.run.Cluster.ID, m.study.created, simulatedDevice.key.PublicKey())
	_, grant.PreviousPosition = s.population.getMandate(m)
	if s.patient.keyPosition > 0 {
		info := &fedfencev1.ClusterInfo{ClusterVersion: protocol.ValidityClusterVersion, TimeMs: time.Now().Add(s.clock.Offset).UnixMilli()}
		grant.Validity = client.NewValidity(info, s.patient.keyPosition)
	}
	edit(grant)
	write, receipt, err := s.sendPayload(simulatedDevice, grant)
	if err == nil {
		s.population.applyGrant(m, mandate{receipt.GetPosition(), grant.ExpiryMs, write, receipt.GetGranted().GetIndex(), satisfiesTerms})
		simulatedDevice.requestMandates()
	}
	return err
}

// revokeMandates ends the memberships with one request, and schedules the action's second step.
func (s step) revokeMandates(studyID uint32, memberships ...*membership) {
	defer s.population.endWrite(memberships...)
	simulatedDevice := s.getDevice(s.patient)
	var revocation protocol.Payload
	switch account := simulatedDevice.getAccount(); {
	case s.patient.keyPosition == 0:
		revocation = &protocol.Revocation{Header: account.NewHeader(s.run.Cluster.ID), Study: studyID}
	case studyID == protocol.AllStudies:
		revocation = &protocol.NamedRevocation{Header: account.NewHeader(s.run.Cluster.GetExchangeID())}
	default:
		revocation = &protocol.NamedRevocation{Header: account.NewHeader(s.run.Cluster.GetExchangeID()), StudyName: memberships[0].study.created.Name}
	}
	_, receipt, err := s.sendPayload(simulatedDevice, revocation)
	if err != nil {
		return
	}
	if studyID == protocol.AllStudies {
		s.population.applyRevokeAll(s.patient, receipt.GetPosition())
	} else {
		s.population.applyRevocation(memberships[0], receipt.GetPosition())
	}
	s.scheduled = time.Now().Add(s.selector.event.FollowupDelaySeconds.ConvertToDuration())
	for _, m := range memberships {
		switch s.selector.event.Action {
		case workload.ActionRevokeThenRegrant:
			s.controlTasks.addTask(task{time: s.scheduled, run: func() { s.grantMandate(m) }})
		case workload.ActionRevokeThenReplayGrant:
			revoked, _ := s.population.getMandate(m)
			s.controlTasks.addTask(task{time: s.scheduled, run: func() { s.resendWrite(simulatedDevice, revoked.write, false) }})
		}
	}
}

// sendPayload signs payload and sends it until it is acknowledged or rejected.
func (s step) sendPayload(simulatedDevice *simulatedDevice, payload protocol.Payload) (*fedfencev1.SignedPayload, *fedfencev1.Receipt, error) {
	write, err := client.Sign(payload, simulatedDevice.getAccount().Key)
	if err != nil {
		s.failRun(err)
		return nil, nil, err
	}
	isRevocation := protocol.IsRevocation(payload)
	event := history.ConsentWrite{Request: s.newRequest(s.scheduled), ID: protocol.ComputeWriteID(write.GetPayload()), IsRevocation: isRevocation}
	duplicate := s.population.drawDuplicate(s.selector, s.plan)
	receipt, err := simulatedDevice.getAccount().portal.Send(simulatedDevice.attachLink(s.drainContext), write, client.Observe(func(attempt client.Attempt) {
		event.AppendAttempt(attempt, s.clock.ConvertToRunTime)
		// The duplicate goes to another server, so it waits until the first is known.
		if duplicate.IsSent && attempt.Number == 1 {
			resend := s
			resend.scheduled = time.Now().Add(max(0, duplicate.Delay-time.Since(attempt.StartTime)))
			s.controlTasks.addTask(task{time: resend.scheduled, run: func() {
				resend.resendWrite(simulatedDevice, write, isRevocation, client.StartAfter(attempt.Server))
			}})
		}
	}))
	relabelFalseConflict(&event.Request, payload, err)
	event.Position, event.LinkAllowance = receipt.GetPosition(), simulatedDevice.link.ComputeAllowance(proto.Size(write)+proto.Size(receipt))
	s.recorder.RecordEvent(&event)
	return write, receipt, err
}

// relabelFalseConflict records a grant conflict as a refusal if it names no write after the grant's previous position.
func relabelFalseConflict(request *history.Request, payload protocol.Payload, err error) {
	grant, isGrant := payload.(*protocol.Grant)
	if rejection := client.GetRejection(err); !isGrant || rejection == nil || rejection.GetCurrentPosition() > grant.PreviousPosition {
		return
	}
	for i, attempt := range request.Attempts {
		if attempt.Code == history.CodeGrantConflict {
			request.Attempts[i].Code = "grant_conflict_without_later_write"
		}
	}
}

// resendWrite sends the bytes of an earlier write. It must change nothing, so
// the population ignores the receipt, and the checker verifies it.
func (s step) resendWrite(simulatedDevice *simulatedDevice, write *fedfencev1.SignedPayload, isRevocation bool, options ...client.CallOption) {
	event := history.ConsentWrite{
		Request: s.newRequest(s.scheduled), ID: protocol.ComputeWriteID(write.GetPayload()), IsRevocation: isRevocation, IsResend: true,
	}
	receipt, _ := simulatedDevice.getAccount().portal.Send(simulatedDevice.attachLink(s.drainContext), write, append(options, s.clock.ObserveRequest(&event.Request))...)
	event.Position, event.LinkAllowance = receipt.GetPosition(), simulatedDevice.link.ComputeAllowance(proto.Size(write)+proto.Size(receipt))
	s.recorder.RecordEvent(&event)
}
