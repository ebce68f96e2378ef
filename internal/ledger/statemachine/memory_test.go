package statemachine

import (
	"fmt"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// copyStudy creates and approves a study with the terms of study 1.
func (g *generatedStudy) copyStudy(id uint32) {
	first := g.ledger.current.Load().head.Load().getStudy(1)
	g.applyCommands(g.newRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_CreateStudy{CreateStudy: &fedfencev1.CreateStudy{
		Name: fmt.Sprint("copy-", id), Terms: g.terms, ParameterCount: first.ParameterCount, ModelHash: g.drawBytes(32), ModelHolders: holders, Config: first.Config,
	}}}), g.newRequest(&fedfencev1.Command{Kind: &fedfencev1.Command_Review{Review: &fedfencev1.Review{StudyId: id, Decision: decisionApprove, TermsHash: g.terms.Hash}}}))
}

// BenchmarkTableMemory reports the live heap bytes and the process's CPU time that each kind of command adds.
// The population is 1/32 of ten times the Commons, so hash tables that double have the same load factor as there.
func BenchmarkTableMemory(b *testing.B) {
	const patientCount, mandateCount, batchSize = 625_000, 1_000_000, 100
	commons := loadCommons(b)
	key, err := protocol.NewPrivateKey(protocol.Ed25519, [32]byte{1})
	require.NoError(b, err)
	readUsage := func() (heapBytes, cpuNs float64) {
		var memory runtime.MemStats
		var usage syscall.Rusage
		runtime.GC()
		runtime.ReadMemStats(&memory)
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(memory.HeapAlloc), float64(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for b.Loop() {
		g := newGeneratedStudy(b, commons, commons.StudyGroups[0], lastingPrivacy)
		g.copyStudy(2)
		ids, order := g.drawBytes(schema.PatientIDSize*patientCount), g.random.Perm(mandateCount)
		getID := func(i int) []byte { return ids[i%patientCount*schema.PatientIDSize:][:schema.PatientIDSize] }
		measureCommands := func(name string, count int, buildCommand func(i int) *fedfencev1.Command) {
			startBytes, startNs := readUsage()
			for first := 0; first < count; first += batchSize {
				batch := make([]*fedfencev1.Command, batchSize)
				for i := range batch {
					batch[i] = buildCommand(first + i)
				}
				g.applyCommands(batch...)
			}
			endBytes, endNs := readUsage()
			b.ReportMetric((endBytes-startBytes)/float64(count), "B/"+name)
			b.ReportMetric((endNs-startNs)/float64(count), "cpu-ns/"+name)
		}
		measureCommands("enrollment", patientCount, func(i int) *fedfencev1.Command {
			return &fedfencev1.Command{Actor: "registrar", Kind: &fedfencev1.Command_Enroll{Enroll: &fedfencev1.Enroll{PatientId: getID(i), PublicKey: key.PublicKey()}}}
		})
		measureCommands("grant", mandateCount, func(i int) *fedfencev1.Command {
			return &fedfencev1.Command{Kind: &fedfencev1.Command_Grant{Grant: g.signPayload(&protocol.Grant{
				Header: g.newHeader(protocol.PatientID(getID(i))), Study: uint32(1 + i/patientCount), TermsHash: protocol.Hash(g.terms.Hash),
				Scope: scopes[0], ExpiryMs: 1 << 42, DeviceKeys: []protocol.PublicKey{key.PublicKey()},
			})}}
		})
		measureCommands("revocation", mandateCount/2, func(i int) *fedfencev1.Command {
			return &fedfencev1.Command{Kind: &fedfencev1.Command_Revocation{Revocation: g.signPayload(&protocol.Revocation{
				Header: g.newHeader(protocol.PatientID(getID(order[i]))), Study: uint32(1 + order[i]/patientCount),
			})}}
		})
		runtime.KeepAlive(ids)
		runtime.KeepAlive(order)
	}
}
