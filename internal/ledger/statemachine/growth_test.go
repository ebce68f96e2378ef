package statemachine

import (
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// lastingPrivacy exhausts no budget in a year.
var lastingPrivacy = protocol.Privacy{Budget: protocol.MaxPrivacyBudget, Charge: 100_000}

// generatedStudy is a ledger on disk with one study of workloads/commons.json.
// IDs, keys, hashes and signatures are random, so that they do not compress.
type generatedStudy struct {
	b       testing.TB
	options Options
	ledger  *Ledger
	group   workload.StudyGroup
	terms   *fedfencev1.Terms
	source  *rand.ChaCha8
	random  *rand.Rand
	// contributorFraction is the share of the active mandates that a manifest includes.
	contributorFraction float64
	// patients is indexed by mandate, and active has a bit per mandate.
	patients     []protocol.PatientID
	active       []uint64
	versionCount uint64
}

func loadCommons(b testing.TB) *workload.Workload {
	commons, err := workload.LoadFile("../../../workloads/commons.json")
	require.NoError(b, err)
	return commons
}

func newGeneratedStudy(b testing.TB, commons *workload.Workload, group workload.StudyGroup, privacy protocol.Privacy) *generatedStudy {
	g := &generatedStudy{
		b: b, options: Options{Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}, group: group, source: rand.NewChaCha8([32]byte{}),
		contributorFraction: float64(group.CohortSize) * (1 - commons.DeviceBehavior.DropoutFraction) / float64(group.EnrolledCount),
	}
	g.random, g.terms = rand.New(g.source), encodeTerms(1, newTerms(scopes[0], privacy, ""))
	g.openLedger()
	b.Cleanup(func() { require.NoError(b, g.ledger.Close()) })
	_, err := g.ledger.ApplyEntry(Entry{Index: 1, ClusterVersion: MaxClusterVersion, Membership: &fedfencev1.Membership{Members: []*fedfencev1.Member{{RaftId: 1, Incarnation: 1, Voter: true}}}})
	require.NoError(b, err)
	g.applyCommands(g.newRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_CreateStudy{CreateStudy: &fedfencev1.CreateStudy{
		Name: group.Name, Terms: g.terms, ParameterCount: uint32(group.ParameterCount), ModelHash: g.drawBytes(32), ModelHolders: holders,
		Config: &fedfencev1.RoundConfig{
			DurationMs: uint32(1000 * group.RoundSeconds), CohortSize: uint32(group.CohortSize), MinContributorCount: 1, ClipNorm: 1,
			CompensationBudget: consent.MaxCompensationBudget,
		},
	}}}), g.newRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_AcquireEpoch{AcquireEpoch: &fedfencev1.AcquireEpoch{StudyId: 1}}}))
	g.approveTerms(g.terms)
	return g
}

func (g *generatedStudy) approveTerms(terms *fedfencev1.Terms) {
	g.applyCommands(g.newRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_Review{Review: &fedfencev1.Review{
		StudyId: 1, Decision: decisionApprove, TermsHash: terms.Hash, Config: g.ledger.ListStudies()[0].PendingConfig,
	}}}))
}

func (g *generatedStudy) openLedger() {
	var err error
	g.ledger, err = Open(g.options)
	require.NoError(g.b, err)
}

func (g *generatedStudy) drawBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = g.source.Read(data) // ChaCha8 never fails.
	return data
}

func (g *generatedStudy) newRequest(command *fedfencev1.Command) *fedfencev1.Command {
	command.RequestId, command.Actor = g.drawBytes(16), "aggregator-0"
	return command
}

func (g *generatedStudy) applyCommands(commands ...*fedfencev1.Command) {
	timeMs := 1_800_000_000_000 + int64(float64(g.versionCount)*1000*float64(g.group.RoundSeconds))
	results, err := g.ledger.ApplyEntry(Entry{Index: g.ledger.GetState().AppliedIndex + 1, TimeMs: timeMs, ClockConfirmed: true, Commands: commands})
	require.NoError(g.b, err)
	for _, result := range results {
		require.Nil(g.b, result.GetRejection())
	}
}

func (g *generatedStudy) newHeader(patient protocol.PatientID) protocol.Header {
	return protocol.Header{Nonce: protocol.ID(g.drawBytes(16)), Patient: patient, KeyGeneration: 1}
}

func (g *generatedStudy) signPayload(payload protocol.Payload) *fedfencev1.SignedPayload {
	data, err := payload.Marshal()
	require.NoError(g.b, err)
	return &fedfencev1.SignedPayload{Payload: data, Signature: g.drawBytes(protocol.SignatureSize)}
}

