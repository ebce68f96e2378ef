package view

import (
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const snapshotStudyCount, snapshotBlockLength = 40, 8192

func newDevice(number int) (device protocol.ID) {
	binary.BigEndian.PutUint64(device[:], uint64(number+1))
	return device
}

// newSnapshot returns the messages of a snapshot whose mandate number n has the device n % deviceCount and the position n + 1.
func newSnapshot(tb testing.TB, mandateCount, deviceCount int) []*fedfencev1.FollowResponse {
	messages, studySize := []*fedfencev1.FollowResponse{{SnapshotStart: true}}, mandateCount/snapshotStudyCount
	for studyIndex := range snapshotStudyCount {
		studyID := uint32(studyIndex + 1)
		messages[0].GrantCounts = append(messages[0].GrantCounts, uint32(studySize))
		messages[0].TurnUpdates = append(messages[0].TurnUpdates, &fedfencev1.TurnUpdate{StudyId: studyID, SequenceNumber: 1, IndexCount: uint32(studySize)})
		for startIndex := 0; startIndex < studySize; startIndex += snapshotBlockLength {
			var builder consent.MandateBlockBuilder
			for index := startIndex; index < min(startIndex+snapshotBlockLength, studySize); index++ {
				number := studyIndex*studySize + index
				device := newDevice(number % deviceCount)
				builder.AppendMandate(uint32(index), uint64(number+1), 1<<50, 0, device[:])
			}
			block := &builder.Block
			block.StudyId, block.Scopes, block.FirstIndexOffsets = studyID, []*fedfencev1.Scope{consent.ConvertScopeToProto(scope)}, make([]uint32, len(block.IndexDeltas))
			data, err := proto.Marshal(block)
			require.NoError(tb, err)
			messages = append(messages, &fedfencev1.FollowResponse{MandateBlocks: [][]byte{data}})
		}
	}
	return append(messages, &fedfencev1.FollowResponse{Position: new(uint64(mandateCount))})
}

func readHeapBytes() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}

func loadSnapshot(tb testing.TB, messages []*fedfencev1.FollowResponse) (v *View, heapBytes float64) {
	v, startBytes := New(), readHeapBytes()
	for _, message := range messages {
		require.NoError(tb, v.ApplyMessage(message))
	}
	heapBytes = readHeapBytes() - startBytes
	runtime.KeepAlive(messages)
	return v, heapBytes
}

func TestViewKnowsEveryDeviceInAtMost64BytesPerMandate(t *testing.T) {
	const mandateCount = 1_200_000
	v, heapBytes := loadSnapshot(t, newSnapshot(t, mandateCount, mandateCount))
	require.LessOrEqual(t, heapBytes/mandateCount, 64.0)
	// The seed is random, and two devices share an entry with a probability of 1 in 2^40.
	sharedCount := 0
	for number := range mandateCount {
		if position := v.GetGrantPosition(newDevice(number)); position != uint64(number+1) {
			require.Greater(t, position, uint64(number+1))
			sharedCount++
		}
	}
	require.Less(t, sharedCount, 20)
	lastRound := consent.Round{Scope: scope, OpenPosition: mandateCount + 1}
	require.True(t, v.AuthorizesDevice(snapshotStudyCount, mandateCount/snapshotStudyCount-1, newDevice(mandateCount-1), lastRound, 0))
	require.False(t, v.AuthorizesDevice(snapshotStudyCount, 0, newDevice(mandateCount-1), lastRound, 0))
}

func TestBlockWithUnequalColumnsIsRefused(t *testing.T) {
	data, err := proto.Marshal(&fedfencev1.MandateBlock{StudyId: 1, IndexDeltas: []uint32{1}})
	require.NoError(t, err)
	require.ErrorContains(t, New().ApplyMessage(&fedfencev1.FollowResponse{MandateBlocks: [][]byte{data}}), "1 indexes")
}

// BenchmarkSnapshotOfTenCommons loads 32 million mandates of 20 million patients.
func BenchmarkSnapshotOfTenCommons(b *testing.B) {
	const mandateCount = 32_000_000
	messages := newSnapshot(b, mandateCount, 20_000_000)
	for b.Loop() {
		_, heapBytes := loadSnapshot(b, messages)
		b.ReportMetric(heapBytes/mandateCount, "B/mandate")
	}
}
