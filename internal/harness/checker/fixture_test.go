package checker

import (
	"crypto/sha256"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The story of the fixture: four patients grant, are selected and upload in the
// only round. The last of them revokes before the round closes.
const (
	seed           = 9
	patientCount   = 4
	revokedMandate = patientCount - 1
	parameterCount = 100
	charge         = protocol.DefaultPrivacyCharge

	openMs, uploadMs, revokeMs, closeMs, publishMs, readMs = 1000, 5000, 6000, 11_000, 11_010, 12_000
	expiryMs                                               = 1_000_000
)

var (
	replicaNames = []string{"ledger-0", "ledger-1", "ledger-2"}
	scope        = protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Compensation: 5, Currency: "USD"}
	noiseSeed    = privacy.Seed{1}
)

func newTerms() *protocol.Terms {
	terms := protocol.NewScopeTerms(scope, "Title", "Never sold.", 2)
	terms.Fields[0].Columns, terms.Privacy = []string{"lead_1", "lead_2"}, protocol.Privacy{Budget: charge + 1, Charge: charge}
	return terms
}

// behavior is what the simulated servers do. Tests change it, and then the recorded events.
type behavior struct {
	// manifest lists the mandates in the version, and summed those in its model.
	manifest, summed []uint32
	// firstExpiryMs is the expiry of mandate 0.
	firstExpiryMs int64
	// terms are those of the study, and signedTerms those that the patients sign.
	terms, signedTerms *protocol.Terms
	omitsNoise         bool
	// scaleExponent is that of every update, in a study whose max_scale_exponent is 3.
	scaleExponent uint8
	// beforeOpen commits records between the grants and the round.
	beforeOpen func(*fixture)
}

func newCorrectBehavior() behavior {
	return behavior{
		manifest: []uint32{0, 1, 2}, summed: []uint32{0, 1, 2}, firstExpiryMs: expiryMs,
		terms: newTerms(), signedTerms: newTerms(), beforeOpen: func(*fixture) {},
	}
}

type fixture struct {
	aggregatorCount  int
	t                *testing.T
	cohortRule       *history.CohortRule
	maxSiteRoundTrip time.Duration
	events           []history.Event
	records          []*fedfencev1.Record
}

func newRequest(server string, timeMs int64) history.Request {
	at := history.ConvertLedgerTime(timeMs)
	return history.Request{Scheduled: at - 1, Attempts: []history.Attempt{{Server: server, Started: at - 1, Sent: at - 1, Received: at + 1000, Outcome: history.Accepted}}}
}

func (f *fixture) addAcknowledgement(events ...history.Event) { f.events = append(f.events, events...) }

func (f *fixture) commitCommand(timeMs int64, command *fedfencev1.Command) *fedfencev1.Record {
	record := &fedfencev1.Record{FormatVersion: 2, Position: uint64(len(f.records) + 1), TimeMs: timeMs, Command: command}
	f.records = append(f.records, record)
	f.addAcknowledgement(&history.LedgerRecord{Record: record})
	return record
}

func (f *fixture) commitWrite(timeMs int64, payload protocol.Payload) *fedfencev1.Record {
	data, err := payload.Marshal()
	require.NoError(f.t, err)
	signed := &fedfencev1.SignedPayload{Payload: data}
	command := &fedfencev1.Command{Kind: &fedfencev1.Command_Grant{Grant: signed}}
	_, isRevocation := payload.(*protocol.Revocation)
	if isRevocation {
		command.Kind = &fedfencev1.Command_Revocation{Revocation: signed}
	}
	record := f.commitCommand(timeMs, command)
	f.addAcknowledgement(&history.ConsentWrite{Request: newRequest("ledger-0", timeMs), ID: sha256.Sum256(data), IsRevocation: isRevocation, Position: record.GetPosition()})
	return record
}

func (f *fixture) encodeTerms(terms *protocol.Terms) *fedfencev1.Terms {
	message, err := consent.EncodeTerms(0, terms)
	require.NoError(f.t, err)
	return message
}

func (f *fixture) commitReview(timeMs int64, decision fedfencev1.ReviewDecision, terms *protocol.Terms) {
	f.commitCommand(timeMs, &fedfencev1.Command{Kind: &fedfencev1.Command_Review{Review: &fedfencev1.Review{
		StudyId: 1, Decision: decision, TermsHash: f.encodeTerms(terms).GetHash(),
	}}})
}

