package audit

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var ledgerCount = flag.Uint64("ledger-count", 100, "number of random ledgers")

// randomLedger applies random commands, of which the state machine rejects many.
type randomLedger struct {
	*fixture
	*rand.Rand
	timeMs       int64
	mandateCount uint64
	kindCounts   map[string]int
}

func drawValue[T any](l *randomLedger, values ...T) T { return values[l.IntN(len(values))] }

func (l *randomLedger) applyCommand(command *fedfencev1.Command) *fedfencev1.Result {
	if command.GetGrant() == nil && command.GetRevocation() == nil && command.GetKeyAuthorization() == nil {
		command.Actor, command.RequestId = "actor", new(protocol.NewID())[:]
	}
	// The first release proposes the unknown fields of its own kinds of command.
	isUnchecked := l.clusterVersion == firstFormatVersion && (command.GetCreateStudy() != nil || command.GetAmendTerms() != nil || command.GetRegistrarRevoke() != nil)
	if rejection := l.ledger.CheckProposal(command); rejection != nil && !isUnchecked {
		return &fedfencev1.Result{Rejection: rejection}
	}
	l.timeMs += drawValue[int64](l, 0, 0, 1, 100)
	result := panicOnError(l.ledger.ApplyEntry(statemachine.Entry{
		Index: l.ledger.GetState().AppliedIndex + 1, TimeMs: l.timeMs, ClockConfirmed: true, ClusterVersion: l.clusterVersion, Commands: []*fedfencev1.Command{command},
	}))[0]
	if result.Record != nil {
		l.kindCounts[fmt.Sprintf("%T", command.Kind)]++
	}
	return result
}

func (l *randomLedger) drawTerms(version uint32, isPrivate bool) *fedfencev1.Terms {
	terms := newPrivateTerms(drawValue(l, "Never sold.", "Never sold.", "Licensed."))
	terms.Compensation, terms.Currency = drawValue[uint64](l, 0, 5, 5, 5, 8), drawValue(l, "USD", "USD", "USD", "VND")
	terms.MinContributorCount, terms.Privacy = drawValue[uint32](l, 1, 1, 2), protocol.Privacy{}
	if isPrivate {
		terms.Privacy = protocol.Privacy{Budget: drawValue[uint64](l, 300, 900), Charge: drawValue[uint64](l, 50, 100)}
	}
	if l.clusterVersion == firstFormatVersion && l.IntN(3) > 0 {
		return &fedfencev1.Terms{Version: version, Scope: consent.ConvertScopeToProto(terms.GetScope())}
	}
	return panicOnError(consent.EncodeTerms(version, terms))
}

func (l *randomLedger) drawConfig() *fedfencev1.RoundConfig {
	config := &fedfencev1.RoundConfig{
		DurationMs: drawValue[uint32](l, 1000, 1000, 400), CohortSize: drawValue[uint32](l, 2, 4), MinContributorCount: 1, ClipNorm: drawValue(l, 1.0, 2.0),
		CompensationBudget: drawValue[uint64](l, 0, 0, 1, 60, 200, 1e9), ReservesQueryCost: l.IntN(8) == 0,
	}
	if l.IntN(4) == 0 {
		config.ReportsClipping, config.TargetClippedShare = true, drawValue(l, 0.5, 0.5, 7)
	}
	return config
}

func (l *randomLedger) drawQuery() *fedfencev1.Query {
	return &fedfencev1.Query{Kind: "statistics/1", Definition: []byte("{}"), ValueCount: 1, Persistent: l.IntN(2) == 0}
}

func (l *randomLedger) createRandomStudy() {
	for len(l.ledger.ListStudies()) == 0 {
		l.applyCommand(&fedfencev1.Command{Kind: &fedfencev1.Command_CreateStudy{CreateStudy: &fedfencev1.CreateStudy{
			Name: "heart", Title: "Heart", Terms: l.drawTerms(1, l.IntN(2) == 0), Config: l.drawConfig(), InitialQuery: drawValue(l, nil, l.drawQuery()),
			ParameterCount: 1, ModelHash: make([]byte, 32), ModelHolders: holders,
		}}})
	}
}

func (l *randomLedger) grantConsent() {
	p, scope := drawValue(l, l.patients...), consent.ConvertScopeFromProto(l.getStudy().GetTerms().GetScope())
	expiryMs := drawValue(l, distantExpiryMs, distantExpiryMs, l.timeMs+600)
	result := l.applyCommand(l.signGrant(p, 0, scope, expiryMs))
	if position := result.GetRejection().GetCurrentPosition(); position != 0 {
		result = l.applyCommand(l.signGrant(p, position, scope, expiryMs))
	}
	if result.Record != nil {
		l.mandateCount++
	}
}

