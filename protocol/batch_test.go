package protocol

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func newSignedMessage(t testing.TB, algorithm Algorithm) SignedMessage {
	key, err := GenerateKey(algorithm)
	require.NoError(t, err)
	message := make([]byte, 200)
	signature, err := key.Sign(message)
	require.NoError(t, err)
	return SignedMessage{Key: key.PublicKey(), Message: message, Signature: signature}
}

func TestBatchFindsEachInvalidSignature(t *testing.T) {
	var messages []SignedMessage
	expected := []bool{}
	for i := range 30 {
		require.Equal(t, expected, VerifyBatch(messages), "%d messages", i)
		message := newSignedMessage(t, Ed25519)
		switch i % 7 {
		case 2:
			message.Message[0]++
		case 4:
			message.Signature = message.Signature[:SignatureSize-1]
		case 5:
			message = newSignedMessage(t, P256)
		}
		messages, expected = append(messages, message), append(expected, i%7 != 2 && i%7 != 4)
	}
}

func BenchmarkBatchSizes(b *testing.B) {
	var messages []SignedMessage
	for range 64 {
		messages = append(messages, newSignedMessage(b, Ed25519))
	}
	for _, size := range []int{1, 4, 8, 16, 64} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				VerifyBatch(messages[:size])
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size)/1000, "µs/signature")
		})
	}
}
