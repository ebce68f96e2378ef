package rules

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// replayLog builds the model, and checks that each record was permitted at its
// position. It skips the patients and studies of other clients.
func (c *checker) replayLog() {
	c.ledger = ledger{patients: map[protocol.PatientID]*patient{}, studies: map[uint32]*study{}, writeRecords: map[protocol.Hash]*v1.Record{}}
	for _, id := range c.Patients {
		c.patients[id] = &patient{active: map[uint32]*mandate{}, exclusions: map[uint32]*v1.Exclusion{}}
	}
	for _, created := range c.Studies {
		c.studies[created.GetId()] = newStudy(created)
	}
	for i, record := range c.Log {
		if i > 0 {
			previous := c.Log[i-1]
			c.expectCondition("ledger/dense-positions", record.GetPosition() == previous.GetPosition()+1, "position %d follows %d", record.GetPosition(), previous.GetPosition())
			c.expectCondition("time/nondecreasing", record.GetTimeMs() >= previous.GetTimeMs(), "time_ms decreases at position %d", record.GetPosition())
		}
		c.applyRestore(record.Record)
		c.applyNodeRecord(record.Record)
		c.applyRegistrarRecord(record.Record)
		c.applyConsentRecord(record.Record)
		c.applyOwnerRecord(record.Record)
		c.applyStudyRecord(record.Record)
	}
}

func newStudy(created *v1.Study) *study {
	s := &study{
		Study: proto.CloneOf(created), versions: []*v1.Version{{StudyId: created.GetId(), ModelHash: created.GetHeadModelHash()}},
		pendingDocument: created.GetPendingTerms().GetDocument(), compensationPaid: map[string]uint64{},
	}
	s.Epoch, s.PendingConfig = 0, nil
	return s
}

func (c *checker) getPatient(id []byte) *patient {
	patientID, _ := protocol.IDFromBytes(id)
	return c.patients[patientID]
}

func (c *checker) applyConsentRecord(record *v1.Record) {
	command := record.GetCommand()
	write := cmp.Or(command.GetGrant(), command.GetRevocation(), command.GetKeyAuthorization())
	data := write.GetPayload()
	payload, err := protocol.ParsePayload(data)
	if err != nil || c.patients[payload.GetHeader().Patient] == nil {
		return
	}
	p, id := c.patients[payload.GetHeader().Patient], sha256.Sum256(data)
	c.expectCondition("P1/applied-once", c.writeRecords[id] == nil, "position %d repeats the write at %d", record.GetPosition(), c.writeRecords[id].GetPosition())
	c.writeRecords[id] = record
	c.expectCondition("consent/key-generation", payload.GetHeader().KeyGeneration == uint32(len(p.keyPositions)),
		"position %d has key generation %d, expected %d", record.GetPosition(), payload.GetHeader().KeyGeneration, len(p.keyPositions))
	if revocation, ok := payload.(*protocol.Revocation); ok && revocation.GrantPosition != 0 {
		c.applyDeviceRevocation(record, p, revocation)
		return
	}
	c.checkSigner(record, p, write.GetSignerKey())
	switch payload := payload.(type) {
	case *protocol.KeyAuthorization:
		p.authorizedKeys = append(p.authorizedKeys, &v1.AuthorizedKey{
			PublicKey: payload.Key, KeyGeneration: payload.KeyGeneration, Position: record.GetPosition(), TimeMs: record.GetTimeMs(),
		})
	case *protocol.Grant:
		c.applyGrant(record, p, payload)
	case *protocol.NamedRevocation:
		study := protocol.AllStudies
		for id, s := range c.studies {
			if s.GetName() == payload.StudyName {
				study = id
			}
		}
		c.applyRevocation(record, p, v1.RevocationKind_REVOCATION_KIND_PATIENT, study)
	case *protocol.Revocation:
		c.applyRevocation(record, p, v1.RevocationKind_REVOCATION_KIND_PATIENT, payload.Study)
	}
}

