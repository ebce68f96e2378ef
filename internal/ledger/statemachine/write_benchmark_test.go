package statemachine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/gctarget"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// BenchmarkSustainedWrites measures what each replica pays for a consent write, flushes and compactions included.
func BenchmarkSustainedWrites(b *testing.B) {
	const patientCount = 1_000_000
	gctarget.StartAdjusting()
	commons := loadCommons(b)
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(b, err)
	for b.Loop() {
		g := newGeneratedStudy(b, commons, commons.StudyGroups[0], lastingPrivacy)
		newGrant := func(index int, previousPosition uint64) *fedfencev1.Command {
			return &fedfencev1.Command{Kind: &fedfencev1.Command_Grant{Grant: g.signPayload(&protocol.Grant{
				Header: g.newHeader(g.patients[index]), Study: 1, TermsHash: protocol.Hash(g.terms.Hash), PreviousPosition: previousPosition,
				Scope: scopes[0], ExpiryMs: 1 << 42, DeviceKeys: []protocol.PublicKey{key.PublicKey()},
			})}}
		}
		newRevocation := func(index int) *fedfencev1.Command { return g.newRevocation(g.patients[index], 1) }
		g.measureWrites(b, "enrollment", patientCount, func(index int) *fedfencev1.Command {
			g.patients = append(g.patients, protocol.PatientID(g.drawBytes(16)))
			enrollment := &fedfencev1.Enroll{PatientId: g.patients[index][:], PublicKey: key.PublicKey()}
			return &fedfencev1.Command{Actor: "registrar", Kind: &fedfencev1.Command_Enroll{Enroll: enrollment}}
		})
		g.measureWrites(b, "grant", patientCount, func(index int) *fedfencev1.Command { return newGrant(index, 0) })
		// Every fourth patient has revoked before.
		firstPosition := g.ledger.GetState().Position + 1
		g.applyWrites(patientCount/4, func(index int) *fedfencev1.Command { return newRevocation(4 * index) })
		g.applyWrites(patientCount/4, func(index int) *fedfencev1.Command { return newGrant(4*index, firstPosition+uint64(index)) })
		g.measureWrites(b, "revocation", patientCount, newRevocation)
	}
}

func (g *generatedStudy) measureWrites(b *testing.B, unit string, count int, newCommand func(index int) *fedfencev1.Command) {
	startTime, startCPUTime := time.Now(), timeutil.ReadCPUTime()
	g.applyWrites(count, newCommand)
	b.ReportMetric(float64(time.Since(startTime).Microseconds())/float64(count), "µs/"+unit)
	b.ReportMetric(float64((timeutil.ReadCPUTime()-startCPUTime).Microseconds())/float64(count), "undeferred-CPU-µs/"+unit)
	g.waitForCompactions()
	b.ReportMetric(float64((timeutil.ReadCPUTime()-startCPUTime).Microseconds())/float64(count), "CPU-µs/"+unit)
}

func (g *generatedStudy) applyWrites(count int, newCommand func(index int) *fedfencev1.Command) {
	const entrySize = 125
	var commands []*fedfencev1.Command
	for index := range count {
		if commands = append(commands, newCommand(index)); len(commands) == entrySize || index == count-1 {
			g.applyCommands(commands...)
			commands = nil
		}
	}
}
