package statemachine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The table grows past spentStorePeriod chunks. Its mandates have no grants, which would take seconds.
func TestSpentBudgetsLoadAtEveryVersion(t *testing.T) {
	s, random := newScript(t), rand.New(rand.NewPCG(1, 1))
	store, study := s.ledger.current.Load(), &fedfencev1.Study{Id: privateStudy, Terms: s.log.getTerms(privateStudy)}
	table, expected := &store.mandates[privateStudy-1], make([]uint64, 1)
	for study.HeadVersion = 1; study.HeadVersion <= 2*spentStorePeriod+3; study.HeadVersion++ {
		for range 600 {
			first := uint32(len(table.firstIndexes))
			if random.IntN(4) == 0 {
				first = table.firstIndexes[random.Uint32N(first)]
			}
			table.firstIndexes, expected = append(table.firstIndexes, first), append(expected, 0)
		}
		manifest, version := roaring.New(), &fedfencev1.Version{StudyId: study.Id, Number: study.HeadVersion, Charge: 1 + random.Uint64N(1<<33)}
		for range 500 {
			if index := random.Uint32N(uint32(len(expected))); manifest.CheckedAdd(index) {
				expected[table.firstIndexes[index]] += version.Charge
			}
		}
		transaction := beginTransaction(store, store.head.Load(), Entry{})
		transaction.Position += study.HeadVersion
		transaction.setMessage(schema.GetRecordKey(transaction.Position), &fedfencev1.Record{Command: &fedfencev1.Command{
			Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{Manifest: consent.MarshalBitmap(manifest)}},
		}})
		transaction.addVersion(version, 0)
		transaction.chargeManifest(version, manifest)
		require.NoError(t, transaction.finishBatch(nil))

		loaded := mandateTable{firstIndexes: table.firstIndexes}
		require.NoError(t, loaded.loadSpent(store.db, study))
		require.Equal(t, expected, loaded.spent, "version %d", study.HeadVersion)
		require.Equal(t, slices.Max(expected), loaded.maxSpent)
	}
}

// BenchmarkPublish applies the two records of a round in the largest study, and then opens the ledger again.
func BenchmarkPublish(b *testing.B) {
	commons := loadCommons(b)
	for name, privacy := range map[string]protocol.Privacy{"none": {}, "private": {Budget: protocol.MaxPrivacyBudget, Charge: protocol.DefaultPrivacyCharge}} {
		b.Run(name, func(b *testing.B) {
			g := newGeneratedStudy(b, commons, commons.StudyGroups[0], privacy)
			for range g.group.EnrolledCount {
				g.addPatient()
			}
			for b.Loop() {
				g.publishVersion()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/(g.contributorFraction*float64(len(g.patients))), "ns/contributor")
			require.NoError(b, g.ledger.Close())
			start := time.Now()
			g.openLedger()
			b.ReportMetric(1000*time.Since(start).Seconds(), "open-ms")
		})
	}
}

// BenchmarkRetirement applies an approval that lowers the budget below what every patient of the largest study has spent.
func BenchmarkRetirement(b *testing.B) {
	commons := loadCommons(b)
	for b.Loop() {
		b.StopTimer()
		g := newGeneratedStudy(b, commons, commons.StudyGroups[0], initialPrivacy)
		for range g.group.EnrolledCount {
			g.addPatient()
		}
		g.contributorFraction = 0.996
		g.publishVersion()
		terms := encodeTerms(2, newTerms(scopes[0], protocol.Privacy{Budget: initialPrivacy.Charge, Charge: initialPrivacy.Charge}, ""))
		g.applyCommands(g.newRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{AmendTerms: &fedfencev1.AmendTerms{StudyId: 1, Terms: terms}}}))
		b.StartTimer()
		g.approveTerms(terms)
	}
}