// addPatient enrolls a patient, who grants the next mandate.
func (g *generatedStudy) addPatient() {
	key, err := protocol.NewPrivateKey(protocol.Ed25519, [32]byte(g.drawBytes(32)))
	require.NoError(g.b, err)
	patient, index := protocol.PatientID(g.drawBytes(16)), len(g.patients)
	g.applyCommands(
		&fedfencev1.Command{Actor: "registrar", Kind: &fedfencev1.Command_Enroll{Enroll: &fedfencev1.Enroll{PatientId: patient[:], PublicKey: key.PublicKey()}}},
		&fedfencev1.Command{Kind: &fedfencev1.Command_Grant{Grant: g.signPayload(&protocol.Grant{
			Header: g.newHeader(patient), Study: 1, TermsHash: protocol.Hash(g.terms.Hash),
			Scope: scopes[0], ExpiryMs: 1 << 42, DeviceKeys: []protocol.PublicKey{key.PublicKey()},
		})}})
	if g.patients = append(g.patients, patient); index%64 == 0 {
		g.active = append(g.active, 0)
	}
	g.active[index/64] |= 1 << (index % 64)
}

// revokeMandate revokes a uniformly drawn active mandate.
func (g *generatedStudy) revokeMandate() {
	index := g.random.IntN(len(g.patients))
	for g.active[index/64]&(1<<(index%64)) == 0 {
		index = g.random.IntN(len(g.patients))
	}
	g.active[index/64] &^= 1 << (index % 64)
	g.applyCommands(g.newRevocation(g.patients[index], 1))
}

func (g *generatedStudy) newRevocation(patient protocol.PatientID, study uint32) *fedfencev1.Command {
	revocation := g.signPayload(&protocol.Revocation{Header: g.newHeader(patient), Study: study})
	return &fedfencev1.Command{Kind: &fedfencev1.Command_Revocation{Revocation: revocation}}
}

// drawManifest includes each active mandate independently. Each binary digit
// of contributorFraction, from the last, halves or complements the probability of a bit.
func (g *generatedStudy) drawManifest() *roaring.Bitmap {
	const digitCount = 8
	words, digits := make([]uint64, len(g.active)), int(g.contributorFraction*(1<<digitCount)+0.5)
	for i := range words {
		for digit := range digitCount {
			if digits>>digit&1 == 1 {
				words[i] |= g.source.Uint64()
			} else {
				words[i] &= g.source.Uint64()
			}
		}
		words[i] &= g.active[i]
	}
	return roaring.FromDense(words, false)
}

func (g *generatedStudy) publishVersion() {
	manifest, round := g.drawManifest(), g.versionCount+1
	count := uint32(manifest.GetCardinality())
	g.applyCommands(
		g.newRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: 1, Epoch: 1, Round: round}}}),
		g.newRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{
			StudyId: 1, Epoch: 1, Round: round, ParentVersion: g.versionCount, ModelHash: g.drawBytes(32), ModelHolders: holders,
			Manifest: consent.MarshalBitmap(manifest), TotalWeight: uint64(count), Charge: g.terms.GetPrivacy().GetCharge(),
			Counts: &fedfencev1.RoundCounts{Selected: uint32(g.group.CohortSize), Accepted: count, PublishAttempts: 1},
		}}}))
	g.versionCount++
}

// measureTableSize waits for the audit index, and returns the size of the ledger's tables.
func (g *generatedStudy) measureTableSize() float64 {
	db := g.ledger.current.Load().db
	require.Eventually(g.b, func() bool {
		blockCount, err := auditindex.ReadBlockCount(db, 1)
		return err == nil && uint64(blockCount) == g.versionCount/auditindex.BlockSize
	}, time.Hour, 10*time.Millisecond)
	_, err := g.ledger.FlushEntries(g.b.Context())
	require.NoError(g.b, err)
	return float64(db.Metrics().Total().TablesSize)
}

func TestArchivedTilesLeaveTheDatabaseFiles(t *testing.T) {
	testprogram.SkipIfShort(t)
	group := workload.StudyGroup{Name: "study", EnrolledCount: 20_000, CohortSize: 10_000, ParameterCount: 1, RoundSeconds: 1}
	g := newGeneratedStudy(t, loadCommons(t), group, lastingPrivacy)
	for range group.EnrolledCount {
		g.addPatient()
	}
	// A block's tiles have 8 random bytes per mandate.
	const blockCount, blockBytes = 20, 8 * 20_000
	for range blockCount {
		for range auditindex.BlockSize {
			g.publishVersion()
		}
		require.NoError(t, g.ledger.AwaitArchival(t.Context()))
		g.measureTableSize()
		sizeBytes, err := g.ledger.current.Load().db.EstimateDiskUsage(auditindex.GetKeyRange())
		require.NoError(t, err)
		require.Less(t, sizeBytes, uint64(6*blockBytes))
	}
}

