package statemachine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// BenchmarkViewSnapshots measures what a replica pays to read and serialize the snapshots of aggregators that start together.
func BenchmarkViewSnapshots(b *testing.B) {
	const mandateCount = 1_000_000
	commons := loadCommons(b)
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(b, err)
	g := newGeneratedStudy(b, commons, commons.StudyGroups[0], lastingPrivacy)
	g.applyWrites(mandateCount, func(index int) *fedfencev1.Command {
		g.patients = append(g.patients, protocol.PatientID(g.drawBytes(16)))
		enrollment := &fedfencev1.Enroll{PatientId: g.patients[index][:], PublicKey: key.PublicKey()}
		return &fedfencev1.Command{Actor: "registrar", Kind: &fedfencev1.Command_Enroll{Enroll: enrollment}}
	})
	g.applyWrites(mandateCount, func(index int) *fedfencev1.Command {
		return &fedfencev1.Command{Kind: &fedfencev1.Command_Grant{Grant: g.signPayload(&protocol.Grant{
			Header: g.newHeader(g.patients[index]), Study: 1, TermsHash: protocol.Hash(g.terms.Hash),
			Scope: scopes[0], ExpiryMs: 1<<42 + g.random.Int64N(1<<35), DeviceKeys: []protocol.PublicKey{key.PublicKey()},
		})}}
	})
	g.waitForCompactions()
	for _, streamCount := range []int{1, 32} {
		b.Run(fmt.Sprint("streams=", streamCount), func(b *testing.B) {
			startCPUTime, byteCounts := timeutil.ReadCPUTime(), make([]int, streamCount)
			for b.Loop() {
				var streams errgroup.Group
				for index := range streamCount {
					streams.Go(func() error {
						var buffer []byte
						_, err := g.ledger.SendChanges(b.Context(), 0, func(message *fedfencev1.FollowResponse) (err error) {
							buffer, err = proto.MarshalOptions{}.MarshalAppend(buffer[:0], message)
							byteCounts[index] += len(buffer)
							return err
						})
						return err
					})
				}
				require.NoError(b, streams.Wait())
			}
			b.ReportMetric(float64(timeutil.ReadCPUTime()-startCPUTime)/float64(b.N*mandateCount), "CPU-ns/mandate")
			b.ReportMetric(float64(byteCounts[0])/float64(b.N*mandateCount), "B/mandate")
		})
	}
}
