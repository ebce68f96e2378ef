package transport

import (
	"bufio"
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

type envelopeRecorder struct {
	Handler
	envelopes []*peerv1.Envelope
}

func (r *envelopeRecorder) ReceiveEnvelopes(_ string, envelopes []*peerv1.Envelope) {
	r.envelopes = append(r.envelopes, envelopes...)
}

// listFrames returns the envelopes before the first invalid frame, and whether that frame is complete.
func listFrames(stream []byte) (envelopes []*peerv1.Envelope, isMalformed bool) {
	for {
		frame, size := protowire.ConsumeBytes(stream)
		envelope := new(peerv1.Envelope)
		if size < 0 || proto.Unmarshal(frame, envelope) != nil {
			return envelopes, size > 0
		}
		envelopes, stream = append(envelopes, envelope), stream[size:]
	}
}

// FuzzReceiveEnvelopes requires the envelopes of the stream, however it is split
// into reads. Only a malformed frame may cost the valid ones of its batch.
func FuzzReceiveEnvelopes(f *testing.F) {
	var stream bytes.Buffer
	for index := range uint64(3) {
		_, err := protodelim.MarshalTo(&stream, &peerv1.Envelope{From: "a", Incarnation: index, Probe: &peerv1.Probe{Term: 1}, RaftMessages: [][]byte{{1}}})
		require.NoError(f, err)
	}
	f.Add(stream.Bytes())
	f.Add(stream.Bytes()[:stream.Len()-1])
	f.Add(make([]byte, maxBatchCount+1))
	f.Add(protowire.AppendVarint(nil, maxEnvelopeBytes+1))
	f.Fuzz(func(t *testing.T, stream []byte) {
		expected, isMalformed := listFrames(stream)
		for _, reader := range []io.Reader{bytes.NewReader(stream), iotest.OneByteReader(bytes.NewReader(stream))} {
			recorder := new(envelopeRecorder)
			require.Error(t, receiveEnvelopes(bufio.NewReaderSize(reader, 1024), "a", recorder))
			require.True(t, len(recorder.envelopes) == len(expected) || isMalformed && len(recorder.envelopes) < len(expected))
			for i, envelope := range recorder.envelopes {
				require.True(t, proto.Equal(expected[i], envelope))
			}
		}
	})
}