// publishAfterRegrant adds a second version that includes the patient of mandate 0 under a new mandate.
func (f *fixture) publishAfterRegrant() {
	first := f.records[slices.IndexFunc(f.records, func(r *fedfencev1.Record) bool { return r.GetGranted() != nil })]
	payload, err := protocol.ParsePayload(first.GetCommand().GetGrant().GetPayload())
	require.NoError(f.t, err)
	payload.(*protocol.Grant).PreviousPosition = first.GetPosition()
	regrant := f.commitWrite(readMs, payload)
	regrant.Granted, regrant.Ended = &fedfencev1.MandateRef{StudyId: 1, Index: patientCount}, []*fedfencev1.MandateRef{first.GetGranted()}
	f.commitCommand(readMs, &fedfencev1.Command{Kind: &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: 1, Round: 2}}})
	f.commitCommand(readMs, &fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{
		StudyId: 1, Round: 2, ParentVersion: 1, Manifest: consent.MarshalBitmap(roaring.BitmapOf(patientCount)), Charge: charge,
	}}})
}

func newHeader(mandate uint32) protocol.Header {
	return protocol.Header{Patient: protocol.PatientID{byte(mandate)}, KeyGeneration: 1}
}

func newFixture(t *testing.T, b behavior) *fixture {
	f := &fixture{t: t, cohortRule: &history.CohortRule{MinFraction: 0.99, AvailabilityFraction: 1}}
	f.addAcknowledgement(&history.Study{ID: 1, MaxContributions: 1}, &history.TimedPhase{Start: history.ConvertLedgerTime(openMs), End: history.ConvertLedgerTime(readMs)})
	initial, published := buildModels(t, b)
	initialHash, publishedHash := sha256.Sum256(initial), sha256.Sum256(published)
	f.commitCommand(1, &fedfencev1.Command{Kind: &fedfencev1.Command_CreateStudy{CreateStudy: &fedfencev1.CreateStudy{
		Terms: f.encodeTerms(b.terms), ParameterCount: parameterCount, ModelHash: initialHash[:],
		Config: &fedfencev1.RoundConfig{DurationMs: closeMs - openMs, CohortSize: patientCount, ClipNorm: 1, MaxWeight: 1, MaxScaleExponent: 3},
	}}}).StudyId = 1
	f.commitReview(1, fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, b.terms)
	charge := b.terms.Privacy.Charge
	var lastGrant *fedfencev1.Record
	for mandate := range uint32(patientCount) {
		header, timeMs := newHeader(mandate), int64(10*mandate+10)
		f.commitCommand(timeMs, &fedfencev1.Command{Kind: &fedfencev1.Command_Enroll{Enroll: &fedfencev1.Enroll{PatientId: header.Patient[:]}}})
		grant := &protocol.Grant{Header: header, Study: 1, Scope: scope, ExpiryMs: expiryMs, DeviceKeys: []protocol.PublicKey{append([]byte{1}, make([]byte, 32)...)}}
		grant.TermsHash = protocol.Hash(f.encodeTerms(b.signedTerms).GetHash())
		if mandate == 0 {
			grant.ExpiryMs = b.firstExpiryMs
		}
		lastGrant = f.commitWrite(timeMs, grant)
		lastGrant.Granted = &fedfencev1.MandateRef{StudyId: 1, Index: mandate}
		f.addAcknowledgement(&history.CheckIn{Request: newRequest("aggregator-0", openMs+100), Study: 1, Round: 1, Mandate: mandate},
			&history.Upload{Request: newRequest("aggregator-0", uploadMs), Study: 1, Round: 1, Mandate: mandate, Weight: 1, ScaleExponent: b.scaleExponent})
	}
	b.beforeOpen(f)
	opened := f.commitCommand(openMs, &fedfencev1.Command{Kind: &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: 1, Round: 1}}})
	revocation := f.commitWrite(revokeMs, &protocol.Revocation{Header: newHeader(revokedMandate), Study: 1})
	revocation.Ended = []*fedfencev1.MandateRef{lastGrant.GetGranted()}
	manifest, count := consent.MarshalBitmap(roaring.BitmapOf(b.manifest...)), uint64(len(b.manifest))
	publication := f.commitCommand(publishMs, &fedfencev1.Command{Actor: "aggregator-0", Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{
		StudyId: 1, Round: 1, ModelHash: publishedHash[:], Manifest: manifest, TotalWeight: count, Charge: charge,
	}}})
	f.addReads(&fedfencev1.Version{StudyId: 1, ModelHash: initialHash[:]}, initial)
	f.addReads(&fedfencev1.Version{
		StudyId: 1, Number: 1, Round: 1, TermsVersion: 1, ModelHash: publishedHash[:], ParentModelHash: initialHash[:],
		OpenPosition: opened.GetPosition(), PinnedPosition: publication.GetPosition(), PublishTimeMs: publishMs,
		ContributorCount: uint32(count), TotalWeight: count, Manifest: manifest, Charge: charge,
	}, published)
	f.addAudit(1, publication)
	// The second seed is that of a coordinator that did not publish.
	f.addAcknowledgement(&history.NoiseSeed{Study: 1, Round: 1, Seed: noiseSeed}, &history.NoiseSeed{Study: 1, Round: 1})
	return f
}