func (c *checker) applyGrant(record *v1.Record, p *patient, grant *protocol.Grant) {
	s, previous := c.studies[grant.Study], p.getPreviousPosition(grant.Study, record.GetPosition())
	c.expectCondition("consent/grant-precondition", grant.PreviousPosition == previous,
		"grant at position %d names position %d, expected %d", record.GetPosition(), grant.PreviousPosition, previous)
	c.expectCondition("closure/no-grant", p.closure == nil,
		"position %d is a grant after the closure at %d", record.GetPosition(), p.closure.GetPosition())
	state := s.getReviewState(notEnded)
	c.expectCondition("review/no-grant", state.isRunning(), "position %d is a grant for a study that is suspended or not approved", record.GetPosition())
	c.expectCondition("P7/grant-signs-current-terms", bytes.Equal(grant.TermsHash[:], state.message.GetHash()),
		"grant at position %d signs other terms than the current ones", record.GetPosition())
	m := &mandate{
		Grant: grant, patient: p, record: record, endPosition: notEnded, uncoveredPosition: notEnded,
		reference: &v1.MandateRef{StudyId: grant.Study, Index: uint32(len(s.mandates))},
	}
	c.updateCoverage(s, m, record.GetPosition())
	c.expectCondition("consent/dense-indexes", proto.Equal(record.GetGranted(), m.reference), "position %d granted %v, expected %v", record.GetPosition(), record.GetGranted(), m.reference)
	c.endMandates(record, p, grant.Study, v1.MandateState_MANDATE_STATE_SUPERSEDED)
	s.mandates, p.mandates, p.active[grant.Study] = append(s.mandates, m), append(p.mandates, m), m
	c.report.Counts["log/grants"]++
}

func (c *checker) applyRevocation(record *v1.Record, p *patient, kind v1.RevocationKind, study uint32) {
	var nonce []byte
	if payload, err := protocol.ParsePayload(record.GetCommand().GetRevocation().GetPayload()); err == nil {
		header := payload.GetHeader()
		nonce = header.Nonce[:]
	}
	p.revocations = append(p.revocations, &v1.AuditRevocation{
		Kind: kind, StudyId: study, Position: record.GetPosition(), TimeMs: record.GetTimeMs(), Nonce: nonce,
		Ended: c.endMandates(record, p, study, v1.MandateState_MANDATE_STATE_REVOKED),
	})
	c.report.Counts["log/"+kind.String()]++
}

func (c *checker) endMandates(record *v1.Record, p *patient, study uint32, state v1.MandateState) (ended []*v1.MandateRef) {
	for _, id := range slices.Sorted(maps.Keys(p.active)) {
		if m := p.active[id]; id == study || study == protocol.AllStudies {
			m.endPosition, m.endState = record.GetPosition(), state
			ended = append(ended, m.reference)
			delete(p.active, id)
		}
	}
	p.changes = append(p.changes, change{study, record.GetPosition()})
	c.expectCondition("consent/ended-mandates", areMessagesEqual(sortReferences(record.GetEnded()), ended),
		"position %d ended %v, expected %v", record.GetPosition(), record.GetEnded(), ended)
	return ended
}

func (c *checker) applyOwnerRecord(record *v1.Record) {
	command := record.GetCommand()
	if s := c.studies[command.GetAmendTerms().GetStudyId()]; s != nil {
		s.pendingDocument, s.PendingConfig = command.GetAmendTerms().GetTerms().GetDocument(), command.GetAmendTerms().GetConfig()
	}
	if s := c.studies[command.GetRollback().GetStudyId()]; s != nil {
		c.applyRollback(record, s)
	}
	if s := c.studies[command.GetExcludeMandates().GetStudyId()]; s != nil {
		c.applyExclusion(record, s)
	}
	if s := c.studies[command.GetRequestQuery().GetStudyId()]; s != nil {
		s.PendingQuery = proto.CloneOf(command.GetRequestQuery().GetQuery())
		s.PendingQuery.Position = record.GetPosition()
	}
}

func (c *checker) applyStudyRecord(record *v1.Record) {
	command := record.GetCommand()
	if s := c.studies[command.GetReview().GetStudyId()]; s != nil {
		c.applyReview(record, s)
	}
	for _, s := range c.studies {
		// The workload revokes only by name, and registers only new credentials.
		switch "researcher/" + s.GetOwner() {
		case command.GetRevokeCredential().GetHolder():
			s.OwnerRevoked = true
			c.report.Counts["log/owner-revocations"]++
		case command.GetRegisterCredential().GetHolder():
			s.OwnerRevoked = false
		}
	}
	if s := c.studies[command.GetSetStudyState().GetStudyId()]; s != nil {
		s.State, s.StartTimeMs = command.GetSetStudyState().GetState(), command.GetSetStudyState().GetStartTimeMs()
	}
	if s := c.studies[command.GetAcquireEpoch().GetStudyId()]; s != nil {
		s.Epoch++
		c.report.Counts["log/epochs"]++
	}
	if s := c.studies[command.GetOpenRound().GetStudyId()]; s != nil {
		c.openRound(record, s)
	}
	if abort := command.GetAbortRound(); c.studies[abort.GetStudyId()] != nil {
		c.endRound(record, c.studies[abort.GetStudyId()], abort.GetEpoch(), abort.GetRound(), v1.RoundState_ROUND_STATE_ABORTED)
		c.report.Counts["log/aborted-rounds"]++
	}
	if s := c.studies[command.GetPublish().GetStudyId()]; s != nil {
		c.publishVersion(record, s)
	}
}