func (l *randomLedger) changePatient() {
	p, key := drawValue(l, l.patients...), l.generateKey(protocol.Ed25519)
	result := l.applyCommand(drawValue(l,
		l.signRevocation(p, drawValue[uint32](l, fixtureStudyID, protocol.AllStudies)),
		signWithKey(p, &protocol.KeyAuthorization{Header: l.newHeader(p), Key: key.PublicKey()}, nil),
		&fedfencev1.Command{Kind: &fedfencev1.Command_RegistrarRevoke{RegistrarRevoke: &fedfencev1.RegistrarRevoke{PatientId: p.id[:], ClosesAccount: l.IntN(4) == 0}}},
		&fedfencev1.Command{Kind: &fedfencev1.Command_RotateKey{RotateKey: &fedfencev1.RotateKey{PatientId: p.id[:], PublicKey: key.PublicKey()}}},
	))
	if generation := result.GetRecord().GetKeyGeneration(); generation != 0 {
		p.key, p.keyGeneration = key, generation
	}
}

func (l *randomLedger) advanceRound() {
	study, command := l.getStudy(), new(fedfencev1.Command)
	epoch, round := study.GetEpoch(), study.GetLastRound()
	switch {
	case epoch == 0 || l.IntN(20) == 0:
		command.Kind = &fedfencev1.Command_AcquireEpoch{AcquireEpoch: &fedfencev1.AcquireEpoch{StudyId: fixtureStudyID, CurrentEpoch: epoch}}
	case round.GetState() != fedfencev1.RoundState_ROUND_STATE_OPEN:
		command.Kind = &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: fixtureStudyID, Epoch: epoch, Round: round.GetNumber() + 1}}
	case l.IntN(4) == 0:
		command.Kind = &fedfencev1.Command_AbortRound{AbortRound: &fedfencev1.AbortRound{StudyId: fixtureStudyID, Epoch: epoch, Round: round.Number, Reason: "test"}}
	default:
		manifest := roaring.New()
		manifest.AddRange(0, l.mandateCount)
		if uncovered, rejection := l.ledger.FindUncovered(fixtureStudyID, epoch, round.Number, manifest, l.timeMs); rejection == nil {
			manifest.AndNot(uncovered)
		}
		command.Kind = &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{
			StudyId: fixtureStudyID, Epoch: epoch, Round: round.Number, ParentVersion: study.HeadVersion, ModelHash: make([]byte, 32), ModelHolders: holders,
			Manifest: consent.MarshalBitmap(manifest), TotalWeight: manifest.GetCardinality(), Charge: round.Terms.GetPrivacy().GetCharge(),
			QueryPosition: round.Query.GetPosition(), MaxScaleExponent: study.Config.MaxScaleExponent, NextClipNorm: study.Config.TargetClippedShare,
		}}
	}
	l.applyCommand(command)
}

func (l *randomLedger) amendStudy() {
	study := l.getStudy()
	terms := l.drawTerms(study.Terms.Version+1, consent.GetPrivacy(study.Terms).IsPrivate())
	l.applyCommand(&fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{AmendTerms: &fedfencev1.AmendTerms{
		StudyId: fixtureStudyID, Terms: drawValue(l, nil, terms, terms), Config: drawValue(l, nil, l.drawConfig()),
	}}})
}

func (l *randomLedger) decideReview() {
	review := client.NewApproval(l.getStudy())
	if review.Decision = drawValue(l, approve, approve, approve, approve, approve, reject, suspend, reinstate, reinstate, reinstate); review.Decision == approve {
		review.Editorial = l.IntN(4) == 0
	} else if review.Decision != reject {
		review.TermsHash, review.Config = nil, nil
	}
	l.applyCommand(&fedfencev1.Command{Kind: &fedfencev1.Command_Review{Review: review}})
}