func buildModels(t *testing.T, b behavior) (initial, published []byte) {
	initial, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{parameterCount}}}, make([]float32, parameterCount), nil)
	require.NoError(t, err)
	model, err := tensor.ParseModel(initial)
	require.NoError(t, err)
	sum, payload := make(tensor.Sum, parameterCount), make([]byte, 2*parameterCount)
	for _, mandate := range b.summed {
		history.NewSeededUpdate(history.FormatVersion, seed, 1, 1, mandate, parameterCount).FillPayload(payload)
		sum.AddUpdate(payload, 1)
	}
	if b.terms.Privacy.IsPrivate() && !b.omitsNoise {
		for i, noise := range privacy.SampleNoise(noiseSeed, charge, parameterCount) {
			sum[i] += noise
		}
	}
	published, err = model.ComputeNextVersion(sum, uint64(len(b.summed)), &fedfencev1.RoundConfig{ClipNorm: math.Ldexp(1, -int(b.scaleExponent))})
	require.NoError(t, err)
	return initial, published
}

func (f *fixture) addReads(version *fedfencev1.Version, model []byte) {
	for i, name := range replicaNames {
		read := &history.ModelRead{Server: name, Study: 1, Version: version.GetNumber(), Hash: sha256.Sum256(model)}
		if i == 0 {
			read.Model = model
		}
		f.addAcknowledgement(read, &history.VersionRead{Request: newRequest(name, readMs), Study: 1, Number: version.GetNumber(), Version: proto.CloneOf(version)})
	}
}

// addAudit adds the audit of a patient who contributed and did not revoke.
func (f *fixture) addAudit(mandate uint32, publication *fedfencev1.Record) {
	ref, charge := &fedfencev1.MandateRef{StudyId: 1, Index: mandate}, publication.GetCommand().GetPublish().GetCharge()
	grant := f.records[slices.IndexFunc(f.records, func(r *fedfencev1.Record) bool { return proto.Equal(r.GetGranted(), ref) })]
	f.addAcknowledgement(&history.Audit{Request: newRequest("ledger-1", readMs+100), Patient: newHeader(mandate).Patient, Response: &fedfencev1.GetAuditResponse{
		Position: publication.GetPosition(), Notice: "notice", Studies: []*fedfencev1.AuditStudy{{StudyId: 1, Spent: charge}},
		Mandates: []*fedfencev1.AuditMandate{{
			Mandate: ref, Scope: consent.ConvertScopeToProto(scope), ExpiryMs: expiryMs, State: fedfencev1.MandateState_MANDATE_STATE_ACTIVE,
			GrantPosition: grant.GetPosition(), ContributionCount: 1, Earned: scope.Compensation,
		}},
		Contributions: []*fedfencev1.Contribution{{
			Mandate: ref, Version: 1, PinnedPosition: publication.GetPosition(), PublishTimeMs: publishMs,
			Compensation: scope.Compensation, Currency: scope.Currency, Charge: charge,
		}},
	}})
}

// listEvents returns the fixture's events of one type, in order.
func listEvents[E history.Event](f *fixture) (events []E) {
	for _, event := range f.events {
		if typed, ok := event.(E); ok {
			events = append(events, typed)
		}
	}
	return events
}

func getLastEvent[E history.Event](f *fixture) E {
	events := listEvents[E](f)
	return events[len(events)-1]
}

func (f *fixture) removeEvent(event history.Event) {
	f.events = slices.DeleteFunc(f.events, func(other history.Event) bool { return other == event })
}

// checkEvents writes the events to a history file, and checks that file.
func (f *fixture) checkEvents() *Result {
	path := filepath.Join(f.t.TempDir(), "history")
	recorder, err := history.CreateShard(path, history.Header{Seed: seed, ShardCount: 1, LedgerCount: len(replicaNames), AggregatorCount: f.aggregatorCount, CohortRule: f.cohortRule, MaxSiteRoundTrip: f.maxSiteRoundTrip})
	require.NoError(f.t, err)
	for _, event := range f.events {
		recorder.RecordEvent(event)
	}
	require.NoError(f.t, recorder.Close())
	recorded, err := history.OpenShards(path)
	require.NoError(f.t, err)
	result, err := CheckHistory(recorded)
	require.NoError(f.t, err)
	return result
}