func (c *checker) openRound(record *v1.Record, s *study) {
	open, head := record.GetCommand().GetOpenRound(), s.versions[len(s.versions)-1]
	c.expectCondition("rounds/open", open.GetEpoch() == s.GetEpoch() && open.GetRound() == uint64(len(s.rounds))+1 &&
		getElement(s.rounds, uint64(len(s.rounds))-1).GetState() != v1.RoundState_ROUND_STATE_OPEN &&
		s.GetState() == v1.StudyState_STUDY_STATE_ACTIVE && record.GetTimeMs() >= s.GetStartTimeMs(),
		"%v is not permitted in epoch %d, state %v, after %d rounds", record, s.GetEpoch(), s.GetState(), len(s.rounds))
	state := s.getReviewState(notEnded)
	c.expectCondition("review/no-round", state.isRunning(), "position %d opens a round of a study that is suspended or not approved", record.GetPosition())
	c.expectCondition("credentials/no-round-without-owner", !s.GetOwnerRevoked(), "position %d opens a round of a study whose owner is revoked", record.GetPosition())
	config := proto.CloneOf(s.GetConfig())
	config.MinContributorCount = state.message.GetMinContributorCount()
	payableCount := countMaxContributors(config)
	if config.GetReservesQueryCost() && s.GetPendingQuery() == nil {
		payableCount *= 2
	}
	c.expectCondition("compensation/round-is-payable", s.isPayable(config, state.message, payableCount),
		"position %d opens a round that the budget of %v cannot pay after %v", record.GetPosition(), config, s.compensationPaid)
	s.roundConfigs = append(s.roundConfigs, config)
	estimatesCount, hasPublicThreshold := c.classifyRound(record, s)
	s.rounds = append(s.rounds, &v1.Round{
		StudyId: s.GetId(), Number: open.GetRound(), State: v1.RoundState_ROUND_STATE_OPEN, Terms: state.message,
		Query: cmp.Or(s.GetPendingQuery(), s.GetInitialQuery()), EstimatesCount: estimatesCount, HasPublicThreshold: hasPublicThreshold,
		ParentVersion: head.GetNumber(), ParentModelHash: head.GetModelHash(), OpenPosition: record.GetPosition(),
		OpenTimeMs: record.GetTimeMs(), CloseTimeMs: record.GetTimeMs() + int64(s.GetConfig().GetDurationMs()),
	})
}

func (c *checker) endRound(record *v1.Record, s *study, epoch, number uint64, state v1.RoundState) *v1.Round {
	round := getElement(s.rounds, number-1)
	if c.expectCondition("rounds/end", epoch == s.GetEpoch() && round.GetState() == v1.RoundState_ROUND_STATE_OPEN,
		"position %d ends round %d in state %v with epoch %d, expected an open round and epoch %d", record.GetPosition(), number, round.GetState(), epoch, s.GetEpoch()) {
		round.State, round.EndPosition, round.EndTimeMs = state, record.GetPosition(), record.GetTimeMs()
	}
	if round.GetQuery() == s.GetPendingQuery() {
		s.PendingQuery = nil
	}
	if round.GetQuery().GetPersistent() && state == v1.RoundState_ROUND_STATE_PUBLISHED {
		s.InitialQuery = nil
	}
	return round
}

func (c *checker) abortOpenRound(record *v1.Record, s *study) {
	if number := uint64(len(s.rounds)); getElement(s.rounds, number-1).GetState() == v1.RoundState_ROUND_STATE_OPEN {
		c.endRound(record, s, s.GetEpoch(), number, v1.RoundState_ROUND_STATE_ABORTED)
	}
}