func (l *randomLedger) manageStudy() {
	const active, paused = fedfencev1.StudyState_STUDY_STATE_ACTIVE, fedfencev1.StudyState_STUDY_STATE_PAUSED
	sourceVersion, sourceHash := l.Uint64N(4), make([]byte, 32)
	if source, err := l.ledger.GetVersion(fixtureStudyID, sourceVersion); err == nil {
		sourceHash = source.GetModelHash()
	}
	owner := &fedfencev1.Credential{SerialNumber: []byte{byte(1 + l.IntN(30))}, Holder: "researcher/actor", ExpiryMs: drawValue(l, distantExpiryMs, l.timeMs+2000)}
	l.applyCommand(drawValue(l,
		&fedfencev1.Command{Credential: drawValue(l, nil, owner), Kind: &fedfencev1.Command_SetStudyState{
			SetStudyState: &fedfencev1.SetStudyState{StudyId: fixtureStudyID, State: drawValue(l, active, active, active, paused)},
		}},
		&fedfencev1.Command{Kind: &fedfencev1.Command_RequestQuery{RequestQuery: &fedfencev1.RequestQuery{StudyId: fixtureStudyID, Query: l.drawQuery()}}},
		&fedfencev1.Command{Kind: &fedfencev1.Command_Rollback{Rollback: &fedfencev1.Rollback{StudyId: fixtureStudyID, SourceVersion: sourceVersion, ModelHash: sourceHash}}},
		newExclusion(l.Uint32N(60), drawValue(l, nil, &fedfencev1.Credential{SerialNumber: []byte{99}, Holder: "reviewer/actor", ExpiryMs: distantExpiryMs})),
		&fedfencev1.Command{Kind: &fedfencev1.Command_RegisterCredential{RegisterCredential: owner}},
		&fedfencev1.Command{Kind: &fedfencev1.Command_RevokeCredential{RevokeCredential: &fedfencev1.RevokeCredential{
			Holder: drawValue(l, owner.Holder, "auditor/other"), SerialNumber: drawValue(l, nil, owner.SerialNumber),
		}}},
	))
}

func (l *randomLedger) upgradeOrRestore() {
	if l.clusterVersion < statemachine.MaxClusterVersion {
		l.clusterVersion++
		return
	}
	l.description.ID, l.description.PreviousIDs = protocol.NewID(), append(l.description.PreviousIDs, l.description.ID)
	require.NoError(l.t, l.ledger.AppendRestore(l.description.ID, drawValue(l,
		&fedfencev1.Restore{LogComplete: true, Witnesses: []string{"aggregator-0"}},
		&fedfencev1.Restore{GapDurationMs: l.Uint64N(3000), ReplacedClusterCount: uint32(len(l.description.PreviousIDs) % 2), SeenVersions: []*fedfencev1.LostModel{{StudyId: fixtureStudyID, Version: l.Uint64N(8)}}},
	)))
	l.grantConsent()
	l.reconcileAccounts()
}

// addStatement replays an export, adds to paid what its statement from fromMs pays, and returns the end of that statement.
func (l *randomLedger) addStatement(paid map[string]uint64, fromMs int64) int64 {
	statement := NewStatement(fromMs, math.MaxInt64)
	_, err := l.replayExport(l.writeExport(l.listLeaves()), ReplayOptions{Statement: statement})
	require.NoError(l.t, err)
	for _, line := range statement.ListLines() {
		paid[line.Currency] += line.Amount
	}
	return statement.CompleteBeforeMs
}

func TestRandomLedgersVerifyAndPayEachVersionOnce(t *testing.T) {
	testprogram.SkipIfShort(t)
	kindCounts := map[string]int{}
	for seed := range *ledgerCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			l := &randomLedger{fixture: newEmptyFixture(t, protocol.ClusterID{1}), Rand: rand.New(rand.NewPCG(seed, 0)), timeMs: 10 * stepMs, kindCounts: kindCounts}
			l.clusterVersion = 1 + l.Uint32N(statemachine.MaxClusterVersion)
			for range 5 {
				l.enrollPatient(protocol.Ed25519)
			}
			l.createRandomStudy()
			paid, fromMs := map[string]uint64{}, int64(0)
			for range 5 {
				for range 100 {
					drawValue(l, l.grantConsent, l.grantConsent, l.grantConsent, l.advanceRound, l.advanceRound, l.advanceRound, l.advanceRound,
						l.changePatient, l.amendStudy, l.decideReview, l.decideReview, l.manageStudy)()
				}
				if fromMs = l.addStatement(paid, fromMs); l.IntN(2) == 0 {
					l.upgradeOrRestore()
				}
			}
			l.timeMs++
			l.applyCommand(l.signRevocation(l.patients[0], protocol.AllStudies))
			l.addStatement(paid, fromMs)
			expected := NewStatement(0, distantExpiryMs)
			expected.CompleteBeforeMs = distantExpiryMs
			for _, p := range l.patients {
				expected.AddAudit(p.id, panicOnError(l.ledger.GetAudit(t.Context(), p.id, 0, 1000, nil)))
			}
			earned := map[string]uint64{}
			for _, line := range expected.ListLines() {
				earned[line.Currency] += line.Amount
			}
			require.Equal(t, earned, paid)
		})
	}
	require.Len(t, kindCounts, 18, "the state machine rejected every command of some kind")
	t.Log(kindCounts)
}