// BenchmarkFirstAuditPage reads audits of uniformly drawn patients after a year
// of one "chronic" study, in which half of the patients are replaced. It needs 7 GB of disk space.
func BenchmarkFirstAuditPage(b *testing.B) {
	// The last block lacks one version, so each audit reads the most unindexed manifests.
	const versionCount = 175_000 | (auditindex.BlockSize - 1)
	commons := loadCommons(b)
	g := newGeneratedStudy(b, commons, commons.StudyGroups[1], lastingPrivacy)
	for range g.group.EnrolledCount {
		g.addPatient()
	}
	for version := range versionCount {
		if g.publishVersion(); version%3 == 0 {
			g.revokeMandate()
			g.addPatient()
		}
	}
	sizeBytes := g.measureTableSize()
	require.NoError(b, g.ledger.Close())
	openStart := time.Now()
	g.openLedger()
	openDuration := time.Since(openStart)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)

	var latencies []time.Duration
	var contributionCount int
	for b.Loop() {
		start := time.Now()
		page, err := g.ledger.GetAudit(b.Context(), g.patients[g.random.IntN(len(g.patients))], 0, 0, nil)
		latencies = append(latencies, time.Since(start))
		require.NoError(b, err)
		require.Len(b, page.GetContributions(), int(min(page.GetMandates()[0].GetContributionCount(), reader.DefaultFirstPageSize)))
		contributionCount += int(page.GetMandates()[0].GetContributionCount())
	}
	slices.Sort(latencies)
	for unit, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(1000*latencies[int(quantile*float64(len(latencies)-1))].Seconds(), unit)
	}
	b.ReportMetric(float64(contributionCount)/float64(len(latencies)), "contributions/patient")
	b.ReportMetric(sizeBytes/1e6, "disk-MB")
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(1000*openDuration.Seconds(), "open-ms")
}

// BenchmarkLargeStudyAudit reads audits of one "population" study, with the most unindexed manifests.
func BenchmarkLargeStudyAudit(b *testing.B) {
	commons := loadCommons(b)
	g := newGeneratedStudy(b, commons, commons.StudyGroups[0], lastingPrivacy)
	for range g.group.EnrolledCount {
		g.addPatient()
	}
	for range 2*auditindex.BlockSize - 1 {
		g.publishVersion()
	}
	g.measureTableSize()
	for b.Loop() {
		_, err := g.ledger.GetAudit(b.Context(), g.patients[g.random.IntN(len(g.patients))], 0, 0, nil)
		require.NoError(b, err)
	}
}

// BenchmarkDiskGrowth measures what each kind of record adds to a replica's
// compacted ledger, and what a day of rounds adds for each study group.
func BenchmarkDiskGrowth(b *testing.B) {
	const versionCount, revocationCount = 16 * auditindex.BlockSize, 2000
	commons := loadCommons(b)
	for _, group := range commons.StudyGroups {
		b.Run(group.Name, func(b *testing.B) {
			for b.Loop() {
				g := newGeneratedStudy(b, commons, group, lastingPrivacy)
				var previousBytes float64
				measureGrowth := func(count int, addRecords func()) float64 {
					for range count {
						addRecords()
					}
					g.measureTableSize()
					require.NoError(b, g.ledger.current.Load().db.Compact(b.Context(), []byte{0}, []byte{0xff}, false))
					growthBytes := g.measureTableSize() - previousBytes
					previousBytes += growthBytes
					return growthBytes / float64(count)
				}
				b.ReportMetric(measureGrowth(group.EnrolledCount, g.addPatient), "B/enrollment+grant")
				// The first block also creates the summaries, which later blocks overwrite.
				measureGrowth(auditindex.BlockSize, g.publishVersion)
				versionBytes := measureGrowth(versionCount, g.publishVersion)
				b.ReportMetric(versionBytes, "B/version")
				b.ReportMetric(versionBytes*float64(group.StudyCount)*86_400/float64(group.RoundSeconds)/1e6, "MB/day")
				b.ReportMetric(measureGrowth(revocationCount, g.revokeMandate), "B/revocation")
			}
		})
	}
}