func (c *checker) publishVersion(record *v1.Record, s *study) {
	publish, head, position := record.GetCommand().GetPublish(), s.versions[len(s.versions)-1], record.GetPosition()
	round := c.endRound(record, s, publish.GetEpoch(), publish.GetRound(), v1.RoundState_ROUND_STATE_PUBLISHED)
	c.expectCondition("P3/linear-chain", publish.GetParentVersion() == head.GetNumber(), "position %d has parent_version %d, expected %d", position, publish.GetParentVersion(), head.GetNumber())
	indexes, config := parseManifest(publish.GetManifest()), s.getRoundConfig(publish.GetRound())
	c.expectCondition("rounds/min-contributors", len(indexes) >= int(round.GetTerms().GetMinContributorCount()), "position %d has %d contributors", position, len(indexes))
	c.expectCondition("appointments/cohort-limit", len(indexes) <= countMaxContributors(config),
		"position %d has %d contributors, with cohort_size %d", position, len(indexes), config.GetCohortSize())
	version := &v1.Version{
		StudyId: s.GetId(), Number: head.GetNumber() + 1, Round: publish.GetRound(), TermsVersion: round.GetTerms().GetVersion(),
		ModelHash: publish.GetModelHash(), ParentModelHash: head.GetModelHash(), OpenPosition: round.GetOpenPosition(), PinnedPosition: position,
		PublishTimeMs: record.GetTimeMs(), ContributorCount: uint32(len(indexes)), TotalWeight: publish.GetTotalWeight(), Manifest: publish.GetManifest(),
		Charge: round.GetTerms().GetPrivacy().GetCharge(), QueryKind: round.GetQuery().GetKind(), ManifestCommitment: computeLeafHash(record),
		Config: config, ContributorEstimate: publish.GetContributorEstimate(),
	}
	c.checkEstimate(round, version)
	round.ContributorEstimate = publish.GetContributorEstimate()
	round.ClippedShare = publish.GetClippedShare()
	if round.GetClippedShare().GetUsefulShare().GetPausesStudy() && s.GetState() == v1.StudyState_STUDY_STATE_ACTIVE {
		s.State = v1.StudyState_STUDY_STATE_PAUSED
	}
	// An amendment during the round may have ended the adaptation, or set another clip norm.
	if s.GetConfig().GetTargetClippedShare() > 0 && s.GetConfig().GetClipNorm() == config.GetClipNorm() {
		s.Config.ClipNorm = cmp.Or(publish.GetNextClipNorm(), config.GetClipNorm())
	}
	c.payContributors(s, round, len(indexes))
	s.versions = append(s.versions, version)
	for _, index := range indexes {
		m := getElement(s.mandates, uint64(index))
		if c.expectCondition("P2/fence", m != nil && m.coversRound(round, position, record.GetTimeMs()),
			"study %d version %d at position %d includes mandate %d, which does not cover the round: %+v", s.GetId(), version.GetNumber(), position, index, m) {
			m.contributions = append(m.contributions, &v1.Contribution{
				Mandate: m.reference, Version: version.GetNumber(), PinnedPosition: position, PublishTimeMs: record.GetTimeMs(),
				QueryKind:    version.GetQueryKind(),
				Compensation: round.GetTerms().GetScope().GetCompensation(), Currency: round.GetTerms().GetScope().GetCurrency(), Charge: version.GetCharge(),
			})
			c.checkContribution(s, m, round, version)
		}
	}
	c.report.Counts["log/versions"]++
	c.report.Counts["log/versions-with-capped-weights"] += min(int(publish.GetWeightCap()), 1)
	c.report.Counts["log/contributions"] += len(indexes)
	c.report.Counts["log/repeated-publish-attempts"] += max(int(publish.GetCounts().GetPublishAttempts())-1, 0)
}

// parseManifest returns no indexes for a malformed bitmap.
func parseManifest(data []byte) []uint32 {
	bitmap := roaring.New()
	if bitmap.UnmarshalBinary(data) != nil {
		return nil
	}
	return bitmap.ToArray()
}

func sortReferences(references []*v1.MandateRef) []*v1.MandateRef {
	return slices.SortedFunc(slices.Values(references), func(a, b *v1.MandateRef) int { return cmp.Compare(a.GetStudyId(), b.GetStudyId()) })
}

func areMessagesEqual[Message proto.Message](a, b []Message) bool {
	return slices.EqualFunc(a, b, func(a, b Message) bool { return proto.Equal(a, b) })
}
