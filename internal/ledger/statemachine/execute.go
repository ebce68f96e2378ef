package statemachine

import (
	"cmp"
	"encoding/binary"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// executeCommand makes the changes of a command that passed its checks, and completes its record.
func (t *transaction) executeCommand(c *command, record *fedfencev1.Record) {
	if c.Credential != nil {
		t.registerCredential(c.Credential)
	}
	if c.endsMandates {
		t.changeConsent(c, record)
	}
	switch kind := c.Kind.(type) {
	case *fedfencev1.Command_Enroll:
		record.KeyGeneration = t.addPatientKey(c, kind.Enroll.PublicKey)
	case *fedfencev1.Command_RotateKey:
		record.KeyGeneration = t.addPatientKey(c, kind.RotateKey.PublicKey)
	case *fedfencev1.Command_KeyAuthorization:
		t.authorizeKey(c)
	case *fedfencev1.Command_Revocation:
		if c.studyName != "" {
			record.RevokedStudyId = c.consentStudy
		}
	case *fedfencev1.Command_DeviceLink:
		t.recordError(t.linkDevice(c))
	case *fedfencev1.Command_DeviceRemoval:
		t.recordError(t.removeDevice(c, record))
	case *fedfencev1.Command_CreateStudy:
		record.StudyId = t.createStudy(c.Actor, kind.CreateStudy)
	case *fedfencev1.Command_AmendTerms:
		t.updateStudy(kind.AmendTerms.StudyId, func(study *fedfencev1.Study) { t.amendStudy(study, kind.AmendTerms) })
	case *fedfencev1.Command_RequestQuery:
		t.updateStudy(kind.RequestQuery.StudyId, func(study *fedfencev1.Study) { study.PendingQuery = t.assignQueryPosition(kind.RequestQuery.Query) })
	case *fedfencev1.Command_Rollback:
		t.updateStudy(kind.Rollback.StudyId, func(study *fedfencev1.Study) { record.Version = t.rollBackStudy(study, kind.Rollback) })
	case *fedfencev1.Command_ExcludeMandates:
		t.updateStudy(kind.ExcludeMandates.StudyId, func(study *fedfencev1.Study) { t.excludePatients(study, kind.ExcludeMandates.Indexes, record) })
	case *fedfencev1.Command_Review:
		t.updateStudy(kind.Review.StudyId, func(study *fedfencev1.Study) { t.reviewStudy(study, kind.Review, record) })
	case *fedfencev1.Command_SetStudyState:
		t.updateStudy(kind.SetStudyState.StudyId, func(study *fedfencev1.Study) {
			study.State, study.StartTimeMs = kind.SetStudyState.State, kind.SetStudyState.StartTimeMs
		})
	case *fedfencev1.Command_AcquireEpoch:
		t.updateStudy(kind.AcquireEpoch.StudyId, func(study *fedfencev1.Study) { study.Epoch, study.Coordinator = study.Epoch+1, c.Actor })
	case *fedfencev1.Command_OpenRound:
		t.updateStudy(kind.OpenRound.StudyId, func(study *fedfencev1.Study) {
			t.openRound(study, record)
			study.LastRound.Plan = kind.OpenRound.Plan
		})
	case *fedfencev1.Command_Publish:
		t.updateStudy(kind.Publish.StudyId, func(study *fedfencev1.Study) {
			t.publishVersion(study, kind.Publish, c.manifest)
			t.recordClipping(study, kind.Publish)
			t.endRound(study, roundPublished, kind.Publish.Counts)
			study.LastRound.Arrivals = kind.Publish.Arrivals
		})
		t.storeTurnUpdate(kind.Publish.StudyId, kind.Publish.TurnUpdate)
		t.retireExhausted(kind.Publish.StudyId, c.manifest, record)
	case *fedfencev1.Command_AbortRound:
		t.updateStudy(kind.AbortRound.StudyId, func(study *fedfencev1.Study) {
			t.abortRound(study, kind.AbortRound.Reason, kind.AbortRound.Counts)
			study.LastRound.Arrivals = kind.AbortRound.Arrivals
		})
		t.storeTurnUpdate(kind.AbortRound.StudyId, kind.AbortRound.TurnUpdate)
	case *fedfencev1.Command_Restore:
		t.executeRestore(kind.Restore)
	case *fedfencev1.Command_ReconcileAccounts:
		t.reconcileAccounts(c.Actor)
	case *fedfencev1.Command_CancelInvitations:
		t.cancelInvitations(kind.CancelInvitations)
	case *fedfencev1.Command_RegistrarRevoke:
		if kind.RegistrarRevoke.ClosesAccount {
			t.closeAccount(c.patient)
		}
	case *fedfencev1.Command_AcceptHistoryLoss:
		t.acceptHistoryLoss(kind.AcceptHistoryLoss)
	case *fedfencev1.Command_LogArchiveEvent:
		t.applyLogArchiveEvent(kind.LogArchiveEvent)
	case *fedfencev1.Command_AddArchiveKey:
		t.addArchiveKey(kind.AddArchiveKey)
	case *fedfencev1.Command_RotateSecret:
		t.rotateSecret(kind.RotateSecret)
	case *fedfencev1.Command_RevokeCredential:
		t.revokeCredential(kind.RevokeCredential)
	case *fedfencev1.Command_RegisterCredential:
		t.registerCredential(kind.RegisterCredential)
	case *fedfencev1.Command_MarkBenchmarkCluster:
		t.IsBenchmark = true
		t.setRow(schema.BenchmarkTable.NewKey(), nil)
	}
}

// addPatientKey starts the patient's next key generation, and returns it.
func (t *transaction) addPatientKey(c *command, publicKey []byte) uint32 {
	generation := t.store.patients.getPatient(c.patient).getKeyGeneration() + 1
	if generation == 1 {
		t.store.patientCount.Add(1)
	}
	t.deleteRejectedGrants(c.patient)
	t.store.keys.setKey(c.patient, generation, publicKey)
	t.setRow(schema.GetPatientKeyKey(c.patient, generation), append(binary.BigEndian.AppendUint64(t.buffer[:0], t.Position), publicKey...))
	return generation
}

// changeConsent ends the mandates that a grant supersedes or a revocation names,
// and activates the mandate of a grant.
func (t *transaction) changeConsent(c *command, record *fedfencev1.Record) {
	record.Ended = t.store.patients.getPatient(c.patient).listActiveMandates(c.consentStudy)
	for _, ended := range record.Ended {
		t.removeMandate(ended.StudyId, ended.Index)
	}
	event := schema.ConsentEvent{Study: c.consentStudy}
	if grant := c.grant; grant != nil {
		event.IsGrant, event.Index = true, t.addMandate(grant)
		t.resumeTraining(grant.Study)
		record.Granted = &fedfencev1.MandateRef{StudyId: grant.Study, Index: event.Index}
		if mandates := t.getMandates(grant.Study); mandates.getExclusion(event.Index) != nil {
			t.retireMandates(grant.Study, roaring.BitmapOf(event.Index), record)
		} else if mandates.getSpent(event.Index) > 0 {
			t.retireExhausted(grant.Study, roaring.BitmapOf(event.Index), record)
		}
	}
	t.store.patients.getPatient(c.patient).addEvent(t.Position, event, c.getIdentityFilter())
	t.setRow(schema.GetHistoryKey(c.patient, t.Position), event.AppendValue(t.buffer[:0]))
}

func (t *transaction) createStudy(owner string, create *fedfencev1.CreateStudy) uint32 {
	study := &fedfencev1.Study{
		Id: uint32(len(t.studies) + 1), Name: create.Name, Title: create.Title, Owner: owner,
		Terms: proto.CloneOf(create.Terms), Config: addConfigDefaults(create.Config), State: studyActive,
		ParameterCount: create.ParameterCount, HeadModelHash: create.ModelHash, BenchmarkCluster: t.IsBenchmark,
		InitialQuery: t.assignQueryPosition(create.InitialQuery),
	}
	study.Terms.Version = 1
	if create.Paused {
		study.State = studyPaused
	}
	if len(study.Terms.Document) == 0 {
		t.setTerms(study, study.Terms)
	} else {
		study.ReviewState = reviewPending
		study.Config.CompensationBudget = cmp.Or(study.Config.CompensationBudget, consent.DefaultCompensationBudget)
		submitForReview(study, &fedfencev1.AmendTerms{Terms: study.Terms})
		study.OwnerRevoked, study.OwnerExpiryMs = t.credentials.describeOwner(owner)
	}
	t.setStudy(study)
	t.store.mandates = append(t.store.mandates, mandateTable{})
	t.addVersion(&fedfencev1.Version{StudyId: study.Id, TermsVersion: 1, ModelHash: create.ModelHash}, 0)
	return study.Id
}
